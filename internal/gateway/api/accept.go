// Package api is what every public route of a gateway shares. A request meets its parts in this order:
//
//  1. Accept gives it an account in the memory budget, keeps it from sending the catalog a change
//     once its client has hung up, and cuts it off if its body or its answer stops moving
//     (accept.go, pace.go). Behind a proxy that serves the hub under a path, it also adds that
//     path to the answer (prefix.go).
//  2. Auth or an Admission says who sent it and what they may do (auth.go, admission.go, rights.go).
//  3. Its body is decoded once there is memory for that (decode.go).
//  4. It reaches the catalog through a Lookup, which reserves memory for large answers, and waits
//     for the control nodes no longer than LimitWait allows (lookup.go, answermemory.go).
//  5. It is answered with JSON, a Download or a slow reply (reply.go, download.go, keepalive.go).
//  6. Or it is refused in the Hub's format, worded so that the stock client does not take its old
//     copy for the answer (errors.go, fallback.go, stock.go).
package api

import (
	"context"
	"net/http"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/memory"
)

// How long a request waits for memory. A change waits as long as an upload does
// for staging room, since the stock client sends some of them only once.
const (
	readsWait   = time.Minute
	changesWait = 20 * time.Minute
)

// smallChange is the longest body of a change that may use the memory which large uploads cannot take.
const smallChange = 1 << 20

// accepted is what Accept keeps in a request's context.
type accepted struct {
	at   time.Time
	body *movingBody
}

type acceptedKey struct{}

// Accept wraps all of a gateway's public routes. It gives each request an account in the memory
// budget, and tells the catalog's client how to see whether the caller has hung up. It cuts off
// a client that keeps a request open by not sending its body or not taking its answer.
func Accept(budget *memory.Budget, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		arrived, wait, terms := arrival(r), changesWait, memory.Terms{Small: r.ContentLength >= 0 && r.ContentLength <= smallChange}
		// paths-info only reads, although it is a POST. It counts as a read only if its body is small, since otherwise
		// it could need more than the memory that is set aside for reads, and a POST cannot be run again with more.
		if onlyReads(r) || asksForPlans(r) || r.ContentLength >= 0 && r.ContentLength <= smallBody && listingPath.MatchString(r.URL.EscapedPath()) {
			wait, terms.Reads = readsWait, true
		}
		if _, ok := asLookup(r); ok {
			terms.Deadline = arrived.Add(turnTime)
		}
		conn := r.Context()
		ctx := remote.ForClient(conn, func() bool { return bulksend.HungUp(conn) })
		ctx, account := memory.Open(ctx, budget, wait)
		account.Terms = terms
		defer account.Close()
		body := &movingBody{ReadCloser: r.Body, control: http.NewResponseController(w), ended: r.ContentLength == 0}
		out := &pacedWriter{ResponseWriter: w, body: body, account: account, prefix: Prefix(r)}
		defer out.start()
		// WithContext copies the request. Only the copy gets the new body, because net/http still uses the original's.
		r = r.WithContext(context.WithValue(ctx, acceptedKey{}, accepted{arrived, body}))
		r.Body = body
		next.ServeHTTP(out, r)
	})
}

func onlyReads(r *http.Request) bool {
	return r.Method == http.MethodGet || r.Method == http.MethodHead
}

// asksForPlans reports whether the request is a pull's for the plans of patches. That is a POST which only reads, and whose
// route repeats its own work if it needs more memory.
func asksForPlans(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, "/api/pull/") && strings.HasSuffix(r.URL.Path, "/plans")
}

// Serve runs a route that returns its refusal before it has written anything. One
// that only reads is run again if it turns out to need more memory than it has reserved.
func Serve(r *http.Request, route func() error) error {
	if onlyReads(r) {
		return memory.Repeatable(r.Context(), route)
	}
	return route()
}

// noteUser records whose token a request carries, which decides its share of memory and how slowly it may send. The
// user is zero if it carries none.
func noteUser(ctx context.Context, user catalog.UserID) {
	memory.Identify(ctx, user.Share())
	if a, ok := ctx.Value(acceptedKey{}).(accepted); ok {
		a.body.hasToken.Store(user != 0)
	}
}

// Arrive counts a request's time from now. It is for a handler in front of Accept, whose waits also use up the client's patience.
func Arrive(r *http.Request) *http.Request {
	return r.WithContext(context.WithValue(r.Context(), acceptedKey{}, accepted{time.Now(), &movingBody{}}))
}

// arrival returns when Accept or Arrive first saw the request.
func arrival(r *http.Request) time.Time {
	if a, ok := r.Context().Value(acceptedKey{}).(accepted); ok {
		return a.at
	}
	return time.Now()
}

// Handler is a route that returns its refusal, before it has written anything.
type Handler func(http.ResponseWriter, *http.Request) error

func (h Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	RequestID(w)
	if err := Serve(r, func() error { return h(w, r) }); err != nil {
		WriteError(w, r, err)
	}
}
