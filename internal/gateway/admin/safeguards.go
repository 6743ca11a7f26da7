package admin

import (
	"context"
	"net/http"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
)

// The routes that guard against mistakes. The catalog decides who may see and do what.
const (
	AuditRoute Route[AuditFilter, AuditPage] = "audit"
)

// AuditFilter asks for a page of the audit trail. An empty field keeps everything.
type AuditFilter struct {
	Type   repos.RepoType `json:"type"`
	Repo   string         `json:"repo"`
	User   string         `json:"user"`
	Since  time.Time      `json:"since,omitzero"`
	Until  time.Time      `json:"until,omitzero"`
	Before uint64         `json:"before"` // AuditPage.Next of the last page
}

// AuditPage is some entries, the newest first. It may be empty and yet not the last.
type AuditPage struct {
	Entries []repos.TrailEntry `json:"entries"`
	Next    uint64             `json:"next"` // zero at the end
}

func (s *Server) registerSafeguards() {
	AuditRoute.handle(s, anyone, func(r *http.Request, c api.Caller, in AuditFilter) (AuditPage, error) {
		return s.Audit(r.Context(), c, in)
	})
}

// Audit reads a page of the trail. It passes over some pages that have nothing for the caller.
func (s *Server) Audit(ctx context.Context, c api.Caller, in AuditFilter) (AuditPage, error) {
	const mostPassedOver = 20
	q := repos.ReadTrail{User: c.ID, Type: in.Type, Repo: in.Repo, Actor: in.User, Since: in.Since, Until: in.Until, Before: in.Before}
	for passed := 0; ; passed++ {
		page, err := remote.Read(ctx, s.cluster, q)
		if q.Before = page.Next; len(page.Entries) > 0 || page.Next == 0 || passed == mostPassedOver {
			return AuditPage(page), err
		}
	}
}
