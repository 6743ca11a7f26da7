package web

import (
	"maps"
	"slices"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/keeper"
)

// nodeView is one cell of the map.
type nodeView struct {
	keeper.NodeStatus
	Class string // good, warn or bad
	Note  string
}

type nodeGroup struct {
	Name  string
	Nodes []nodeView
}

func (p *page) status() error {
	if err := p.Caller.MayOperate(); err != nil {
		return err
	}
	ctx, cancel := api.Hold(p.Request)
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
			if view.Class = "warn"; n.State == keeper.Down || n.State == keeper.Lost {
				view.Class = "bad"
			}
			sick = append(sick, view)
		}
		group := map[catalog.Role]string{catalog.Gateway: "Gateways", catalog.Stager: "Stagers", catalog.Host: "Hosts"}[n.Role]
		if n.Role == catalog.Host && n.Domain != "" {
			group += " in " + n.Domain
		}
		byGroup[group] = append(byGroup[group], view)
	}
	var groups []nodeGroup
	for _, name := range slices.Sorted(maps.Keys(byGroup)) {
		groups = append(groups, nodeGroup{name, byGroup[name]})
	}
	safe, verdict := st.Safety()
	class := "good"
	if !safe {
		class = "bad"
	} else if st.Bundles.Degraded+int64(st.Pending.Hosts) > 0 || len(st.Warnings) > 0 {
		class = "warn"
	}
	p.Tab = "status"
	p.w.Header().Set("Refresh", "10")
	return p.show("status", "Status", fields{"S": st, "Verdict": verdict, "Class": class, "Groups": groups, "Sick": sick})
}
