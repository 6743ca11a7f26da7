package web

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trash"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
)

const auditRows = 100

func (p *webPage) audit() error {
	p.Tab = "audit"
	data, show := fields{"Query": p.Request.URL.Query()}, p.showing("audit", "Audit trail")
	if err := p.readTrail(data); err != nil {
		return p.refuse(err, show, data)
	}
	return show(http.StatusOK, data)
}

// readTrail adds the entries that the page's filter asks for, and those changes among them that can still be undone.
func (p *webPage) readTrail(data fields) error {
	query := p.Request.URL.Query()
	filter := admin.AuditFilter{User: strings.TrimSpace(query.Get("user"))}
	filter.Type, filter.Repo = repos.SplitPath(strings.TrimSpace(query.Get("repo")))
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
	undoBefore, badUndo := strconv.ParseUint(cmp.Or(query.Get("undo"), "0"), 10, 64)
	if cmp.Or(badSince, badUntil, badFrom, badUndo) != nil {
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
	data["Page"] = page
	data["Undoable"], data["OlderUndoable"], err = p.undoable(trash.ListUndoable{Type: filter.Type, Repo: filter.Repo, Before: undoBefore}, func(u trash.Undoable) bool {
		return (filter.User == "" || strings.EqualFold(u.User, filter.User)) && !u.Time.Before(filter.Since) && (filter.Until.IsZero() || u.Time.Before(filter.Until))
	})
	return err
}
