package compaction

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// rigWithStagers has three stagers, for upload.
func rigWithStagers(t *testing.T) *catalogtest.Rig {
	r := catalogtest.New(t)
	var stagers storage.AddNodes
	for i := range storage.Copies {
		stagers.Nodes = append(stagers.Nodes, storage.Node{Name: fmt.Sprint("stager-", i), Role: storage.Stager, URL: "http://node", BootID: 1})
	}
	catalogtest.Do(r, stagers)
	return r
}

// receipts has one for each of those stagers.
func receipts() (all []storage.Receipt) {
	for id := range catalog.NodeID(storage.Copies) {
		all = append(all, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	return all
}

func upload(r *catalogtest.Rig, number, chunks int) bundle.Ref {
	hash := xet.ChunkHash([]byte{byte(number)})
	gen := catalogtest.Do(r, storage.OpenUpload{Hash: hash}).Gen
	return catalogtest.Do(r, storage.RecordUpload{Ref: bundle.Ref{Gen: gen, Hash: hash, TableLen: uint32(bundle.TableLen(chunks))}, Receipts: receipts()}).Ref
}

func TestNarrowWindowsFindTheSameChunks(t *testing.T) {
	const bundles, chunks = 200, 24
	r, rng := rigWithStagers(t), rand.New(rand.NewPCG(1, 0))
	var hashes []xet.Hash
	for i := range bundles {
		hashes = append(hashes, upload(r, i, chunks).Hash)
	}

	// The first half of the files is retired before the second is recorded.
	repo, used := r.NewRepo("admin/model"), map[xet.Hash]*[2]bundle.ChunkSet{}
	for _, hash := range hashes {
		used[hash] = new([2]bundle.ChunkSet)
	}
	for i := range 600 {
		if i == 300 {
			catalogtest.Do(r, files.Sweep{})
		}
		hash, from := hashes[rng.IntN(bundles)], max(rng.IntN(chunks+8)-8, 0)
		to := min(from+1+rng.IntN(chunks), chunks)
		f := files.File{FileInfo: files.FileInfo{SHA256: catalog.SHA256{byte(i), byte(i >> 8)}},
			Recipe: files.Recipe{Bundles: []xet.Hash{hash}, Terms: []files.Term{{Start: uint32(from), End: uint32(to)}}}}
		catalogtest.Do(r, files.RecordFiles{Repo: repo, User: r.Admin, Files: []files.File{f}})
		used[hash][1].Add(from, to)
		if i >= 300 {
			used[hash][0].Add(from, to)
		}
	}
	want := map[xet.Hash]string{}
	for hash, sets := range used {
		if sets[0].Len() < chunks {
			want[hash] = fmt.Sprintf("%x %x", sets[0], sets[1])
		}
	}
	for _, most := range []int{8, 100, mostRuns(r.View().Meta())} {
		got := map[xet.Hash]string{}
		err := eachPartlyUsed(t.Context(), r.View(), storage.FindPatchedInUse(r.View()), most, func(ref bundle.Ref, u usage) {
			got[ref.Hash] += fmt.Sprintf("%x %x", u.wanted, u.recorded)
		})
		if err != nil || !maps.Equal(got, want) || len(want) == bundles {
			t.Errorf("with %d runs, %d bundles are partly used and not %d, or their chunks differ: %v", most, len(got), len(want), err)
		}
	}
}

func TestSupersededGenerationsAreNotSurveyed(t *testing.T) {
	r := rigWithStagers(t)
	var want, got []uint64
	for i := range 12 {
		ref := upload(r, i, 1)
		for range i % 3 { // copies that have stopped counting make an upload replace the generation
			catalogtest.Do(r, storage.NodesDoubted{IDs: []catalog.NodeID{1, 2, 3}})
			ref = upload(r, i, 1)
		}
		want = append(want, ref.Gen)
	}
	err := eachPartlyUsed(t.Context(), r.View(), storage.FindPatchedInUse(r.View()), 8, func(ref bundle.Ref, _ usage) { got = append(got, ref.Gen) })
	if err != nil || !slices.Equal(got, want) || !storage.AnySuperseded(r.View()) {
		t.Errorf("generations %v were visited, and not %v: %v", got, want, err)
	}
}
