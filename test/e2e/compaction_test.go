package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/client/stockmimic"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/node"
	"granary/internal/rpc"
	"granary/internal/shardio"
	"granary/test/cluster"
)

func squash(t *testing.T, c *cluster.Cluster, name string) {
	t.Helper()
	_, err := c.Client(cluster.Current).Python("import sys, huggingface_hub; huggingface_hub.super_squash_history(sys.argv[1])", name)
	must(t, err)
}

// compact runs the passes that retire chunks, compact their bundles, and delete the old generations.
func compact(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	if r := collect(t, c); r.CompactedBundles == 0 || r.CompactionsLeft > 0 {
		t.Fatalf("the pass did %+v", r)
	}
	for r := (leaderapi.GCReport{CompactedBundles: 1}); r.CompactedBundles > 0; { // bundles of poor yield come a pass later
		time.Sleep(grace)
		must(t, c.JSON(&r, "gc", "--json"))
	}
	must(t, c.Sim("drop-caches"))
}

func hostsHold(t *testing.T, c *cluster.Cluster) float64 {
	t.Helper()
	await(t, c, cluster.Whole)
	sum, _, err := c.Stats()
	must(t, err)
	return float64(sum.StoredBytes)
}

func TestKeepingTheLastOfFiftyVersionsFreesTheRest(t *testing.T) {
	t.Parallel()
	for _, change := range []checkpoint.Change{checkpoint.Tensors, checkpoint.Rows} {
		t.Run(string(change), func(t *testing.T) {
			c := start(t, "--gc-grace="+grace.String())
			client, cp := c.Client(cluster.Current), newCheckpoint(t, 32*mib, 2)
			var live float64 // every version takes as much
			for i := range 50 {
				cp = cp.Next(change)
				revision := "main"
				if change == checkpoint.Rows && i < 49 { // With a previous version they would be patches, and leave little to free.
					revision = fmt.Sprint("v", i)
				}
				must(t, upload(client, repo, cp, "--revision="+revision))
				if i == 0 {
					live = hostsHold(t, c)
				}
			}
			hubCall(t, client, fmt.Sprintf(`for b in api.list_repo_refs(%[1]q).branches:
    if b.name != "main": api.delete_branch(%[1]q, branch=b.name)`, repo))
			squash(t, c, repo)
			before, st := hostsHold(t, c), status(t, c)
			if used := float64(st.UniqueBytes-st.DeadBytes) * 3 / live; before < 2*live || used < 0.8 || used > 1.2 {
				t.Fatalf("the hosts hold %.2f times the live bytes, and the status says that %.2f times are in use", before/live, used)
			}
			compact(t, c)
			after, st := hostsHold(t, c), status(t, c)
			t.Logf("stored over live: %.2f, then %.2f", before/live, after/live)
			if after > 1.3*live || st.DeadBytes > st.UniqueBytes/4 {
				t.Fatalf("the hosts hold %.2f times the live bytes, and %d are dead", after/live, st.DeadBytes)
			}
			pull(t, c, repo, cp)
			cp = cp.Next(change)
			must(t, upload(client, repo, cp)) // its cache knew the dropped chunks
			pull(t, c, repo, cp)
		})
	}
}

