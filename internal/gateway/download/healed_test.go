package download

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/must"
)

func TestADownloadFinishesFromTheBundlesThatHaveHealedItsFile(t *testing.T) {
	r := newPullRig(t)
	begun := r.plan(2, "")
	r.assemble(begun) // which leaves no read ahead under way
	r.pushAnew(r.purge())

	// The gateway keeps the old bundles' tables, and their bytes go out of reach.
	r.Cache.Drop()
	for _, ref := range r.file.Refs {
		must.Get(r.Cache.Table(t.Context(), ref))
	}
	var refused atomic.Bool
	for _, stager := range r.Stagers {
		stager.Intercept.Store(new(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
			if slices.ContainsFunc(r.file.Refs, func(ref bundle.Ref) bool { return strings.Contains(req.URL.Path, fmt.Sprintf("%016x", ref.Gen)) }) {
				refused.Store(true)
				w.WriteHeader(http.StatusInternalServerError)
				return
			}
			next.ServeHTTP(w, req)
		}))
	}
	if got := bytes.Join(r.assemble(begun), nil); !bytes.Equal(got, r.data) || !refused.Load() {
		t.Errorf("got %d bytes of %d, and the old bundles were asked for: %v", len(got), len(r.data), refused.Load())
	}
}
