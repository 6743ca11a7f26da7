package web

const spacePage = 200

// space shows who uses the hub's space, or one owner's.
func (p *webPage) space() error {
	p.Tab = "space"
	all, err := p.operators.Space(p.Request, p.Caller, p.Request.FormValue("owner"))
	if err != nil {
		return err
	}
	from, to := p.shownOf(len(all.Repos), spacePage)
	return p.show("space", "Space", fields{"Counted": all.Counted, "Owners": all.Owners, "Repos": all.Repos[from:to], "Older": older(to, len(all.Repos))})
}