func TestEditedRowsThatAreStoredAsPatchesSurviveASquashAndCompaction(t *testing.T) {
	c, cp := start(t, "--gc-grace="+grace.String()), newCheckpoint(t, 32*mib, 2)
	push(t, c, repo, cp)
	live := hostsHold(t, c)
	for range 11 {
		cp = cp.Next(checkpoint.Rows)
		push(t, c, repo, cp)
		await(t, c, cluster.Drained)
	}
	if patches := (storing{c, t}).leaderStatus().Patches; patches.Bundles == 0 {
		t.Fatal("nothing was stored as a patch")
	}
	squash(t, c, repo)
	compact(t, c)
	if after := hostsHold(t, c); after > 1.3*live {
		t.Errorf("the hosts hold %.2f times the live bytes", after/live)
	}
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

// generationOf reads the name of a piece's file. It passes over a backup, whose number has the top bit set.
func generationOf(name string) (uint64, bool) {
	gen, err := strconv.ParseUint(strings.Split(name, "-")[0], 16, 63)
	return gen, err == nil
}

// holders names what has any of the needles: each generation that lies on a host, once it is
// decrypted, and each file of a stager or gateway.
func holders(t *testing.T, c *cluster.Cluster, needles [][]byte) (found []string) {
	t.Helper()
	search := func(where string, data []byte) {
		if slices.ContainsFunc(needles, func(needle []byte) bool { return bytes.Contains(data, needle) }) {
			found = append(found, where)
		}
	}
	gens := map[uint64]bool{}
	for _, n := range c.Nodes("") {
		_ = filepath.WalkDir(c.NodeDir(n.Name), func(path string, d fs.DirEntry, err error) error { // files come and go
			if err != nil || d.IsDir() {
				return nil
			}
			if gen, ok := generationOf(d.Name()); n.Role == "host" && ok {
				gens[gen] = true
			} else if n.Role != "control" {
				data, _ := os.ReadFile(path)
				search(n.Role, data)
			}
			return nil
		})
	}
	secret, controls, err := node.Access{Key: filepath.Join(c.Dir, "cluster.key")}.Open()
	must(t, err)
	catalog := remote.New(rpc.NewClient(secret, "test"), controls)
	defer catalog.Close()
	must(t, catalog.Refresh(t.Context()))
	for gen := range gens {
		listed, err := remote.Read(t.Context(), catalog, storage.GetGenerations{Gens: []uint64{gen}})
		must(t, err)
		g := listed[0]
		if g.Ref.Gen == 0 {
			found = append(found, "stray")
			continue
		}
		stored := make([]byte, g.Ref.Len())
		_, err = shardio.New(catalog).Read(t.Context(), g, 0, stored, nil)
		must(t, err)
		must(t, bundle.CheckStored(g.Ref, stored))
		search("host", stored)
	}
	return slices.Compact(slices.Sorted(slices.Values(found)))
}

func TestAPurgedFileLeavesEveryDiskHoweverLittleThatFrees(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	kept, secret := contents{"kept.bin": noise(1, 8*mib)}, noise(2, 300<<10)
	both := kept.with(contents{"secret.bin": secret})
	client, dir := c.Client(cluster.Current), t.TempDir()
	both.write(t, dir)
	_, err := client.HF("upload", repo, dir, ".")
	must(t, err)
	firstChunk := xet.ChunkHash(secret[:xet.Cut(secret)])
	needles := [][]byte{firstChunk[:], secret[:8]} // as a chunk table has them
	for off := 0; off < len(secret)-32; off += 4096 {
		needles = append(needles, secret[off:off+32])
	}
	eventuallyHeldBy := func(want ...string) {
		t.Helper()
		for deadline := time.Now().Add(cluster.Patience); !slices.Equal(holders(t, c, needles), want); time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatalf("the file's bytes are with %q, and not %q", holders(t, c, needles), want)
			}
		}
	}
	if st := await(t, c, cluster.Whole); st.Bundles.Placed != 1 {
		t.Fatalf("the files lie in %d bundles, so none is shared", st.Bundles.Placed)
	}
	newPuller(t, c, cluster.Current).pull(both, anyAmount, repo)
	eventuallyHeldBy("gateway", "host", "stager")
	takeBackup(t, c)

	_, err = client.Python(`import sys, huggingface_hub
api = huggingface_hub.HfApi()
api.permanently_delete_lfs_files(sys.argv[1], [f for f in api.list_lfs_files(sys.argv[1]) if f.filename == "secret.bin"])`, repo)
	must(t, err)
	if r := collect(t, c); r.CompactedBundles == 0 { // so poor a yield waits a second grace
		time.Sleep(grace)
		granary(t, c, "gc")
	}
	time.Sleep(grace)
	granary(t, c, "gc")
	eventuallyHeldBy()
	newPuller(t, c, cluster.Current).pull(kept, anyAmount, repo)

	_, err = client.HF("upload", repo, dir, ".") // its cache knew the dropped chunks
	must(t, err)
	must(t, c.Sim("drop-caches"))
	newPuller(t, c, cluster.Current).pull(both, anyAmount, repo)
}

