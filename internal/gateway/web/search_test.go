package web

import (
	"context"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/parallel"
	"granary/internal/upload"
)

// found lists the names on the first page of a search, once every card has been read.
func (b browser) found(token, query string) string {
	b.T.Helper()
	for range 100 {
		page := b.visit(200, token, "/?q="+url.QueryEscape(query), "").Body.String()
		if strings.Contains(page, "still being read") {
			continue
		}
		var names []string
		for _, row := range regexp.MustCompile(`class="name"><a href="/([^"]*)"`).FindAllStringSubmatch(page, -1) {
			names = append(names, row[1])
		}
		return strings.Join(names, " ")
	}
	b.T.Fatal("the cards were never all read")
	return ""
}

func TestSearchFindsTagsAndWordsThatTheCallerMayRead(t *testing.T) {
	b := newBrowser(t)
	ann, bob := b.User("ann"), b.User("bob")
	named := ingesttest.Do(b.Rig, lifecycle.CreateRepo{User: ann.User, Type: repos.Model, Name: "ann/Swahili-7b"})
	ingesttest.Do(b.Rig, committing.MakeCommit{User: ann.User, Repo: ann.Repo, Summary: "card",
		Card:    repos.Card{Tags: []string{"peft", "license:apache-2.0"}},
		Changes: []trees.Change{b.change(ann, repos.CardPath, strings.Repeat("filler ", 1000)+"Quantized for **Swahili**, from Llama-3. 这是中文模型")},
	})
	b.write(bob, "main", repos.CardPath, "A secret about swahili")
	expect := func(token, query, want string) {
		t.Helper()
		if got := b.found(token, query); got != want {
			t.Errorf("%s finds %q with %q, want %q", token, got, query, want)
		}
	}
	for query, want := range map[string]string{
		"swahili": named.Name + " ann/model", "PEFT": "ann/model", "apache": "ann/model", "quant peft model": "ann/model", "llama-3": "ann/model",
		"中文": "ann/model", "ized": "", "secret": "", "peft absent": "", "+++": "",
	} {
		expect("ann", query, want)
	}
	expect("bob", "quantized", "")
	ingesttest.Do(b.Rig, repos.SetPrivate{User: ann.User, Repo: ann.Repo})
	expect("bob", "quantized", "ann/model")
	b.write(ann, "main", "other.txt", "x")
	expect("bob", "quantized", "ann/model")
	b.write(ann, "main", repos.CardPath, "Rewritten")
	expect("bob", "quantized", "")
	expect("bob", "rewritten", "ann/model")
	ingesttest.Do(b.Rig, repos.SetPrivate{User: ann.User, Repo: ann.Repo, Private: true})
	expect("bob", "rewritten", "")
	b.visit(400, "ann", "/?q="+strings.Repeat("a-", maxSearchWords+1), "")
}

// withCards starts a hub in which ann has that many repositories, whose cards have 400 words each.
func withCards(t testing.TB, count int) browser {
	b := browse(ingesttest.New(t))
	ann := b.User("ann")
	var filler strings.Builder
	for i := range 400 {
		fmt.Fprintf(&filler, " word%04d", i)
	}
	must.Do(parallel.For(t.Context(), count, 16, func(_ context.Context, i int) error {
		repo := ingesttest.Do(b.Rig, lifecycle.CreateRepo{User: ann.User, Type: repos.Model, Name: fmt.Sprint("ann/run-", i)})
		b.write(upload.Target{User: ann.User, Repo: repo.ID}, "main", repos.CardPath, fmt.Sprintf("Seed%dx%s", i, &filler))
		return nil
	}))
	return b
}

func TestTheCardIndexBoundsItsWaitAndItsMemory(t *testing.T) {
	b := withCards(t, 100)
	var all []*repos.Repo
	must.Do(api.EachRepo(t.Context(), b.Cluster, func(repo *repos.Repo) { all = append(all, repo) }))
	x := &cardIndex{cluster: b.Cluster, source: b.Reader, budget: 10_000, round: make(chan struct{})}
	if words := x.lookUp(t.Context(), all); len(words) != 0 {
		t.Errorf("a round that never ends gave %d cards", len(words))
	}
	x.refresh()
	words, kept := x.lookUp(t.Context(), all), 0
	for _, card := range words {
		kept += len(card)
	}
	if len(words) != len(all) || kept > x.budget || kept < x.budget*9/10 {
		t.Errorf("an index with a budget of %d bytes holds %d, of %d cards", x.budget, kept, len(words))
	}
}

func BenchmarkSearchAmongTenThousandCards(t *testing.B) {
	b, began := withCards(t, 10_000), time.Now()
	b.found("ann", "first")
	t.Log("reading the cards took", time.Since(began))
	for name, query := range map[string]string{"one word": "seed9876x", "the most words": strings.Repeat("word0160 ", maxSearchWords-1) + "seed9876x"} {
		t.Run(name, func(t *testing.B) {
			for t.Loop() {
				if got := b.found("ann", query); got != "ann/run-9876" {
					t.Fatalf("it found %q", got)
				}
			}
		})
	}
}
