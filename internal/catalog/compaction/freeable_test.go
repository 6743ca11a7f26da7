package compaction

import (
	"maps"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

func TestAnOwnersFiguresTellNothingOfOthersPrivateFiles(t *testing.T) {
	r := rigWithStagers(t)
	ref := bundle.Ref{Hash: xet.Hash{1}, TableLen: uint32(bundle.TableLen(10)), BodyLen: 1000}
	ref.Gen = catalogtest.Do(r, storage.OpenUpload{Hash: ref.Hash}).Gen
	catalogtest.Do(r, storage.RecordUpload{Ref: ref, Receipts: receipts()})
	const mine, public, private, me = 1, 2, 3, 4
	holders := map[uint32]Holder{mine: {Owner: me}, public: {Owner: 5, Public: true}, private: {Owner: 6}}
	numbers, going := map[catalog.RepoID]uint32{}, []File{}
	for n, chunks := range map[uint32]uint32{mine: 10, public: 2, private: 7} {
		repo := r.NewRepo("admin/" + string('a'+rune(n)))
		f := commit(r, repo, ref.Hash, chunks)
		numbers[repo] = n
		if n == mine {
			going = append(going, f)
		}
	}
	freed := must.Get(Freeable(t.Context(), r.View(), func(id catalog.RepoID, _ catalog.SHA256) uint32 { return numbers[id] }, holders))
	dryRun := must.Get(FreeableFiles(t.Context(), r.View(), going, func(id catalog.RepoID) bool { return numbers[id] == private }))
	got := map[string]int64{"exact": freed.Exact[mine], "repository": freed.Discreet[mine], "owner": freed.Discreet[me], "dry run": dryRun}
	if want := (map[string]int64{"exact": 300, "repository": 800, "owner": 800, "dry run": 800}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWhoeverHasAPatchedBundleHasItsCarriers(t *testing.T) {
	r := rigWithStagers(t)
	base, next := xet.Hash{1}, xet.Hash{2}
	for _, hash := range []xet.Hash{base, next} {
		ref := bundle.Ref{Gen: catalogtest.Do(r, storage.OpenUpload{Hash: hash}).Gen, Hash: hash, TableLen: uint32(bundle.TableLen(10)), BodyLen: 1000}
		catalogtest.Do(r, storage.RecordUpload{Ref: ref, Receipts: receipts()})
	}
	const run, stranger = 1, 2
	ours, theirs := r.NewRepo("admin/run"), r.NewRepo("admin/stranger")
	numbers, holders := map[catalog.RepoID]uint32{ours: run, theirs: stranger}, map[uint32]Holder{run: {Owner: 3}, stranger: {Owner: 4}}
	first, second := commit(r, ours, base, 10), commit(r, ours, next, 10)
	catalogtest.Do(r, catalogtest.Pack(r.View(), catalogtest.Do(r, storage.OpenUpload{}).Gen, ours, []xet.Hash{next, base}))

	want := func(what string, got, want int64) {
		t.Helper()
		if got != want {
			t.Errorf("%s frees %d bytes, want %d", what, got, want)
		}
	}
	dryRun := func(going ...File) int64 {
		return must.Get(FreeableFiles(t.Context(), r.View(), going, func(id catalog.RepoID) bool { return id != going[0].Repo }))
	}
	count := func() Freed {
		return must.Get(Freeable(t.Context(), r.View(), func(id catalog.RepoID, _ catalog.SHA256) uint32 { return numbers[id] }, holders))
	}
	purge := func(f File) int64 {
		return catalogtest.Do(r, purging.Purge{User: r.Admin, Repo: f.Repo, SHA256s: []catalog.SHA256{f.SHA256}}).StoredBytes
	}
	const all = 1000 + catalogtest.PatchLen
	want("the base's file", dryRun(first), 0)
	want("the patched file", dryRun(second), catalogtest.PatchLen)
	want("both files", dryRun(first, second), all)
	want("the run", count().Discreet[run], all)
	want("a purge of the patched file", purge(second), catalogtest.PatchLen)

	// Somebody who may not read the run uploads the same bytes, and is left as the only user of both carriers.
	// They are told what they would be of a plain bundle.
	copied, plain := commit(r, theirs, next, 10), int64(storage.CurrentGeneration(r.View(), next).Ref.BodyLen)
	purge(first)
	want("the stranger, for an operator,", count().Exact[stranger], all)
	want("the stranger", count().Discreet[stranger], plain)
	want("the stranger's file", dryRun(copied), plain)
	want("the stranger's purge", purge(copied), plain)
}

// commit commits a file that has a bundle's first chunks.
func commit(r *catalogtest.Rig, repo catalog.RepoID, hash xet.Hash, chunks uint32) File {
	id := [32]byte{hash[0], byte(chunks)}
	f := files.File{FileInfo: files.FileInfo{SHA256: id, Hash: id, Size: 1}, Recipe: files.Recipe{Bundles: []xet.Hash{hash}, Terms: []files.Term{{End: chunks}}}}
	catalogtest.Do(r, files.RecordFiles{Repo: repo, User: r.Admin, Files: []files.File{f}})
	r.Commit(repo, trees.Change{Path: "f", Kind: trees.Large, SHA256: f.SHA256, Size: 1})
	return File{repo, f.SHA256}
}
