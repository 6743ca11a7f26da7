package web

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
	"granary/internal/format/modelcard"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
	"granary/internal/must"
	"granary/internal/parallel"
)

const (
	maxSearchedCard = 64 << 10 // bytes that are read of a README
	maxCardWords    = 16 << 10 // bytes that are kept of it, if the budget has room
	cardReaders     = 16
	cardTime        = 10 * time.Second
	// roundWait is how long a search waits for cards to be read. It then says how many it has left out.
	roundWait = 2 * time.Second
)

// cardIndex keeps the words of every repository's card, so that a search reads no file. It exists only in this
// gateway's memory. A search that finds an entry missing or out of date starts a round of reading the cards that have
// changed. One round runs at a time, and it goes on after that search has been answered.
//
// Each repository has an equal share of the budget, and keeps the words that come first in its card. The index knows
// nothing of access: callers ask only about repositories that their user may read.
type cardIndex struct {
	cluster *remote.Client
	source  reporead.Source
	budget  int // bytes

	mu      sync.Mutex
	entries map[catalog.RepoID]cardEntry
	round   chan struct{} // closed when the round under way ends; nil if there is none
}

// cardEntry is the words of one card, and the state of the repository from which they were read.
type cardEntry struct {
	head   gitobj.Oid
	purges int
	readme catalog.SHA256
	words  string // distinct and in lower case, each after a space
}

func (e cardEntry) describes(repo *repos.Repo) bool {
	return repo.Type == repos.Bucket || e.head == repo.Head && e.purges == repo.Purges // a bucket has no card
}

// lookUp returns the words of each repository's card. Those that could not be read in time are missing.
func (x *cardIndex) lookUp(ctx context.Context, list []*repos.Repo) map[catalog.RepoID]string {
	ctx, cancel := context.WithTimeout(ctx, roundWait)
	defer cancel()
	words := map[catalog.RepoID]string{}
	// It waits for up to two rounds, because one that is already under way may have begun before the latest commit.
	for rounds := 0; ; rounds++ {
		x.mu.Lock()
		for _, repo := range list {
			if e := x.entries[repo.ID]; e.describes(repo) {
				words[repo.ID] = e.words
			}
		}
		done := len(words) == len(list) || rounds == 2 || ctx.Err() != nil
		if !done && x.round == nil {
			x.round = make(chan struct{})
			go x.refresh()
		}
		round := x.round
		x.mu.Unlock()
		if done {
			return words
		}
		select {
		case <-round:
		case <-ctx.Done():
		}
	}
}

// refresh runs one round. It leaves a card that it cannot read to the next round.
func (x *cardIndex) refresh() {
	defer func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		close(x.round)
		x.round = nil
	}()
	ctx, cancel := context.WithTimeout(context.Background(), cardTime)
	defer cancel()
	var all, changed []*repos.Repo
	if api.EachRepo(ctx, x.cluster, func(repo *repos.Repo) { all = append(all, repo) }) != nil {
		return
	}
	share, kept := min(maxCardWords, x.budget/max(len(all), 1)), map[catalog.RepoID]cardEntry{}
	var old []cardEntry
	x.mu.Lock()
	for _, repo := range all {
		e := x.entries[repo.ID]
		e.words = firstWords(e.words, share)
		kept[repo.ID] = e
		if !e.describes(repo) {
			changed, old = append(changed, repo), append(old, e)
		}
	}
	x.entries = kept
	x.mu.Unlock()
	_ = parallel.For(context.Background(), len(changed), cardReaders, func(ctx context.Context, i int) error {
		e, err := x.read(ctx, changed[i], old[i], share)
		if errors.Is(err, remote.ErrUnavailable) {
			return err // all the others would fail too
		} else if err == nil {
			x.mu.Lock()
			defer x.mu.Unlock()
			x.entries[changed[i].ID] = e
		}
		return nil
	})
}

// read makes a repository's entry, with at most share bytes of words. It reuses the old words if the README is
// unchanged.
func (x *cardIndex) read(ctx context.Context, repo *repos.Repo, old cardEntry, share int) (cardEntry, error) {
	ctx, cancel := context.WithTimeout(ctx, cardTime)
	defer cancel()
	r := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
	files := reporead.Reader{Lookup: api.Lookup{Request: r, Cluster: x.cluster}, Source: x.source, Repo: repo.ID}
	head, err := api.Forever(files.Lookup, revisions.Resolve{Repo: repo.ID, Rev: repo.Head.String()})
	if err != nil {
		return old, err
	}
	file, err := files.Stat(head, repos.CardPath)
	e := cardEntry{head: repo.Head, purges: repo.Purges, readme: file.SHA256}
	if err != nil || !file.IsFile() {
		return e, err
	}
	if e.readme == old.readme && e.purges == old.purges {
		e.words = old.words
		return e, nil
	}
	readme, err := files.Start(file, maxSearchedCard)
	if err != nil && api.Explain(err).Status != http.StatusGone {
		return e, err
	}
	_, text := modelcard.Split(readme)
	e.words = firstWords(distinctWords(text), share)
	return e, nil
}

func splitWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.In(r, unicode.L, unicode.N, unicode.M) })
}

func distinctWords(text string) string {
	var out strings.Builder
	seen := map[string]bool{}
	for _, word := range splitWords(text) {
		if !seen[word] {
			seen[word] = true
			out.WriteString(" " + word)
		}
	}
	return strings.Clone(out.String()) // without the builder's spare room
}

// firstWords cuts words to a length. It copies them, so that the rest can be freed.
func firstWords(words string, length int) string {
	if len(words) <= length {
		return words
	}
	return strings.Clone(words[:length])
}

// hasWords reports whether each word starts one of a card's. Some scripts put no spaces between
// words, so a word that does not start in ASCII may be anywhere.
func hasWords(card string, words []string) bool {
	for _, word := range words {
		if word[0] < utf8.RuneSelf {
			word = " " + word
		}
		if !strings.Contains(card, word) {
			return false
		}
	}
	return len(words) > 0
}
