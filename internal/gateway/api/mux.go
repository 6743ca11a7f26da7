package api

import (
	"log/slog"
	"net/http"
)

// Router takes the routes that clients call.
type Router interface {
	Handle(pattern string, h http.Handler)
}

// Mux is a Router that logs each route at level debug when it is added. A test reads those lines and checks the access
// to every route in them, so that no route can be added without being checked.
type Mux struct{ routes *http.ServeMux }

// NewMux returns one with no routes.
func NewMux() Mux { return Mux{http.NewServeMux()} }

// Handle is as in http.ServeMux.
func (m Mux) Handle(pattern string, h http.Handler) {
	slog.Debug("serving a route", "pattern", pattern)
	m.routes.Handle(pattern, h)
}

func (m Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) { m.routes.ServeHTTP(w, r) }
