package web

import (
	"cmp"
	"strconv"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
)

const auditRows = 100

func (p *webPage) audit() error {
	query := p.Request.URL.Query()
	filter := admin.AuditFilter{User: query.Get("user")}
	filter.Type, filter.Repo = repos.SplitPath(query.Get("repo"))
	var badSince, badUntil error
	if day := query.Get("since"); day != "" {
		filter.Since, badSince = time.Parse(time.DateOnly, day)
	}
	if day := query.Get("until"); day != "" {
		filter.Until, badUntil = time.Parse(time.DateOnly, day)
		filter.Until = filter.Until.AddDate(0, 0, 1)
	}
	before, badFrom := strconv.ParseUint(cmp.Or(query.Get("from"), "0"), 10, 64)
	filter.Before = before
	if cmp.Or(badSince, badUntil, badFrom) != nil {
		return api.Invalid("A date looks like 2030-12-31, and a page starts from a number.")
	}
	ctx, cancel := api.LimitWait(p.Request)
	defer cancel()
	page, err := p.operators.Audit(ctx, p.Caller, filter)
	if err != nil {
		return err
	}
	if len(page.Entries) > auditRows {
		page.Entries, page.Next = page.Entries[:auditRows], page.Entries[auditRows-1].ID
	}
	p.Tab = "audit"
	return p.show("audit", "Audit trail", fields{"Page": page, "Query": query})
}
