package admin

import (
	"net/http"

	"granary/internal/catalog/remote"
	"granary/internal/control/upkeep"
	"granary/internal/gateway/api"
)

// The operators' routes for the stored data. They take as long as they need.
const (
	GCRoute   Route[struct{}, upkeep.GCReport]             = "gc"
	FsckRoute Route[upkeep.FsckRequest, upkeep.FsckReport] = "fsck"
)

func (s *Server) registerData() {
	InspectRoute.handle(s, anyone, s.inspect)
	GCRoute.handleSlow(s, operator, func(r *http.Request, _ api.Caller, in struct{}) (upkeep.GCReport, error) {
		return remote.CallLong(r.Context(), s.cluster, upkeep.GCMethod, in)
	})
	FsckRoute.handleSlow(s, observer, func(r *http.Request, _ api.Caller, in upkeep.FsckRequest) (upkeep.FsckReport, error) {
		return remote.CallLong(r.Context(), s.cluster, upkeep.FsckMethod, in)
	})
}