// halfDead commits the even chunks of a bundle as weights.bin, with that many terms.
func halfDead(t *testing.T, c *cluster.Cluster, terms int) (admin tenant, chunks stockmimic.Bundle, want contents) {
	var listed []int
	for i := range 8 {
		chunks = append(chunks, noise(byte(i), 1<<20/max(terms/4, 16)))
	}
	for i := range terms {
		listed = append(listed, i%4*2)
	}
	admin = tenant{&stockmimic.Client{Endpoint: c.Endpoint, Token: c.Token}, t, repo}
	must(t, admin.CreateRepo(t.Context(), repo, false))
	want = contents{"weights.bin": admin.pushChunks(chunks, xet.Uncompressed, listed...)}
	await(t, c, cluster.Whole)
	return admin, chunks, want
}

func TestAManifestThatNamesADroppedChunkIsToldToResend(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	admin, chunks, want := halfDead(t, c, files.MaxInlineTerms+1) // so that its term list lies in a bundle
	compact(t, c)
	newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)

	file, data := chunks.File(0, 1)
	refused(t, admin.CommitFile(t.Context(), repo, "more.bin", file), "run the same command again")
	blank, _ := chunks.File(0, 1)
	blank.Terms[1].Verification = xet.VerificationHash(0, 1, func(int) xet.Hash { return xet.Hash{} }) // as the table now has it
	refused(t, admin.CommitFile(t.Context(), repo, "more.bin", blank), "run the same command again")

	must(t, admin.SendBundle(t.Context(), repo, chunks, xet.LZ4))
	must(t, admin.CommitFile(t.Context(), repo, "more.bin", file))
	must(t, c.Sim("drop-caches"))
	newPuller(t, c, cluster.Current).pull(want.with(contents{"more.bin": data}), anyAmount, repo)
}

func TestDownloadsOutlastTheGenerationThatTheyBeganWith(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	_, _, want := halfDead(t, c, 4)
	wake := make(chan struct{})
	wakeAll := sync.OnceFunc(func() { close(wake) })
	defer wakeAll()
	var finish []func() string
	begin := func(download func(asleep chan<- struct{}) (dir string, _ error)) {
		asleep, done, dir := make(chan struct{}, 1), make(chan error, 1), ""
		go func() {
			var err error
			dir, err = download(asleep)
			done <- err
		}()
		select {
		case <-asleep:
		case err := <-done:
			t.Fatalf("a download asked for no bytes: %v", err)
		}
		finish = append(finish, func() string { must(t, <-done); return dir })
	}
	for _, version := range []string{cluster.V036, cluster.V132, cluster.Current} {
		begin(func(asleep chan<- struct{}) (string, error) {
			client := c.Client(version)
			client.Endpoint = sleepyProxy(t, c.Endpoint, asleep, wake)
			dir := filepath.Join(client.Home, "download")
			_, err := client.HF("download", repo, "--local-dir", dir)
			return dir, err
		})
	}
	begin(func(asleep chan<- struct{}) (string, error) {
		sleep := sync.OnceFunc(func() { asleep <- struct{}{}; <-wake })
		r, err := newPuller(t, c, cluster.Current).through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if isPart(r) {
				sleep()
			}
			hub.ServeHTTP(w, r)
		}).try(repo)
		return r.Path, err
	})
	compact(t, c)
	tight(t, c)
	wakeAll()
	for _, wait := range finish {
		want.areIn(t, wait())
	}
}

func TestACompactedBundleIsRepairedToppedUpAndAudited(t *testing.T) {
	c := start(t, "--gc-grace="+grace.String())
	admin, chunks, want := halfDead(t, c, 4)
	compact(t, c)
	hostsOf := func() []string {
		f, err := c.Inspect(repo, "weights.bin")
		must(t, err)
		return f.Bundles[0].Hosts
	}
	commit := func(path string, listed ...int) {
		file, data := chunks.File(listed...)
		must(t, admin.CommitFile(t.Context(), repo, path, file))
		want[path] = data
	}
	lose := func(hosts []string) {
		for _, host := range hosts {
			granary(t, c, "remove", "--force", host)
		}
	}
	lose(hostsOf()[:5])
	commit("topped-up.bin", 2, 0)
	await(t, c, cluster.Whole)
	granary(t, c, "fsck", "--deep")
	lose(hostsOf()[:6]) // which leaves too few for 30 shards
	commit("staged-again.bin", 6, 4)
	if restaged(t, c) == 0 {
		t.Fatal("nothing was staged again")
	}
	must(t, c.Sim("drop-caches"))
	newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)
}

