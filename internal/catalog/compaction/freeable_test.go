package compaction

import (
	"maps"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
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
		f := files.File{FileInfo: files.FileInfo{SHA256: catalog.SHA256{byte(n)}, Hash: xet.Hash{byte(n)}, Size: 1},
			Recipe: files.Recipe{Bundles: []xet.Hash{ref.Hash}, Terms: []files.Term{{End: chunks}}}}
		catalogtest.Do(r, files.RecordFiles{Repo: repo, User: r.Admin, Files: []files.File{f}})
		r.Commit(repo, trees.Change{Path: "f", Kind: trees.Large, SHA256: f.SHA256, Size: 1})
		numbers[repo] = n
		if n == mine {
			going = append(going, File{repo, f.SHA256})
		}
	}
	freed := must.Get(Freeable(t.Context(), r.View(), func(id catalog.RepoID, _ catalog.SHA256) uint32 { return numbers[id] }, holders))
	dryRun := must.Get(FreeableFiles(t.Context(), r.View(), going, func(id catalog.RepoID) bool { return numbers[id] == private }))
	got := map[string]int64{"exact": freed.Exact[mine], "repository": freed.Discreet[mine], "owner": freed.Discreet[me], "dry run": dryRun}
	if want := (map[string]int64{"exact": 300, "repository": 800, "owner": 800, "dry run": 800}); !maps.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
