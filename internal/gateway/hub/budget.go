package hub

import (
	"io"
	"net/http"

	"golang.org/x/sync/semaphore"

	"granary/internal/gateway/api"
)

// A budget makes requests wait for the memory that their bodies will take.
type budget struct {
	free    *semaphore.Weighted
	perByte int64 // of the body
}

// mostPerBody covers one line of a commit and one batch of its files, or the largest card.
const mostPerBody = 128 << 20

// newBudget has room for this many of the largest requests.
func newBudget(requests, perByte int64) budget {
	return budget{semaphore.NewWeighted(requests * mostPerBody), perByte}
}

// smallBody is the size of a usual request, which never waits behind large ones.
const smallBody = 32 << 10

// reserve also makes the body fail if it stops moving, since others may be waiting.
func (b budget) reserve(w http.ResponseWriter, r *http.Request) (body io.ReadCloser, release func(), _ error) {
	body, need := io.NopCloser(api.Body(w, r)), int64(mostPerBody)
	if n := r.ContentLength; n >= 0 && n <= smallBody {
		return body, func() {}, nil
	} else if n > 0 && n < mostPerBody/b.perByte {
		need = n * b.perByte
	}
	return body, func() { b.free.Release(need) }, b.free.Acquire(r.Context(), need)
}
