package patching

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

type bucketRig struct {
	*catalogtest.Rig
	id       catalog.RepoID
	receipts []storage.Receipt
}

func newBucketRig(t *testing.T) bucketRig {
	r := bucketRig{Rig: catalogtest.New(t)}
	r.id = catalogtest.Do(r.Rig, lifecycle.CreateBucket{User: r.Admin, Name: "admin/runs", Private: true}).ID
	for i := range storage.Shards + storage.Copies {
		node, index := storage.Node{Name: fmt.Sprint("node-", i), Role: storage.Host, URL: "http://127.0.0.1:1", BootID: 1}, uint8(i)
		if i >= storage.Shards {
			node.Role, index = storage.Stager, storage.CopyIndex
		}
		id := catalogtest.Do(r.Rig, storage.AddNodes{Nodes: []storage.Node{node}})[0].ID
		r.receipts = append(r.receipts, storage.Receipt{Node: id, BootID: 1, Index: index})
	}
	return r
}

// upload records a file of one placed bundle.
func (r bucketRig) upload(name string) catalog.SHA256 {
	const size = 1 << 20
	hash := sha256.Sum256([]byte(name))
	ref := bundle.Ref{Gen: catalogtest.Do(r.Rig, storage.OpenUpload{Hash: hash}).Gen, Hash: hash, BodyLen: size, TableLen: uint32(bundle.TableLen(16))}
	catalogtest.Do(r.Rig, storage.RecordUpload{Ref: ref, User: r.Admin, Receipts: r.receipts})
	catalogtest.Do(r.Rig, files.RecordFiles{Repo: r.id, User: r.Admin, Files: []files.File{{
		FileInfo: files.FileInfo{SHA256: hash, Hash: hash, Size: size, NewBytes: size},
		Recipe:   files.Recipe{Bundles: []xet.Hash{hash}, Terms: []files.Term{{End: 16, Size: size}}},
	}}})
	return hash
}

// add sends one batch with a path for each of n steps, which take the files in turn.
func (r bucketRig) add(folder string, n int, sums ...catalog.SHA256) {
	batch := buckets.Batch{User: r.Admin, Repo: r.id}
	for i := range n {
		batch.Changes = append(batch.Changes, buckets.Change{Path: fmt.Sprintf("%s/step-%d/model.pt", folder, i), SHA256: sums[i%len(sums)]})
	}
	catalogtest.Do(r.Rig, batch)
}

func TestStepsAreDescribedOneAtATimeAndEachFileOnce(t *testing.T) {
	r := newBucketRig(t)
	r.add("old", 10, r.upload("old"))
	r.add("new", 300, r.upload("a"), r.upload("b"), r.upload("c"))
	after := versionsOf(r.View(), r.id)
	first, _ := after(r.View(), 0)
	second, _ := after(r.View(), first.seq)
	var described, recoded int
	must.Do(second.eachStep(func(f func(*catalog.View)) error { described++; f(r.View()); return nil }, func(old leaderapi.OldCommit) error {
		if want := 10 + min(recoded, 1); described != recoded+1 || len(old.StepBefore) != want {
			t.Errorf("step %d came after %d were described, and has %d files before it", recoded, described, len(old.StepBefore))
		}
		recoded++
		return nil
	}))
	if recoded != 3 {
		t.Errorf("three files were recoded %d times", recoded)
	}
}

func TestALargeBucketIsHeldOnlyInPartAndEveryBatchComesWhole(t *testing.T) {
	r := newBucketRig(t)
	sum, sizes := r.upload("a"), []int{3, buckets.MaxChanges, 6000, 6000, 1, 7000, 2}
	for i, n := range sizes {
		r.add(string(rune('a'+i*3%len(sizes))), n, sum)
	}
	b := &bucketHistory{repo: r.id}
	for range 2 { // Cleanup can send recoding back to the start.
		var got []int
		for ver, exists := b.after(r.View(), 0); exists; ver, exists = b.after(r.View(), ver.seq) {
			got = append(got, len(ver.added))
			if len(b.weights) > mostEarlier+mostLater || len(got) > 2 && len(ver.earlier) != mostEarlier {
				t.Fatalf("at batch %d, %d files are held, and %d are compared with", len(got), len(b.weights), len(ver.earlier))
			}
		}
		if !slices.Equal(got, sizes) {
			t.Errorf("the batches have %v files, not %v", got, sizes)
		}
	}
}
