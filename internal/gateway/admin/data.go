package admin

import (
	"net/http"

	"granary/internal/cluster"
	"granary/internal/gateway/api"
	"granary/internal/keeper"
)

// The operators' routes for the stored data. They take as long as they need.
const (
	GCRoute   Route[struct{}, keeper.GCReport]             = "gc"
	FsckRoute Route[keeper.FsckRequest, keeper.FsckReport] = "fsck"
)

func (s *Server) registerData() {
	InspectRoute.handle(s, anyone, s.inspect)
	GCRoute.handleSlow(s, operator, func(r *http.Request, _ api.Caller, in struct{}) (keeper.GCReport, error) {
		return cluster.CallLong(r.Context(), s.cluster, keeper.GCMethod, in)
	})
	FsckRoute.handleSlow(s, observer, func(r *http.Request, _ api.Caller, in keeper.FsckRequest) (keeper.FsckReport, error) {
		return cluster.CallLong(r.Context(), s.cluster, keeper.FsckMethod, in)
	})
}
