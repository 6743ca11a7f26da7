package web

import (
	"cmp"
	"slices"
	"strconv"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub"
)

const searchPage = 50

// from returns the position of the first row to show of a list.
func (p *webPage) from() int {
	n, _ := strconv.ParseUint(p.Request.FormValue("from"), 10, 24)
	return int(n)
}

// older returns the position at which a list's next page starts, or "" if there is none.
func older(shownTo, total int) string {
	if shownTo >= total {
		return ""
	}
	return strconv.Itoa(shownTo)
}

// search lists all repositories, one kind of them, or one owner's.
func (p *webPage) search() error {
	f, title := hub.Filter{Words: p.Request.FormValue("q"), Tags: p.Request.URL.Query()["tag"]}, "Repositories"
	switch p.Tab = p.Request.PathValue("owner"); p.Tab {
	case "":
	case "models":
		f.Type, title = repos.Model, "Models"
	case "datasets":
		f.Type, title = repos.Dataset, "Datasets"
	default:
		f.Author, title = p.Tab, p.Tab
	}
	found, err := hub.Search(p.Request, p.auth, p.Caller, f)
	if err != nil {
		return err
	}
	if len(found) == 0 && f.Author != "" {
		if _, err := api.Fresh(p.Lookup, accounts.GetAccount{Name: f.Author}); err != nil {
			return err
		}
	}
	slices.SortFunc(found, func(a, b *repos.Repo) int { return cmp.Or(b.Modified.Compare(a.Modified), cmp.Compare(b.ID, a.ID)) })
	from, to := min(p.from(), len(found)), min(p.from()+searchPage, len(found))
	return p.show("search", title, fields{"Filter": f, "Total": int64(len(found)), "Repos": found[from:to], "Older": older(to, len(found))})
}
