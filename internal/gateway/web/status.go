package web

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/api"
)

// nodeView is one cell in the status page's map of nodes.
type nodeView struct {
	leaderapi.NodeStatus
	Class string // good, warn or bad
	Note  string
}

type nodeGroup struct {
	Name  string
	Nodes []nodeView
}

// The status page loads itself again every few seconds, and a browser shows the
// old page until the new one comes. So the page waits only briefly for the control
// nodes, and style.css shows a warning on a page that has not been replaced in time.
const (
	statusRefresh = "5" // seconds
	leaderWait    = 3 * time.Second
	statusWait    = 15 * time.Second
)

// live wraps a page that reloads itself. While there is no leader it answers that the hub is down,
// instead of making the browser wait as other pages do.
func (s *site) live(next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Refresh", statusRefresh)
		if err := s.operators.AwaitLeader(r.Context(), leaderWait); err != nil {
			p := &webPage{site: s, Lookup: api.Lookup{Request: r}, w: w}
			p.write(http.StatusServiceUnavailable, "down", "Status", fields{"Why": err.Error(), "Now": clock.Now()})
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), statusWait)
		defer cancel()
		next.ServeHTTP(w, r.WithContext(ctx))
	}
}

func (p *webPage) status() error {
	ctx, cancel := api.LimitWait(p.Request)
	defer cancel()
	st, err := p.operators.Status(ctx)
	if err != nil {
		return err
	}
	var sick []nodeView
	byGroup := map[string][]nodeView{}
	for _, n := range st.Nodes {
		view := nodeView{n, "good", st.Note(n)}
		if view.Note != "" {
			view.Class = "warn"
			if n.State == leaderapi.Down || n.State == leaderapi.Lost {
				view.Class = "bad"
			}
			sick = append(sick, view)
		}
		group := map[storage.Role]string{storage.Gateway: "Gateways", storage.Stager: "Stagers", storage.Host: "Hosts"}[n.Role]
		if n.Role == storage.Host && n.Domain != "" {
			group += " in " + n.Domain
		}
		byGroup[group] = append(byGroup[group], view)
	}
	var groups []nodeGroup
	for _, name := range slices.Sorted(maps.Keys(byGroup)) {
		groups = append(groups, nodeGroup{name, byGroup[name]})
	}
	safe, verdict := st.Safety()
	class, silent := "good", slices.ContainsFunc(sick, func(n nodeView) bool { return n.State == leaderapi.Down })
	if !safe {
		class = "bad"
	} else if st.Bundles.Degraded+int64(st.Pending.Hosts) > 0 || len(st.Warnings) > 0 || st.Voters() < len(st.Controls) || silent {
		class = "warn"
	}
	p.Tab = "status"
	return p.show("status", "Status", fields{"S": st, "Verdict": verdict, "Class": class, "Groups": groups, "Sick": sick, "Now": clock.Now()})
}
