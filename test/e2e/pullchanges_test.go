package e2e

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/internal/format/recipe"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

// chunksLacking is the size of the chunks of files that held has none of, which no client can do with less than.
func chunksLacking(files, held contents) (n int64) {
	seen := map[xet.Hash]bool{}
	for i, set := range []contents{held, files} {
		for _, data := range set {
			for len(data) > 0 {
				size := xet.Cut(data)
				if hash := xet.ChunkHash(data[:size]); !seen[hash] {
					seen[hash], n = true, n+int64(i*size)
				}
				data = data[size:]
			}
		}
	}
	return n
}

// change is the most that a server which holds held may fetch to get files.
func change(files, held contents) int64 { return chunksLacking(files, held)*11/10 + onlyLists }

func TestAPullFetchesOnlyChanges(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 96*mib, 3)
	first := contentsOf(t, cp)
	first.publish(t, c, repo)
	type server struct {
		puller
		args []string
	}
	var servers []server
	for _, version := range stockVersions { // each starts from what a stock client downloaded
		for _, args := range [][]string{{repo}, {repo, "--local-dir", t.TempDir()}} {
			s := server{newPuller(t, c, version), args}
			_, err := s.HF(append([]string{"download"}, args...)...)
			must(t, err)
			servers = append(servers, s)
		}
	}
	late := newPuller(t, c, cluster.Current)
	firstCommit := late.pull(first, anyAmount, repo).Commit

	held := first
	for _, kind := range []checkpoint.Change{checkpoint.Tensors, checkpoint.Layout, checkpoint.Rows} {
		cp = cp.Next(kind)
		files := contents{}
		for name, data := range contentsOf(t, cp) {
			files[string(kind)+"/"+name] = data // every file is renamed too
		}
		files.publish(t, c, repo)
		made := metric(t, c.Nodes("gateway"), "granary_gateway_recipes_made_total")
		for _, s := range servers {
			s.pull(files, change(files, held), s.args...)
		}
		if made = metric(t, c.Nodes("gateway"), "granary_gateway_recipes_made_total") - made; made > float64(len(files)) {
			t.Errorf("%v recipes were made for %d files", made, len(files))
		}
		held = files
		if kind == checkpoint.Tensors {
			servers = servers[:2] // from here on, all hold what `granary pull` wrote
		}
	}
	late.pull(held, change(held, first), repo)
	// Going back needs a few chunks of many parts.
	servers[1].pull(first, change(first, held), append(servers[1].args, "--revision", firstCommit)...)
}

func TestAPullBuildsOnAnotherRepositorysBase(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 48*mib, 2)
	base, tuned := contentsOf(t, cp), contentsOf(t, cp.Next(checkpoint.Tensors))
	base.publish(t, c, "admin/base")
	tuned.publish(t, c, "admin/tuned")
	for _, args := range [][]string{{"admin/tuned"}, {"admin/tuned", "--local-dir", t.TempDir()}} {
		p := newPuller(t, c, cluster.Current)
		_, err := p.HF("download", "admin/base")
		must(t, err)
		p.pull(tuned, change(tuned, base), args...)
	}
}

func TestAPullBuildsOnFilesThatTheHubDoesNotHave(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 48*mib, 2)
	old, files := contentsOf(t, cp), contentsOf(t, cp.Next(checkpoint.Rows))
	old.publish(t, c, repo)
	pulled, downloaded, copied := newPuller(t, c, cluster.Current), newPuller(t, c, cluster.Current), t.TempDir()
	pulled.pull(old, anyAmount, repo)
	_, err := downloaded.HF("download", repo)
	must(t, err)
	copies := contents{} // under other names, since a pull replaces no file that was copied in
	for name, data := range old {
		copies["old-"+name] = data
	}
	copies.write(t, copied)
	files.publish(t, c, repo)
	_, err = pulled.Python(`import sys, huggingface_hub as h
api, repo = h.HfApi(), sys.argv[1]
now = {f.lfs.sha256 for f in api.list_repo_tree(repo) if f.lfs}
api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid not in now], rewrite_history=False)`, repo)
	must(t, err)
	pulled.pull(files, change(files, old), repo)
	downloaded.pull(files, change(files, old), repo)
	newPuller(t, c, cluster.Current).pull(files.with(copies), change(files, old), repo, "--local-dir", copied)
}

func TestAPullBuildsOnAVersionWhoseBundlesAreGone(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	old := contents{"a.bin": noise(1, 16*mib)}
	old.publish(t, c, repo)
	p := newPuller(t, c, cluster.Current)
	p.pull(old, anyAmount, repo)
	deleteRepo(t, c, repo)
	eventually(t, "the bundles are gone", func() bool { collect(t, c); return status(t, c).UniqueBytes == 0 })
	files := contents{"a.bin": slices.Concat(noise(2, mib), old["a.bin"])}
	files.publish(t, c, repo)
	p.pull(files, change(files, old), repo)
}

