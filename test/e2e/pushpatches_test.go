package e2e

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/format/patch"
	"granary/internal/format/pushed"
	"granary/internal/format/xet"
	"granary/internal/hedge"
	"granary/test/cluster"
)

func TestAPushSendsAStepAsPatchesAgainstAnyKindOfBase(t *testing.T) {
	const size, patched = 8 * mib, 8 * mib / 50
	c := start(t)
	p, weights := newPusher(t, c), newCheckpoint(t, size, 2)
	var files contents
	step := func() contents {
		weights = weights.Next(checkpoint.Step)
		files = contentsOf(t, weights)
		return files
	}
	says := func(text string, args ...string) {
		t.Helper()
		out, err := p.command(args...).CombinedOutput()
		if err != nil || !strings.Contains(string(out), text) {
			t.Errorf("push %v printed %s and ended with %v, want %q", args, out, err, text)
		}
		p.serves(repo, files)
	}
	p.push(anyAmount, repo, step().inFolder(t))
	p.push(anyAmount, repo, contents{"results.json": []byte("{}")}.inFolder(t))
	dir := step().inFolder(t)
	p.push(patched, repo, dir, "--delete=*")
	p.serves(repo, files)

	// The trainer overwrites its folder.
	step().write(t, dir)
	says("had no base", repo, dir, "--keep-base")
	for range 2 {
		step().write(t, dir)
		p.push(patched, repo, dir, "--keep-base")
	}

	// Another machine has a version that is no longer the newest.
	p.push(patched, repo, step().inFolder(t))
	newPusher(t, c).push(2*patched, repo, step().inFolder(t), "--base", dir)
	p.serves(repo, files)

	dir = step().inFolder(t)
	p.push(anyAmount, repo, dir)
	flipByte(t, filepath.Join(dir, weights.Files[0].Name), mib)
	says("sent in full", repo, step().inFolder(t))
	unpushed := step().inFolder(t)
	says("sent in full", repo, step().inFolder(t), "--base", unpushed)
	must(t, os.RemoveAll(unpushed))
	says("base cannot be used", repo, step().inFolder(t), "--base", unpushed)
}

func TestAPushWithABaseStillReusesChunksAndNeedsNoHosts(t *testing.T) {
	c := start(t)
	p, weights := newPusher(t, c), noise(1, 40*mib)
	files := contents{"model.bin": weights}
	p.push(anyAmount, repo, files.inFolder(t))
	before := status(t, c).UniqueBytes
	for i := 0; i < 4*mib; i += 100 {
		weights[i]++
	}
	p.push(mib/2, repo, files.inFolder(t))
	if grown := await(t, c, cluster.Drained).UniqueBytes - before; grown > 5*mib {
		t.Errorf("a change to 4 MiB stored %d bytes", grown)
	}
	must(t, c.Kill(c.Names("host")...))
	must(t, c.Sim("drop-caches"))
	for i := 0; i < len(weights); i += 100 {
		weights[i]++
	}
	p.push(anyAmount, repo, files.inFolder(t))
	p.serves(repo, files)
}

func TestABaseThatIsCutShortDuringAPushCostsOnlyBytes(t *testing.T) {
	p, weights := newPusher(t, start(t)), noise(1, 12*mib)
	files := contents{"model.bin": weights}
	base := filepath.Join(files.inFolder(t), "model.bin")
	p.push(anyAmount, repo, filepath.Dir(base))
	for i := 2 * mib; i < len(weights); i += 100 {
		weights[i]++
	}
	r := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if asksForChunk(r) {
			os.Truncate(base, 0)
		}
		hub.ServeHTTP(w, r)
	}).push(anyAmount, repo, files.inFolder(t))
	if r.Bytes.Sent < mib {
		t.Errorf("the push sent only %d bytes, so it had read its base already", r.Bytes.Sent)
	}
	p.serves(repo, files)
}

func TestAPatchCannotCopyAFileThatItsSenderMayNotRead(t *testing.T) {
	c := start(t)
	owner, other, secret := newPusher(t, c), newPusher(t, c), noise(1, 5000)
	granary(t, c, "user", "add", "bob")
	must(t, owner.hub(repo).CreateRepo(t.Context(), true))
	owner.push(anyAmount, repo, contents{"model.bin": secret}.inFolder(t))
	request, hash := patch.Request{{Len: len(secret), Base: fmt.Sprintf("%x", sha256.Sum256(secret))}}, xet.ChunkHash(secret)
	unchanged := pushed.Bundle{{Request: request, Chunks: []xet.Chunk{{Hash: hash, Size: 5000}}, Coded: patch.Encode(nil, request, secret, secret)}}
	send := func(p pusher, to string) error {
		upload, err := p.hub(to).BeginUpload(t.Context(), "main")
		must(t, err)
		_, err = upload.SendPatched(t.Context(), hash, unchanged.Pieces())
		return err
	}
	must(t, owner.hub("admin/copy").CreateRepo(t.Context(), true))
	must(t, send(owner, "admin/copy"))
	other.Token = granary(t, c, "token", "create", "admin", "--scope", "admin/copy")
	refused(t, send(other, "admin/copy"), "no repository that you can read")
	other.Token = granary(t, c, "token", "create", "bob")
	must(t, other.hub("bob/copy").CreateRepo(t.Context(), true))
	refused(t, send(other, "bob/copy"), "no repository that you can read")
}

