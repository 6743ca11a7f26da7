package main

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"

	"golang.org/x/sync/errgroup"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
)

type hubCmd struct {
	Target  targetFlags `embed:""`
	Seed    uint64      `default:"${seed}" help:"Decides which files are touched."`
	Repos   int         `default:"9000" help:"Repositories on the hub."`
	Files   int         `default:"100000" help:"Files in one folder of the big repository."`
	Commits int         `default:"10000" help:"Commits in its history."`
	Repeats int         `default:"10" help:"Timings of each interface."`
}

// hubRun times the Hub API. Each round starts with a commit, so that the first request to each route finds nothing in
// its gateway's cache. The figures that end in "_again" time a second request.
type hubRun struct {
	*hubCmd
	samples
	ctx    context.Context
	client *stockmimic.Client
	rng    *rand.Rand
	big    string
	err    error // the first failure, after which nothing more is timed
}

func (h *hubCmd) Run(ctx context.Context, out *figures) error {
	fmt.Println("seed", h.Seed)
	return h.Target.with(func(t *target) error {
		r := &hubRun{hubCmd: h, ctx: ctx, client: t.client(0, nil), rng: rand.New(rand.NewPCG(h.Seed, 0)), big: t.repo()}
		r.time("setup_repos", r.createRepos)
		r.time("setup_history", r.createHistory)
		r.time("setup_files", r.createFiles)
		for round := range h.Repeats {
			r.round(round)
		}
		r.finish()
		r.print()
		for _, name := range []string{"commit", "info", "tree", "search", "history", "merge", "duplicate", "squash"} {
			out.set(name+"_ms", r.median(name+"_ms"))
		}
		t.peakMemory(out)
		return r.err
	})
}

func (r *hubRun) time(name string, job func() error) {
	if r.err == nil {
		seconds, err := timed(job)
		r.add(name+"_ms", 1000*seconds)
		if err != nil {
			r.err = fmt.Errorf("%s: %w", name, err)
		}
	}
}

func (r *hubRun) path(i int) string { return fmt.Sprintf("data/sample-%07d.json", i) }

func (r *hubRun) file(path string) hubapi.Added {
	return hubapi.Added{Path: path, Inline: true, Content: fmt.Appendf(nil, `{"value": %d}`, r.rng.Uint64())}
}

func (r *hubRun) commit(repo string, add ...hubapi.Added) error {
	_, err := r.client.Commit(r.ctx, repo, stockmimic.Commit{Summary: "Update", Add: add, Once: true})
	return err
}

func (r *hubRun) createRepos() error {
	var g errgroup.Group
	g.SetLimit(32)
	for i := range r.Repos {
		g.Go(func() error {
			name := fmt.Sprint(r.big, "-", i)
			if err := r.client.CreateRepo(r.ctx, name, i%3 == 0); err != nil {
				return err
			}
			card := fmt.Appendf(nil, "---\nlicense: mit\npipeline_tag: text-generation\ntags: [bench, team-%d]\n---\n# Model\n", i%50)
			return r.commit(name, hubapi.Added{Path: "README.md", Inline: true, Content: card})
		})
	}
	return g.Wait()
}

func (r *hubRun) createHistory() error {
	err := r.client.CreateRepo(r.ctx, r.big, false)
	for i := 0; i < r.Commits && err == nil; i++ {
		err = r.commit(r.big, r.file(r.path(i%r.Files)))
	}
	return err
}

func (r *hubRun) createFiles() (err error) {
	for from := min(r.Commits, r.Files); from < r.Files && err == nil; from += 1000 {
		var add []hubapi.Added
		for i := from; i < min(from+1000, r.Files); i++ {
			add = append(add, r.file(r.path(i)))
		}
		r.time("commit_1000_files", func() error { return r.commit(r.big, add...) })
		err = r.err
	}
	return err
}

// call times a request together with its further pages. The answers must contain the expected text at least n times.
func (r *hubRun) call(name, method, path string, body any, expected string, n int) {
	var pages []string
	r.time(name, func() (err error) {
		req := r.client.API(stockmimic.Step(name), method, path, body)
		if lines, ok := body.(string); ok {
			req.Body = []byte(lines)
		}
		for req.URL != "" && err == nil {
			err = r.client.Do(r.ctx, req, func(resp *http.Response) error {
				var page strings.Builder
				page.Grow(int(max(resp.ContentLength, 0)))
				_, err := io.Copy(&page, resp.Body)
				pages = append(pages, page.String())
				req.URL = ""
				if !strings.Contains(path, "limit=") {
					req.URL, _ = hubapi.NextPage(resp)
				}
				return err
			})
		}
		return err
	})
	if got := strings.Count(strings.Join(pages, ""), expected); r.err == nil && got < n {
		r.err = fmt.Errorf("%s: found %q %d times, want %d", name, expected, got, n)
	}
}

