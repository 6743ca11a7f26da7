package e2e

// These tests code a patch, and then do something else to its file or its base, before the swap or after it.

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/client/stockmimic"
	"granary/internal/format/xet"
	"granary/test/cluster"
)

const racedSize = 2 * mib

func (p stagedPatch) baseRepo() string { return p.repo + "-base" }

func (p stagedPatch) owner() tenant {
	return tenant{&stockmimic.Client{Endpoint: p.cluster.Endpoint, Token: p.cluster.Token}, p.T, p.repo}
}

func (p stagedPatch) lookUp(hash xet.Hash) storage.Bundle {
	found, err := remote.Read(p.Context(), p.catalog, storage.GetBundles{Hashes: []xet.Hash{hash}})
	must(p.T, err)
	return found[0]
}

func (p stagedPatch) base() storage.Bundle { return p.lookUp(p.record.Members[0].Bases[0].Hash) }

func (p stagedPatch) isPatched() bool { return p.lookUp(p.record.Members[0].Ref.Hash).Carriers != nil }

// readsBack reads the whole file with empty caches.
func (p stagedPatch) readsBack() {
	_ = p.cluster.Sim("drop-caches") // some tests have stopped nodes
	f := p.tuned.Files[0]
	got, _, err := p.owner().Read(p.Context(), p.repo, "main", f.Name, 0, 0)
	if err != nil || fmt.Sprintf("%x", sha256.Sum256(got)) != f.SHA256() {
		p.Fatalf("%s does not read back: %v", p.repo, err)
	}
}

func (p stagedPatch) isRefused() {
	if _, err := remote.Do(p.Context(), p.catalog, p.record); catalog.CodeOf(err) != storage.BadBase {
		p.Errorf("a swap whose base has gone gives %v", err)
	}
	p.readsBack()
}

// cleanUntilGone runs cleanup until no host has a shard of the generation. The file must read back after each pass.
func (p stagedPatch) cleanUntilGone(gen uint64) {
	eventually(p.T, "the base has left the hosts", func() bool {
		time.Sleep(grace / 2)
		granary(p.T, p.cluster, "gc")
		p.readsBack()
		return p.base().Ref.Gen != gen && len(shardsOnDisk(p.cluster, gen)) == 0
	})
}

// halveBase leaves the base's repository with only the first half of its file, and returns the whole.
func (p stagedPatch) halveBase() []byte {
	whole, _, err := p.owner().Read(p.Context(), p.baseRepo(), "main", baseName, 0, 0)
	must(p.T, err)
	p.owner().push(p.baseRepo(), stockmimic.Bytes(baseName, whole[:len(whole)/2]))
	must(p.T, p.owner().Squash(p.Context(), p.baseRepo()))
	return whole
}

func TestABaseIsGivenUpOnEitherSideOfASwap(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	ways := []func(stagedPatch){
		func(p stagedPatch) { must(t, p.owner().DeleteRepo(t.Context(), p.baseRepo())) },
		func(p stagedPatch) { p.halveBase() },
		func(p stagedPatch) {
			hubCall(t, c.Client(cluster.Current), fmt.Sprintf("api.permanently_delete_lfs_files(%q, api.list_lfs_files(%[1]q))", p.baseRepo()))
		},
		func(p stagedPatch) {
			f := newCheckpoint(t, racedSize, 1).Files[0]
			p.owner().push(p.baseRepo(), stockmimic.Source{Path: baseName, Size: f.Size(), Data: f.Reader()})
			granary(t, c, "retain", p.baseRepo(), "--last", "1")
		},
	}
	// Each way meets a patch that is swapped in first, one that is swapped in while cleanup is taking its base, and one that is too late.
	var first, meanwhile, late []stagedPatch
	for range ways {
		first, meanwhile, late = append(first, stagePatch(t, c, racedSize)), append(meanwhile, stagePatch(t, c, racedSize)), append(late, stagePatch(t, c, racedSize))
	}
	all, gens := slices.Concat(first, meanwhile, late), []uint64{}
	for _, p := range first {
		p.swap()
	}
	for i, p := range all {
		gens = append(gens, p.base().Ref.Gen)
		ways[i%len(ways)](p)
	}
	eventually(t, "cleanup has retired the bases", func() bool {
		time.Sleep(grace / 2)
		granary(t, c, "gc")
		meanwhile = slices.DeleteFunc(meanwhile, func(p stagedPatch) bool {
			retired := p.base().Retired || p.base().PartlyRetired
			if retired {
				p.swap()
			}
			return retired
		})
		return len(meanwhile) == 0
	})
	for i, p := range all {
		p.cleanUntilGone(gens[i])
	}
	for _, p := range late {
		p.isRefused()
	}
	granary(t, c, "fsck", "--deep")
}

func TestAPatchOutlastsItsBaseBeingUploadedAgain(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	p := stagePatch(t, c, racedSize)
	coded := p.base().Ref.Gen
	whole := p.halveBase()
	p.cleanUntilGone(coded)
	bob := newTenant(t, c, "bob")
	bob.push(bob.repo, stockmimic.Bytes("base.safetensors", whole))
	p.swap()
	p.readsBack()
}

