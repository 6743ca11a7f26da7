package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"granary/internal/catalog"
	"granary/internal/fair"
	"granary/internal/gateway/memory"
)

// How long a request waits for memory. A change waits as long as an upload does
// for staging room, since the stock client sends some of them only once.
const (
	readsWait   = time.Minute
	changesWait = 20 * time.Minute
)

// Limit gives every request an account in the memory budget, and cuts off a client
// that keeps a request open by not sending its body or not taking its answer.
func Limit(budget *fair.Pool, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wait := changesWait
		if onlyReads(r) {
			wait = readsWait
		}
		ctx, account := memory.Open(r.Context(), budget, wait)
		defer account.Close()
		out := &limitedWriter{ResponseWriter: w, body: newMovingBody(w, r), account: account}
		defer out.start()
		r = r.WithContext(context.WithValue(ctx, bodyKey{}, out.body)) // a copy: the server looks at its own request's body
		r.Body = out.body
		next.ServeHTTP(out, r)
	})
}

func onlyReads(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead
}

// Serve runs a route that returns its refusal before it has written anything. One
// that only reads is run again if it turns out to need more memory than it has reserved.
func Serve(r *http.Request, route func() error) error {
	if onlyReads(r) {
		return memory.Repeatable(r.Context(), route)
	}
	return route()
}

// admit says whose token a request has been found to carry. Zero is nobody's.
func admit(ctx context.Context, user catalog.UserID) {
	memory.Identify(ctx, user)
	if body, ok := ctx.Value(bodyKey{}).(*movingBody); ok {
		body.hasToken.Store(user != 0)
	}
}

type limitedWriter struct {
	http.ResponseWriter
	body    *movingBody
	account *memory.Account

	started bool
	paced   bool // the answer holds reserved memory, so it must keep moving as a body must
}

// start runs before the first byte of the answer.
func (w *limitedWriter) start() {
	if w.started {
		return
	}
	w.started = true
	w.body.answering()
	// An answer of known length has been made already, perhaps in a buffer of twice its size.
	if n, err := strconv.ParseInt(w.Header().Get("Content-Length"), 10, 64); err == nil {
		w.account.Answering(2 * n)
	}
	w.paced = w.account.Holds()
}

func (w *limitedWriter) WriteHeader(status int) {
	w.start()
	w.ResponseWriter.WriteHeader(status)
}

func (w *limitedWriter) Write(p []byte) (written int, _ error) {
	if w.start(); !w.paced {
		return w.ResponseWriter.Write(p)
	}
	for stretch := range slices.Chunk(p, bodyStretch) {
		_ = w.body.control.SetWriteDeadline(time.Now().Add(stallLimit)) // fails only where there is no socket
		n, err := w.ResponseWriter.Write(stretch)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// Unwrap serves http.ResponseController.
func (w *limitedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