func TestAlteredLocalFilesCostOnlyAFetch(t *testing.T) {
	c := start(t)
	old := contents{"same.bin": noise(1, 20*mib), "grows.bin": noise(2, 20*mib), "cut.bin": noise(3, 10*mib), "config.json": []byte("{}")}
	old.publish(t, c, repo)
	pullers := []puller{newPuller(t, c, cluster.Current), newPuller(t, c, cluster.Current)}
	args := [][]string{{repo}, {repo, "--local-dir", t.TempDir()}}
	for i, p := range pullers {
		dir := p.pull(old, anyAmount, args[i]...).Path
		flipByte(t, filepath.Join(dir, "same.bin"), 5*mib)
		flipByte(t, filepath.Join(dir, "grows.bin"), 9*mib)
		flipByte(t, filepath.Join(dir, "config.json"), 0)
		must(t, os.Truncate(filepath.Join(dir, "cut.bin"), 9*mib))
	}
	files := old.with(contents{"grows.bin": slices.Concat(old["grows.bin"], noise(4, mib))})
	files.publish(t, c, repo)
	for i, p := range pullers {
		p.pull(files, 3*recipe.MaxPartLen+2*mib, args[i]...)
	}

	// In a local folder, a file that has been written since its pull may be the user's work.
	kept, _ := filepath.Glob(filepath.Join(args[1][2], ".cache/huggingface/granary/altered/*/cut.bin"))
	if len(kept) != 1 {
		t.Fatalf("the pull set aside %v", kept)
	}
	if got, err := os.ReadFile(kept[0]); err != nil || !slices.Equal(got, old["cut.bin"][:9*mib]) {
		t.Errorf("%s has other bytes (%v)", kept[0], err)
	}
}

func TestALocalFolderIsUpdatedUnderItsReaders(t *testing.T) {
	c := start(t)
	old := contents{"a.bin": noise(1, mib), "shard.bin": noise(2, mib), "edited.txt": []byte("1"), "was-file": []byte("2"), "was-folder/x/y": []byte("3")}
	old.publish(t, c, repo)
	other := contents{"other.txt": []byte("of another repository")}
	other.publish(t, c, "admin/other")
	p, dir := newPuller(t, c, cluster.Current), t.TempDir()
	for _, name := range []string{repo, "admin/other"} {
		_, err := p.HF("download", name, "--local-dir", dir)
		must(t, err)
	}
	own := contents{"mine.bin": []byte("the user's"), "edited.txt": []byte("changed by the user")}
	own.write(t, dir)
	must(t, os.Chtimes(filepath.Join(dir, "edited.txt"), time.Time{}, time.Now().Add(time.Minute)))
	reader, err := os.Open(filepath.Join(dir, "a.bin"))
	must(t, err)
	defer reader.Close()

	contents{"a.bin": noise(3, mib)}.publish(t, c, repo)
	files := contents{"a.bin": noise(3, mib), "was-file/z": []byte("4"), "was-folder": []byte("5")}
	files.publish(t, c, repo)
	p.pull(files.with(own).with(other), anyAmount, repo, "--local-dir", dir)
	if data, err := io.ReadAll(reader); err != nil || !bytes.Equal(data, old["a.bin"]) {
		t.Errorf("a file that was open changed under its reader (%v)", err)
	}
}

func TestThePullAPIOpensOnlyWhatTheCallerCanRead(t *testing.T) {
	c := start(t)
	alice, bob := newTenant(t, c, "alice"), newTenant(t, c, "bob")
	must(t, alice.CreateRepo(t.Context(), "alice/public", false))
	whole := noise(1, 2*mib)
	secret := alice.push(alice.repo, stockmimic.Bytes("w.bin", whole)).Files
	shared := alice.push("alice/public", stockmimic.Bytes("w.bin", whole[:mib])).Files
	sumOf := func(entries []hubapi.Entry) string { return entries[len(entries)-1].LFS.OID }
	ask := func(u tenant, repo string, held bool, sum string) (recipe.Recipe, error) {
		body, err := u.send(u.API("", http.MethodGet, "/api/pull/model/"+repo+"/recipes?"+recipe.Request{Files: []string{sum}, Local: held}.Query(), nil))
		if err != nil {
			return recipe.Recipe{}, err
		}
		r, _, err := recipe.Parse(body)
		return r, err
	}
	expect := func(status int, err error) {
		t.Helper()
		if hubapi.Status(err) != status || status == 0 && err != nil {
			t.Errorf("got %v, want status %d", err, status)
		}
	}
	all, err := ask(alice, "alice/public", true, sumOf(secret))
	must(t, err)
	if all.Size() != 2*mib {
		t.Fatalf("the owner's recipe has %d bytes", all.Size())
	}
	_, err = ask(bob, alice.repo, false, sumOf(secret))
	expect(http.StatusNotFound, err)
	_, err = ask(bob, "alice/public", false, sumOf(secret))
	expect(http.StatusGone, err)
	if r, err := ask(bob, "alice/public", true, sumOf(secret)); err != nil || len(r.Bundles)+len(r.Terms)+len(r.Parts) != 0 {
		t.Errorf("a stranger learns %v of a private file (%v)", r, err)
	}

	// The public file's first term is the start of the private file's bundle.
	public, err := ask(bob, "alice/public", false, sumOf(shared))
	must(t, err)
	first := public.Terms[0]
	if public.Bundles[first.Bundle] != all.Bundles[0] {
		t.Fatal("the files share no bundle")
	}
	for _, route := range []string{"frames", "marks"} {
		get := func(repo, sum string, to uint32) error {
			_, err := bob.send(bob.API("", http.MethodGet, fmt.Sprintf("/api/pull/model/%s/%s/%s/%x?runs=0-%d", repo, route, sum, all.Bundles[0][:], to), nil))
			return err
		}
		expect(0, get("alice/public", sumOf(shared), first.Len))
		expect(http.StatusConflict, get("alice/public", sumOf(shared), 2*mib))
		expect(http.StatusConflict, get("alice/public", sumOf(shared), first.Len-1))
		expect(http.StatusBadRequest, get("alice/public", sumOf(shared), 1<<30))
		expect(http.StatusGone, get("alice/public", sumOf(secret), 2*mib))
		expect(http.StatusNotFound, get(alice.repo, sumOf(secret), 2*mib))
	}
}