func TestAnUndoOnEitherSideOfASwapBringsTheFileBack(t *testing.T) {
	c := start(t)
	for _, order := range []string{"swap delete gc undo gc", "delete swap gc undo gc", "delete gc undo swap gc"} {
		p := stagePatch(t, c, racedSize)
		for step := range strings.FieldsSeq(order) {
			switch step {
			case "swap":
				p.swap()
			case "delete":
				must(t, p.owner().DeleteRepo(t.Context(), p.baseRepo()))
				must(t, p.owner().DeleteRepo(t.Context(), p.repo))
			case "undo":
				must(t, errOf(undoLast(t, c, "repo.delete")))
			default:
				granary(t, c, step)
			}
		}
		p.readsBack()
	}
}

func TestADrainOnEitherSideOfASwapMovesEveryCarrier(t *testing.T) {
	c := start(t)
	before, during := stagePatch(t, c, racedSize), stagePatch(t, c, racedSize)
	nodes := append(c.Names("host")[:8], c.Names("stager")[:2]...) // the packs are staged on the first three
	before.swap()
	granary(t, c, append([]string{"drain", "--no-wait"}, nodes...)...)
	if _, err := remote.Do(t.Context(), during.catalog, during.record); err != nil && catalog.CodeOf(err) != storage.NotDurable {
		t.Fatal(err)
	}
	granary(t, c, append([]string{"drain"}, nodes...)...)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Staged == 0 })
	must(t, c.Wipe(append(nodes, c.Names("host")[8:28]...)...))
	before.readsBack()
	during.readsBack()
}

func TestARestoreBringsBackAFileFromEitherSideOfItsSwap(t *testing.T) {
	c := start(t)
	key := "--key=" + filepath.Join(c.Dir, "cluster.key")
	placed := stagePatch(t, c, racedSize)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Staged == 0 })
	must(t, c.Partition(c.Names("stager"), c.Names("host"), false))
	patched, staged := stagePatch(t, c, racedSize), stagePatch(t, c, racedSize)
	patched.swap()
	granary(t, c, "control", "backup", key)
	placed.swap()
	staged.swap() // only the backup needs its plain copies now
	must(t, c.Heal())
	await(t, c, cluster.Drained)

	host := c.Nodes("host")[0]
	must(t, c.Wipe(c.Names("control")...))
	granary(t, c, "control", "restore", key, "--dir", c.NodeDir("control-0"), "--hosts", host.Name+"="+host.PeerURL)
	must(t, c.Revive(c.Names("control")...))
	must(t, c.Reinstate())
	await(t, c, cluster.Whole)
	granary(t, c, "gc")
	granary(t, c, "fsck", "--deep")
	for _, p := range []stagedPatch{placed, patched, staged} {
		p.readsBack()
		if p.isPatched() != (p.repo == patched.repo) {
			t.Errorf("%s is not stored as it was at the backup", p.repo)
		}
	}
}

// The client has been told of the plain bundle, and has sent only the chunk that has its new header.
func TestAManifestThatASwapOvertakesIsAccepted(t *testing.T) {
	c := start(t)
	keepStaged(t, c)
	p := stagePatch(t, c, racedSize)
	swap := sync.OnceFunc(func() {
		p.swapAndFree()
		must(t, c.Sim("drop-caches"))
	})
	client := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/shards") {
			swap()
		}
		hub.ServeHTTP(w, r)
	})
	p.tuned = p.tuned.Numbered()
	must(t, upload(client.Client, p.repo, p.tuned))
	if !p.isPatched() {
		t.Fatal("no manifest passed")
	}
	mentions(t, granary(t, c, "inspect", p.repo, p.tuned.Files[0].Name, "--json"), p.record.Ref.Hash.String())
	p.readsBack()
}

// By the time that the client asks for its bytes, the bundle is plain again, and its base has left the hosts.
func TestAStockDownloadOutlastsItsBase(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	p := stagePatch(t, c, racedSize)
	p.swap()
	takeBase := sync.OnceFunc(func() {
		must(t, p.owner().DeleteRepo(t.Context(), p.baseRepo()))
		p.cleanUntilGone(p.base().Ref.Gen)
	})
	must(t, p.download(newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if strings.Contains(r.URL.Path, "/xet/data/") {
			takeBase()
		}
		hub.ServeHTTP(w, r)
	}).Client))
	if p.isPatched() {
		t.Error("the download met no change")
	}
}

// With a grace of a second, cleanup overtakes recoding, and stores whole what is left. The tests that move clocks count the passes.
func TestCleanupThatRacesRecodingFreesTheBaseAndLosesNoStep(t *testing.T) {
	c := startStoring(t, "--gc-grace="+grace.String())
	deleted, _, checkBucket := c.deleteABucketsBase()
	versions, pack := c.pushThree()
	base := c.patchOf(versions[2]).Carriers[1]
	c.call(fmt.Sprintf(`api.permanently_delete_lfs_files(repo, [f for f in api.list_lfs_files(repo) if f.file_oid != %q], rewrite_history=False)`,
		versions[2].Files[0].SHA256()))
	gens := []uint64{deleted.Bundles[0].Generation, pack.Generation, base.Generation}
	eventually(t, "the bases have left the hosts", func() bool {
		time.Sleep(grace)
		granary(t, c.Cluster, "gc")
		return !slices.ContainsFunc(gens, func(gen uint64) bool { return len(shardsOnDisk(c.Cluster, gen)) > 0 })
	})
	checkBucket()
	pull(t, c.Cluster, repo, versions[2])
	granary(t, c.Cluster, "fsck", "--deep")
}
