package admin

import (
	"net/http"

	"granary/internal/catalog/remote"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/api"
)

// The operators' routes for the stored data. They take as long as they need.
const (
	GCRoute   Route[struct{}, leaderapi.GCReport]                = "gc"
	FsckRoute Route[leaderapi.FsckRequest, leaderapi.FsckReport] = "fsck"
)

func (s *Server) registerInspectGCAndFsck() {
	InspectRoute.handle(s, signedIn, s.inspect)
	GCRoute.handleSlow(s, operator, func(r *http.Request, _ api.Caller, in struct{}) (leaderapi.GCReport, error) {
		return remote.CallLong(r.Context(), s.cluster, leaderapi.GCMethod, in)
	})
	FsckRoute.handleSlow(s, observer, func(r *http.Request, _ api.Caller, in leaderapi.FsckRequest) (leaderapi.FsckReport, error) {
		return remote.CallLong(r.Context(), s.cluster, leaderapi.FsckMethod, in)
	})
}