func (r *hubRun) get(name, path, expected string, n int) {
	r.call(name, http.MethodGet, path, nil, expected, n)
	r.call(name+"_again", http.MethodGet, path, nil, expected, n)
}

type fields = map[string]any

func (r *hubRun) round(round int) {
	api, some := "/api/models/"+r.big, func() string { return r.path(r.rng.IntN(r.Files)) }
	changed, small := r.file(some()), fmt.Sprint(r.big, "-", r.rng.IntN(r.Repos))
	r.time("create", func() error { return r.client.CreateRepo(r.ctx, fmt.Sprint(r.big, "-new", round), false) })
	r.time("commit_small_repo", func() error { return r.commit(small, r.file("config.json")) })
	r.time("commit", func() error { return r.commit(r.big, changed) })

	r.get("resolve", "/"+r.big+"/resolve/main/"+changed.Path, string(changed.Content), 1)
	r.get("info_small_repo", "/api/models/"+small, "rfilename", 2)
	r.get("info", api, "rfilename", r.Files)
	r.get("tree", api+"/tree/main?recursive=true", `"file"`, r.Files)
	r.get("tree_expanded", api+"/tree/main/data?expand=true", "lastCommit", r.Files)
	r.get("history", api+"/commits/main", "authors", r.Commits)
	r.get("search", "/api/models?search=-17&filter=bench&sort=lastModified&limit=30", "modelId", min(r.Repos/18, 1))
	r.get("list", "/api/models", "modelId", r.Repos)
	r.get("storage", "/api/settings/repositories", "storagePercent", r.Repos)

	var paths []string
	var samples []fields
	for range 256 {
		paths = append(paths, some())
		samples = append(samples, fields{"path": some(), "size": 30})
	}
	r.call("paths_info", http.MethodPost, api+"/paths-info/main", fields{"paths": paths, "expand": true}, "lastCommit", 256)
	r.call("preupload", http.MethodPost, api+"/preupload/main", fields{"files": samples}, `"uploadMode"`, 256)
	r.call("branch", http.MethodPost, fmt.Sprint(api, "/branch/b", round), nil, "{", 1)
	r.get("refs", api+"/refs", "targetCommit", 2)
	r.call("delete_branch", http.MethodDelete, fmt.Sprint(api, "/branch/b", round), nil, "{", 1)

	pull := fmt.Sprint(api, "/discussions/", round+1)
	r.call("open_pull", http.MethodPost, api+"/commit/main?create_pr=1", fmt.Sprintf(`{"key":"header","value":{"summary":"Propose"}}
		{"key":"file","value":{"path":%q,"content":"proposal %d"}}`, some(), round), "pullRequestUrl", 1)
	r.get("pull_diff", pull+"?diff=1", "+proposal", 1)
	r.call("merge", http.MethodPost, pull+"/merge", nil, "commitOid", 1)

	r.get("page_search", "/?q=bench", "bench-", min(r.Repos, 50))
	r.get("page_card", "/"+small, "Model", 1)
	r.get("page_folder", "/"+r.big+"/tree/main/data", "sample-", min(r.Files, 500))
	r.get("page_file", "/"+r.big+"/blob/main/"+changed.Path, "SHA-256", 1)
	r.get("page_history", "/"+r.big+"/commits/main", "Update", 1)
	r.get("page_commit", "/"+r.big+"/commit/main", "proposal", 1)
	r.call("page_status", http.MethodGet, "/status", nil, "Hosts", 1)
}

// finish times what can be done only once.
func (r *hubRun) finish() {
	api := "/api/models/" + r.big
	r.call("duplicate", http.MethodPost, api+"/duplicate", fields{"repository": r.big + "-copy"}, "url", 1)
	r.call("squash", http.MethodPost, api+"/super-squash/main", nil, "commitId", 1)
	r.call("info_of_copy", http.MethodGet, api+"-copy", nil, "rfilename", r.Files)
	r.time("delete", func() error { return r.client.DeleteRepo(r.ctx, r.big+"-copy") })
}
