package pinning

// This file makes a request that opens a file wait until the file's last change is freshness.Settling old.
//
// The file may be replaced again during that wait, and another process may open the newer version. An answer about the
// older one would then lead its caller to the newer one's bytes. So a request that has waited is served again from its start.

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

// unsettled ends the first try of a request that has to wait.
type unsettled struct {
	version catalog.SHA256 // as readerOn has it
	wait    time.Duration
}

func (unsettled) Error() string { return "the file has just been replaced" }

// waitedKey is the context key of the version for which a request has waited.
type waitedKey struct{}

// Settling wraps a route that serves files. The route must authenticate the request itself, so that a second try sees the present catalog.
func Settling(route api.Handler) api.Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		before := w.Header().Clone()
		err := route(w, r)
		u, mustWait := errors.AsType[unsettled](err)
		if !mustWait {
			return err
		}
		clear(w.Header())
		maps.Copy(w.Header(), before)
		if err := clock.Sleep(r.Context(), u.wait); err != nil {
			return err
		}
		return route(w, r.WithContext(context.WithValue(r.Context(), waitedKey{}, u.version)))
	}
}

// hasSettled reports whether this version may be opened. If the request can still wait for that, it sets err. A request
// waits only once, so one that then finds a newer version is answered without opening it.
func (v *version) hasSettled() bool {
	wait := min(v.lastChange().Add(freshness.Settling).Sub(clock.Now()), freshness.Settling)
	waitedFor, waited := v.Request.Context().Value(waitedKey{}).(catalog.SHA256)
	if wait > 0 && !waited && v.err == nil {
		v.err = unsettled{v.readerOn(""), wait}
	}
	return wait <= 0 || waitedFor == v.readerOn("")
}
