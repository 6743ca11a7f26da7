package upkeep

import (
	"net/http"

	"granary/internal/control/leaderapi"
)

// These give the tests in package upkeep_test access to internals. Those tests need package upkeeptest, which imports this one.

var ClearMetrics = clearMetrics

func ServeStatus(c *Chores, mux *http.ServeMux) {
	s := &Service{}
	s.current.Store(c)
	handle(s, mux, leaderapi.StatusMethod, func(c *Chores) *Reporter { return c.Reporter }, (*Reporter).Status)
}