func TestAPushedStepIsStagedOnlyAsItsPatch(t *testing.T) {
	const size = 72 * mib // One file has two bundles, and the others share a third.
	c := startStoring(t)
	p := newPusher(t, c.Cluster)
	var large, small *checkpoint.Checkpoint
	versions := map[string]contents{}
	step := func(most int64) (dir string) {
		large, small = large.Next(checkpoint.Step), small.Next(checkpoint.Step)
		files := contentsOf(t, large).with(contentsOf(t, small).under("small"))
		dir = files.inFolder(t)
		versions[p.push(most, repo, dir).Commit] = files
		return dir
	}
	stagedPlain := func() float64 { return metric(t, c.Nodes("gateway"), "granary_staging_answer_seconds_count") }
	hashed := func() float64 {
		return metric(t, c.Nodes("stager"), `granary_check_read_bytes_total{source="rebuilt"}`) +
			metric(t, c.Nodes("gateway"), `granary_sha256_bytes_total{when="joined"}`)
	}
	lateCoders, lateChecks := watchLate(t, c.Cluster, hedge.LateCoder, hedge.LateStager), watchLate(t, c.Cluster, hedge.LateChecker, hedge.LateCheck)
	savesOncePrompt(t, func() miss {
		large, small = newCheckpoint(t, size-4*mib, 1), newCheckpoint(t, 4*mib, 8) // Patches grow as a run moves away from its base.
		c.sent(func() { step(anyAmount) })
		plainBefore, hashedBefore := stagedPlain(), hashed()
		for range 2 {
			c.sendsAtMost(0.04, size, "a step", func() { step(size / 50) })
		}
		if plain := stagedPlain() - plainBefore; plain > 0 {
			return missed(t, lateCoders() > 0, "the gateways staged %v bundles of two steps", plain)
		} else if n := hashed() - hashedBefore; n < 1.9*size {
			return missed(t, lateCoders()+lateChecks() > 0, "only %v bytes of two steps were hashed while they were rebuilt", n)
		}
		return ""
	})
	var dir string
	must(t, c.Kill(c.Names("stager")[:2]...))
	savesOncePrompt(t, func() miss {
		must(t, c.Sim("drop-caches"))
		before := stagedPlain()
		dir = step(size / 50)
		if plain := stagedPlain() - before; plain > 0 {
			late := metric(t, c.Nodes("gateway"), `granary_late_total{what="coder"}`)
			return missed(t, late > 0, "with two stagers dead, the gateways staged %v bundles of a step", plain)
		}
		return ""
	})

	flipByte(t, filepath.Join(dir, large.Files[0].Name), 66*mib)
	step(size / 10)
	must(t, c.Revive(c.Names("stager")[:2]...))
	await(t, c.Cluster, cluster.Drained)
	must(t, c.Wipe(append(c.Names("host")[:20], c.Names("stager")[2:4]...)...))
	must(t, c.Sim("drop-caches"))
	for commit, files := range versions {
		p.serves(repo, files, "--revision", commit)
	}
}

func TestAPushOfARunsFolderPatchesEachStepAgainstTheLast(t *testing.T) {
	const size = 4 * mib
	p, weights, run := newPusher(t, start(t)), newCheckpoint(t, size, 2), t.TempDir()
	all, most := contents{}, int64(anyAmount)
	for step := range 4 {
		weights = weights.Next(checkpoint.Step)
		files := contents{}
		for name, data := range contentsOf(t, weights) {
			name = fmt.Sprintf("checkpoint-%d/%s", step, name)
			files[name], all[name] = data, data
		}
		files.write(t, run)
		p.push(most, repo, run)
		most = size / 40
	}
	p.serves(repo, all)
}

func TestAStepFarFromItsBaseIsCommittedAsAPatchAndThenBecomesTheBase(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 2)
	p, versions := newPusher(t, c.Cluster), map[string]contents{}
	step := func(w master) {
		files := w.saved(t, 1)
		versions[p.push(anyAmount, repo, files.inFolder(t)).Commit] = files
	}
	stagedPlain := func() float64 { return metric(t, c.Nodes("gateway"), "granary_staging_answer_seconds_count") }
	for seed := range uint64(4) {
		step(w.moved(seed+2, 2e-6))
	}
	before, far := stagedPlain(), w.moved(9, 6e-4)
	step(far)
	if plain := stagedPlain() - before; plain > 0 {
		t.Errorf("the push waited for %v bundles to be staged plain", plain)
	}
	await(t, c.Cluster, func(cluster.Status) bool { return metric(t, c.Nodes("stager"), "granary_new_bases_total") == 1 })
	await(t, c.Cluster, cluster.Drained)
	c.sendsAtMost(0.1, far.saved(t, 1).size(), "a step from the new base", func() { step(far.moved(10, 2e-6)) })
	must(t, c.Sim("drop-caches"))
	for commit, files := range versions {
		p.serves(repo, files, "--revision", commit)
	}
}

func TestAStepFarFromItsBaseLeavesAnotherRepositorysPatchOfTheSameBytes(t *testing.T) {
	c, w := startStoring(t), newMaster(1, 2)
	p, bob, far := newPusher(t, c.Cluster), newPusher(t, c.Cluster), w.moved(9, 6e-4)
	granary(t, c.Cluster, "user", "add", "bob")
	bob.Token = granary(t, c.Cluster, "token", "create", "bob")
	must(t, bob.hub("bob/run").CreateRepo(t.Context(), true))
	for _, version := range []master{far.moved(10, 2e-6), far} {
		bob.push(anyAmount, "bob/run", version.saved(t, 1).inFolder(t))
	}
	for _, version := range []master{w.moved(2, 2e-6), w.moved(3, 2e-6), w.moved(4, 2e-6), w.moved(5, 2e-6), far} {
		p.push(anyAmount, repo, version.saved(t, 1).inFolder(t))
	}
	time.Sleep(2 * time.Second) // A new base is begun after a second without patches.
	if made := metric(t, c.Nodes("stager"), "granary_new_bases_total"); made > 0 {
		t.Errorf("%v bundles were made plain", made)
	}
	p.serves(repo, far.saved(t, 1))
}