func TestRestoreFromBeforeACompaction(t *testing.T) {
	const grace = 20 * time.Second // for which the backup is kept
	c := start(t, "--gc-grace="+grace.String())
	admin, chunks, want := halfDead(t, c, 4)
	granary(t, c, "gc")
	time.Sleep(grace)
	takeBackup(t, c)
	var r leaderapi.GCReport
	must(t, c.JSON(&r, "gc", "--json"))
	if r.CompactedBundles != 1 || r.BytesForBackups == 0 {
		t.Fatalf("the pass did %+v", r)
	}
	must(t, c.Partition(c.Names("stager"), c.Names("host"), false)) // or the pass that follows a restore would compact it again
	restoreCatalog(t, c, c.Nodes("host")[0])
	await(t, c, cluster.Whole)

	file, data := chunks.File(1, 3) // which only the old generation has
	must(t, admin.CommitFile(t.Context(), repo, "more.bin", file))
	must(t, c.Heal())
	granary(t, c, "gc")
	granary(t, c, "fsck", "--deep")
	must(t, c.Sim("drop-caches"))
	newPuller(t, c, cluster.Current).pull(want.with(contents{"more.bin": data}), anyAmount, repo)
}

// newestShards counts the shards of the newest generation that any host has.
func newestShards(t *testing.T, c *cluster.Cluster) (gen uint64, shards int) {
	counts := map[uint64]int{}
	for _, path := range filesIn(t, c, "pieces-v1/????????????/*", c.Names("host")...) {
		if g, ok := generationOf(filepath.Base(path)); ok {
			counts[g]++
			gen = max(gen, g)
		}
	}
	return gen, counts[gen]
}

func TestACompactionSurvivesACrashAtEachStep(t *testing.T) {
	t.Parallel()
	const latency = 300 * time.Millisecond // so that each step lasts
	for _, role := range []string{"stager", "control"} {
		t.Run(role, func(t *testing.T) {
			c := start(t, "--gc-grace="+grace.String(), "--host-latency="+latency.String())
			admin, want := tenant{&stockmimic.Client{Endpoint: c.Endpoint, Token: c.Token}, t, repo}, contents{}
			must(t, admin.CreateRepo(t.Context(), repo, false))
			for i, step := range []string{"reading", "writing", "reading back", "swapped"} {
				chunks := stockmimic.Bundle{noise(byte(3*i), 64<<10), noise(byte(3*i+1), 64<<10), noise(byte(3*i+2), 64<<10)}
				file, data := chunks.File(0, 2)
				must(t, admin.SendBundle(t.Context(), repo, chunks, xet.Uncompressed))
				must(t, admin.CommitFile(t.Context(), repo, step, file))
				want[step] = data
				before := await(t, c, cluster.Whole).UniqueBytes
				old, _ := newestShards(t, c)
				granary(t, c, "gc")
				must(t, c.Sim("drop-caches"))
				time.Sleep(grace)

				var pass sync.WaitGroup
				pass.Go(func() { _, _ = c.Granary("gc") }) // the crash may make it fail
				began := time.Now()
				for reached := false; !reached; time.Sleep(5 * time.Millisecond) {
					switch gen, shards := newestShards(t, c); step {
					case "reading":
						reached = time.Since(began) > latency
					case "writing":
						reached = gen > old
					case "reading back":
						reached = gen > old && shards >= storage.Shards
					default:
						reached = status(t, c).UniqueBytes < before
					}
					if time.Since(began) > cluster.Patience {
						t.Fatalf("no compaction got as far as %s", step)
					}
				}
				must(t, c.Kill(c.Names(role)...))
				must(t, c.Revive(c.Names(role)...))
				pass.Wait()
				await(t, c, cluster.Whole)
				newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)
				collect(t, c)
				if status(t, c).UniqueBytes > before-64<<10 {
					t.Fatalf("the compaction that was killed at %q is never finished", step)
				}
			}
			time.Sleep(grace)
			tight(t, c)
			granary(t, c, "fsck", "--deep")
			must(t, c.Sim("drop-caches"))
			newPuller(t, c, cluster.Current).pull(want, anyAmount, repo)
		})
	}
}
