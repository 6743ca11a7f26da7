package api

import (
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"strings"
	"time"

	"granary/internal/gateway/bulksend"
)

// stallLimit is how long a client may take over one write of a download, which
// is under a megabyte. A client that is stuck must not tie up memory for ever.
const stallLimit = time.Minute

// Download is a response that sends its header with its first bytes, so that a
// read which fails before then can still be refused with a reason.
type Download struct {
	W       http.ResponseWriter
	R       *http.Request
	Status  int
	Header  http.Header
	started bool
}

// Start sends the header, if it has not gone yet.
func (d *Download) Start() {
	if !d.started {
		d.started = true
		maps.Copy(d.W.Header(), d.Header)
		d.W.WriteHeader(d.Status)
	}
}

func (d *Download) Write(p []byte) (int, error) {
	if err := d.Send(p, bulksend.Extent{}); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Send is Write for bytes that may also lie in a file, from which the kernel can then send them directly.
func (d *Download) Send(p []byte, in bulksend.Extent) error {
	d.Start()
	if err := http.NewResponseController(d.W).SetWriteDeadline(time.Now().Add(stallLimit)); err != nil {
		return err
	}
	return bulksend.Send(d.R.Context(), d.W, p, in)
}

// Finish returns err, or breaks the connection if it is too late for a refusal.
func (d *Download) Finish(err error) error {
	if err != nil && d.started {
		panic(http.ErrAbortHandler)
	}
	return err
}

// ParseRange reads one range of a Range header, without "bytes=", as [from, to) within size. If
// from equals size, the range cannot be satisfied.
func ParseRange(spec string, size int64) (from, to int64, ok bool) {
	first, last, isRange := strings.Cut(strings.TrimSpace(spec), "-")
	a, errA := strconv.ParseUint(first, 10, 64)
	b, errB := strconv.ParseUint(last, 10, 64)
	within := func(n uint64) int64 { return int64(min(n, uint64(size))) }
	switch {
	case !isRange:
	case first == "" && errB == nil:
		return size - within(b), size, true
	case errA == nil && last == "":
		return within(a), size, true
	case errA == nil && errB == nil && a <= b:
		return within(a), min(within(b)+1, size), true
	}
	return 0, 0, false
}

// ContentRange is the header's value for bytes [from, to) of size.
func ContentRange(from, to, size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", from, to-1, size)
}
