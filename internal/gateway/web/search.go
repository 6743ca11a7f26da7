package web

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

const searchPage = 50

// from returns the position of the first row to show of a list.
func (p *webPage) from() int {
	n, _ := strconv.ParseUint(p.Request.FormValue("from"), 10, 24)
	return int(n)
}

// shownOf returns the rows [from, to) that the page shows of a list, at most size of them.
func (p *webPage) shownOf(rows, size int) (from, to int) {
	return min(p.from(), rows), min(p.from()+size, rows)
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
	f, title, data := api.RepoFilter{Tags: p.Request.URL.Query()["tag"]}, "Repositories", fields{}
	switch p.Tab = p.Request.PathValue("owner"); p.Tab {
	case "":
	case "models":
		f.Type, title = repos.Model, "Models"
	case "datasets":
		f.Type, title = repos.Dataset, "Datasets"
	case "buckets":
		f.Type, title = repos.Bucket, "Buckets"
	default:
		owner, err := api.Fresh(p.Lookup, accounts.GetAccount{Name: p.Tab})
		if err != nil {
			return err
		}
		f.Author, title, p.Tab = owner.Name, owner.Name, ""
		data["Members"] = owner.Kind == accounts.Organisation && p.roleIn(owner.Name) != accounts.NoAccess
		if owner.Name == p.Caller.Name {
			data["Orgs"] = p.Caller.OrgsInScope()
		}
	}
	query := p.Request.FormValue("q")
	data["Query"], data["Tags"] = query, f.Tags
	terms, err := parseQuery(query)
	if err != nil {
		return p.refuse(err, p.showing("search", title), data)
	}
	readable, err := p.auth.Search(p.Request, p.Caller, f)
	if err = cmp.Or(err, memory.Use(p.Request.Context(), memoryPerSearched*int64(len(readable)))); err != nil {
		return err
	}
	var cards map[catalog.RepoID]string
	if len(terms) > 0 {
		cards = p.cards.lookUp(p.Request.Context(), readable)
		data["Unread"] = int64(len(readable) - len(cards))
	}
	found := rank(readable, cards, terms)
	from, to := p.shownOf(len(found), searchPage)
	data["Total"], data["Repos"], data["Older"] = int64(len(found)), found[from:to], older(to, len(found))
	return p.show("search", title, data)
}

const (
	maxSearchWords    = 16
	memoryPerSearched = 160 // for each repository
)

// term is a part of a query between spaces, such as "llama-3".
type term struct {
	text  string
	words []string // the text split into words, in the same way as a card
}

func parseQuery(query string) (terms []term, _ error) {
	count := 0
	for text := range strings.FieldsSeq(strings.ToLower(query)) {
		t := term{text, splitWords(text)}
		count += max(len(t.words), 1)
		if count > maxSearchWords {
			return nil, api.Invalid("A search can have at most %d words.", maxSearchWords)
		}
		terms = append(terms, t)
	}
	return terms, nil
}

// Where a term is found, the best first.
const (
	inName = iota
	inTags // which include the library, the task and the licence
	inCard
	nowhere
)

func (t term) foundIn(repo *repos.Repo, card string) int {
	has := func(text string) bool { return strings.Contains(strings.ToLower(text), t.text) }
	switch {
	case has(repo.Name):
		return inName
	case slices.ContainsFunc(repo.Card.Tags, has):
		return inTags
	case hasWords(card, t.words):
		return inCard
	}
	return nowhere
}

// match is a repository that has every term.
type match struct {
	*repos.Repo
	worst int // the worst of the places in which its terms were found
}

// Why says where to look for the terms, if they are not all in the name.
func (m match) Why() string {
	return [...]string{inTags: "in its tags", inCard: "in its card"}[m.worst]
}

// rank returns the matches by where the terms are found, and then the latest first.
func rank(list []*repos.Repo, cards map[catalog.RepoID]string, terms []term) (found []match) {
	for _, repo := range list {
		m := match{Repo: repo}
		for i := 0; i < len(terms) && m.worst != nowhere; i++ {
			m.worst = max(m.worst, terms[i].foundIn(repo, cards[repo.ID]))
		}
		if m.worst != nowhere {
			found = append(found, m)
		}
	}
	slices.SortFunc(found, func(a, b match) int {
		return cmp.Or(a.worst-b.worst, b.Modified.Compare(a.Modified), cmp.Compare(b.ID, a.ID))
	})
	return found
}
