package e2e

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/test/cluster"
)

func TestAPullOfSmallFilesOutlastsASquash(t *testing.T) {
	c := start(t)
	python := func(code string) {
		_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub as h; repo = sys.argv[1]; "+code, repo)
		must(t, err)
	}
	status := func(token, path string) int {
		hub := &hubcall.Client{Endpoint: c.Gateways()[1], Token: func() string { return token }, HTTP: &http.Client{}}
		return hubapi.Status(hub.Call(t.Context(), hubcall.Brief, path, nil, nil))
	}
	files := contents{"prompts/a.json": []byte("in the catalog"), "empty": nil, "tiny.bin": noise(1, 100)}
	files.publish(t, c, repo)
	commit := newPuller(t, c, cluster.Current).pull(files, anyAmount, repo, "--no-peers").Commit
	contents{"later.bin": noise(2, 100)}.publish(t, c, repo)

	var reads turnstile
	var hasPass atomic.Bool
	var withPass atomic.Value
	reads.shut.Store(true)
	hold := reads.before(func(r *http.Request) bool { return strings.Contains(r.URL.Path, "/resolve/") })
	server := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if r.URL.Query().Get("path") == "prompts/a.json" {
			withPass.Store(r.URL.RequestURI())
		}
		hold(w, r, hub)
		hasPass.CompareAndSwap(false, strings.Contains(r.URL.Path, "/pass/"))
	})
	pull := startFollower(t, server.command(repo, "--no-peers", "--revision", commit))
	pull.await("the pull's pass", hasPass.Load)
	python("h.super_squash_history(repo)")
	pull.await("the commit to go", func() bool {
		return status(c.Token, "/"+repo+"/resolve/"+commit+"/prompts/a.json") == http.StatusNotFound
	})
	reads.shut.Store(false)
	pull.next(files)

	path := withPass.Load().(string)
	got := []int{status(c.Token, path), status(c.Token, strings.Replace(path, "passes=", "other=", 1)), status(granary(t, c, "token", "create", c.User), path),
		status(c.Token, "/api/pull/model/"+repo+"/pass/"+commit)}
	python("h.permanently_delete_lfs_files(repo, h.list_lfs_files(repo))")
	if got = append(got, status(c.Token, path)); !slices.Equal(got, []int{0, 404, 404, 404, 404}) {
		t.Errorf("the refusals with the pass, without, to another token, of a new pass, and after a purge: %v", got)
	}
}
