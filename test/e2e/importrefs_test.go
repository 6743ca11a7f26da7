package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

func TestImportLosesNoCommitAndNoTag(t *testing.T) {
	m, ctx := newMigration(t), t.Context()
	caller := func(c *cluster.Cluster, repo string) *hubcall.Client {
		return &hubcall.Client{Endpoint: c.Endpoint, Type: "model", Repo: repo, HTTP: http.DefaultClient, Token: func() string { return c.Token }}
	}
	note := func(c *cluster.Cluster, repo, branch, text string) string {
		_, err := goClient(c).Commit(ctx, repo, stockmimic.Commit{Branch: branch, Summary: text,
			Add: []hubapi.Added{{Path: "note.txt", Inline: true, Content: []byte(text)}}})
		must(t, err)
		id, err := caller(c, repo).Resolve(ctx, branch)
		must(t, err)
		return id
	}
	expect := func(t *testing.T, repo, revision, want string) {
		t.Helper()
		got, err := caller(m.new, repo).ReadFile(ctx, revision, hubapi.File{Path: "note.txt", Size: 100})
		if string(got) != want {
			t.Errorf("%s has %q (%v), want %q", revision, got, err, want)
		}
	}
	begin := func(repo string) (first string) {
		must(t, goClient(m.old).CreateRepo(ctx, repo, false))
		return note(m.old, repo, "main", "first")
	}

	t.Run("a user's commit with the files of one of the source's", func(t *testing.T) {
		const repo = "admin/own"
		must(t, caller(m.old, repo).SetBranch(ctx, "fix", "", begin(repo)))
		note(m.old, repo, "fix", "fixed")
		_, err := m.run(ctx, repo)
		must(t, err)
		note(m.new, repo, "main", "fixed")
		_, err = m.run(ctx, repo, "--revision=fix")
		refused(t, err, "has commits of its own")
		expect(t, repo, "main", "fixed")
	})

	t.Run("a slow import beside a newer one", func(t *testing.T) {
		const repo = "admin/overlap"
		begin(repo)
		_, err := m.run(ctx, repo)
		must(t, err)
		var overtaken atomic.Bool
		listing, goOn := make(chan struct{}), make(chan struct{})
		m.meddleWithAll.Store(new(func(resp *http.Response) {
			if strings.Contains(resp.Request.URL.Path, "/tree/") && !overtaken.Swap(true) {
				close(listing)
				<-goOn
			}
		}))
		slow := make(chan error, 1)
		go func() {
			_, err := m.run(ctx, repo)
			slow <- err
		}()
		select {
		case <-listing:
		case err := <-slow:
			t.Fatalf("the import ended before it listed the source: %v", err)
		}
		note(m.old, repo, "main", "second")
		_, err = m.run(ctx, repo)
		close(goOn)
		must(t, err)
		must(t, <-slow)
		expect(t, repo, "main", "second")
	})

	for i, revert := range []func(repo, first string){
		func(repo, _ string) { note(m.old, repo, "main", "first") },
		func(repo, first string) {
			bad, err := caller(m.old, repo).Resolve(ctx, "main")
			must(t, cmp.Or(err, caller(m.old, repo).SetBranch(ctx, "kept", "", bad), caller(m.old, repo).SetBranch(ctx, "main", bad, first)))
		},
	} {
		t.Run("a slow import beside one that finds the source reverted", func(t *testing.T) {
			repo := fmt.Sprint("admin/reverted-", i)
			first := begin(repo)
			_, err := m.run(ctx, repo)
			must(t, err)
			note(m.old, repo, "main", "bad")
			var overtaken atomic.Bool
			newer := make(chan error, 1)
			m.meddleWithAll.Store(new(func(resp *http.Response) {
				if strings.HasSuffix(resp.Request.URL.Path, "/refs") && !overtaken.Swap(true) {
					revert(repo, first)
					_, err := m.run(ctx, repo)
					newer <- err
				}
			}))
			_, err = m.run(ctx, repo)
			must(t, cmp.Or(err, <-newer))
			expect(t, repo, "main", "first")
		})
	}

	t.Run("a branch that an old tag would hide", func(t *testing.T) {
		const repo = "admin/hidden"
		first := begin(repo)
		must(t, caller(m.old, repo).SetBranch(ctx, "prod", "", first))
		_, err := m.run(ctx, repo)
		must(t, cmp.Or(err, caller(m.new, repo).CreateTag(ctx, "prod", first)))
		note(m.old, repo, "prod", "second")
		_, err = m.run(ctx, repo, "--revision=prod")
		refused(t, err, "would hide it")
	})

	t.Run("an import that finds another at work", func(t *testing.T) {
		const repo = "admin/second"
		must(t, caller(m.old, repo).CreateTag(ctx, "v1", begin(repo)))
		note(m.old, repo, "main", "second")
		var downloads atomic.Int64
		m.meddle.Store(new(func(resp *http.Response) {
			if strings.HasSuffix(resp.Request.URL.Path, "note.txt") && downloads.Add(1) == 1 {
				_, _ = goClient(m.new).Commit(ctx, repo, stockmimic.Commit{Branch: "import-in-progress", Summary: "the other import",
					Add: []hubapi.Added{{Path: "other.txt", Inline: true, Content: []byte("other")}}})
			}
		}))
		_, err := m.run(ctx, repo)
		m.meddle.Store(nil)
		refused(t, err, "another import")
		if downloads.Load() != 1 {
			t.Error("it went on with the next commit")
		}
	})

	t.Run("a tag that has lost a file, and one with an odd name", func(t *testing.T) {
		const repo = "admin/tags"
		source := caller(m.old, repo)
		must(t, source.CreateTag(ctx, "imported/v1", begin(repo)))
		lost := note(m.old, repo, "main", "lost")
		must(t, source.CreateTag(ctx, "v0", lost))
		must(t, source.CreateTag(ctx, "v1", note(m.old, repo, "main", "third")))
		note(m.old, repo, "main", "last")
		m.meddle.Store(new(func(resp *http.Response) {
			if strings.Contains(resp.Request.URL.Path, lost) {
				resp.StatusCode = http.StatusNotFound
			}
		}))
		_, err := m.run(ctx, repo)
		refused(t, err, "(v0)")
		expect(t, repo, "imported/v1", "first")
		expect(t, repo, "v1", "third")
		expect(t, repo, "main", "last")
		m.meddle.Store(nil)
		_, err = m.run(ctx, repo)
		must(t, err)
		expect(t, repo, "v0", "lost")
	})
}
