package e2e

import (
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

const (
	bucket    = "buckets/admin/runs"
	bucketURL = "hf://" + bucket
)

func runHF(t *testing.T, client *cluster.Client, args ...string) string {
	t.Helper()
	out, err := client.HF(args...)
	must(t, err)
	return out
}

// syncUp sends a checkpoint with an empty client cache. `hf sync` goes by sizes and times, so the files get the time of their step.
func syncUp(t *testing.T, c *cluster.Cluster, cp *checkpoint.Checkpoint, step int, to string, flags ...string) {
	t.Helper()
	dir, saved := t.TempDir(), time.Unix(1_700_000_000+60*int64(step), 0)
	must(t, cp.Write(dir, nil))
	entries, err := os.ReadDir(dir)
	must(t, err)
	for _, e := range entries {
		must(t, os.Chtimes(filepath.Join(dir, e.Name()), saved, saved))
	}
	runHF(t, c.Client(cluster.Current), append([]string{"sync", dir, to}, flags...)...)
}

// syncDown fetches a checkpoint through the last gateway, and checks every file.
func syncDown(t *testing.T, c *cluster.Cluster, from string, want *checkpoint.Checkpoint) {
	t.Helper()
	client, gateways, dir := c.Client(cluster.Current), c.Gateways(), t.TempDir()
	client.Endpoint = gateways[len(gateways)-1]
	runHF(t, client, "sync", from, dir)
	must(t, want.Check(dir))
}

//go:embed testdata/buckets.py
var bucketsScript string

func TestTheLibraryAndItsFileSystemUseABucket(t *testing.T) {
	c := start(t, "--hosts=30")
	_, err := c.Client(cluster.Current).Python(bucketsScript, t.TempDir())
	must(t, err)
}

func TestEveryBucketCommandOfTheClient(t *testing.T) {
	c, up, down := start(t, "--hosts=30"), t.TempDir(), t.TempDir()
	client := c.Client(cluster.Current)
	hf := func(args ...string) string { t.Helper(); return runHF(t, client, args...) }
	write := func(name, text string, mode os.FileMode) {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(up, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(up, name), []byte(text), mode))
	}
	write("train.sh", "echo", 0o700)
	write("logs/old.txt", "old", 0o600)
	write(".git/HEAD", "ref", 0o600)
	write("done", "", 0o600)
	hf("buckets", "create", "runs")
	hf("sync", up, bucketURL)
	hf("buckets", "sync", bucketURL, down)
	if info, err := os.Stat(filepath.Join(down, "train.sh")); err != nil || info.Mode()&0o100 == 0 {
		t.Fatalf("the script came back as %v, %v", info, err)
	}
	mentions(t, hf("sync", down, bucketURL, "--dry-run"), `"uploads": 0`)

	must(t, os.Remove(filepath.Join(up, "logs/old.txt")))
	write("logs/new.txt", "new", 0o600)
	hf("sync", up, bucketURL, "--delete")
	hf("cp", bucketURL+"/logs/new.txt", bucketURL+"/kept.txt")
	hf("buckets", "cp", filepath.Join(up, "train.sh"), bucketURL+"/logs2/")
	hf("buckets", "rm", bucketURL+"/logs", "--recursive", "--yes")
	if got := strings.Fields(hf("buckets", "ls", bucketURL, "--recursive", "--quiet")); strings.Join(got, " ") != ".git/HEAD done kept.txt logs2/train.sh train.sh" {
		t.Fatalf("the bucket has %q", got)
	}

	hf("buckets", "settings", "admin/runs", "--public")
	hf("buckets", "move", "admin/runs", "admin/moved")
	mentions(t, hf("buckets", "info", "admin/moved", "--format=json"), `"private": false`)
	mentions(t, hf("buckets", "list"), "admin/moved")
	if got := hf("cp", "hf://buckets/admin/moved/kept.txt", "-"); got != "new" {
		t.Fatalf("the copy has %q", got)
	}
	hf("buckets", "delete", "admin/moved", "--yes")
	trail := granary(t, c, "audit", "--user=admin")
	for _, action := range []string{"repo.create", "bucket.batch", "repo.visibility", "repo.move", "repo.delete", "buckets/admin/moved"} {
		mentions(t, trail, action)
	}
}

func TestABucketIsKeptUndeletedCheckedAndFreedLikeARepository(t *testing.T) {
	c := start(t)
	cp := newCheckpoint(t, 4*mib, 2)
	granary(t, c, "retain", "admin", "--last=1")
	runHF(t, c.Client(cluster.Current), "buckets", "create", "runs")
	syncUp(t, c, cp, 0, bucketURL+"/step-0")
	await(t, c, cluster.Whole)
	path := "step-0/" + cp.Files[0].Name
	mentions(t, granary(t, c, "inspect", bucket, path), cp.Files[0].SHA256())
	mentions(t, granary(t, c, "space"), bucket)
	for _, command := range [][]string{{"retain", bucket, "--last=1"}, {"protect", "add", bucket, "--tag=v1"}, {"warm", bucket}, {"forget-tags", bucket, "--all"}} {
		_, err := c.Granary(command...)
		refused(t, err, "is a bucket")
	}

	runHF(t, c.Client(cluster.Current), "buckets", "delete", "admin/runs", "--yes")
	granary(t, c, "gc")
	granary(t, c, "undelete", bucket)
	granary(t, c, "gc")
	must(t, c.Wipe(append(c.Names("host")[:20], c.Names("stager")[:2]...)...))
	must(t, c.Sim("drop-caches"))
	syncDown(t, c, bucketURL+"/step-0", cp)

	must(t, c.Kill(c.Names("host")[20:]...))
	_, err := c.Granary("fsck")
	refused(t, err, path)
}

func TestFsckNamesAFileThatIsOnlyHeld(t *testing.T) {
	c, cp := start(t, "--hosts=30"), newCheckpoint(t, 4*mib, 1)
	runHF(t, c.Client(cluster.Current), "buckets", "create", "runs")
	syncUp(t, c, cp, 0, bucketURL)
	await(t, c, cluster.Whole)
	runHF(t, c.Client(cluster.Current), "buckets", "rm", "--recursive", "--yes", bucketURL)
	must(t, c.Kill(c.Names("host")[5:]...))
	_, err := c.Granary("fsck")
	refused(t, err, cp.Files[0].Name+" (replaced or deleted)")
}

// Here the script's reader never uploaded the files, so only the bucket's holds let it have them.
//
//go:embed testdata/bucket_holds.py
var bucketHoldsScript string

func TestADownloadGetsWhatItListedUntilTheBucketIsPublished(t *testing.T) {
	c := start(t, "--hosts=30")
	binary, err := cluster.Binary()
	must(t, err)
	granary(t, c, "org", "add", "lab")
	_, err = c.Client(cluster.Current).Python(bucketHoldsScript, t.TempDir(), binary, member(t, c, "rita", "read").Token)
	must(t, err)
}

func TestCleanupFreesWhatABucketHasReplaced(t *testing.T) {
	c := start(t, "--hosts=30", "--gc-grace="+grace.String())
	runHF(t, c.Client(cluster.Current), "buckets", "create", "runs")
	syncUp(t, c, newCheckpoint(t, 4*mib, 2), 0, bucketURL)
	first := await(t, c, cluster.Whole).UniqueBytes
	next := newCheckpoint(t, 4*mib, 1)
	syncUp(t, c, next, 1, bucketURL, "--delete")
	both := await(t, c, cluster.Whole).UniqueBytes
	collect(t, c) // which ends the hold
	collect(t, c)
	if st := status(t, c); st.UniqueBytes > both-first*9/10 || st.LogicalBytes > next.Size()*11/10 {
		t.Fatalf("of %d bytes, %d were replaced, and the hub still has %+v", both, first, st)
	}
	syncDown(t, c, bucketURL, next)
}

func TestCheckpointsInABucketAreStoredAsPatches(t *testing.T) {
	c, cp := startStoring(t), newCheckpoint(t, 24*mib, 2)
	client := c.Client(cluster.Current)
	runHF(t, client, "buckets", "create", bucketURL)
	c.sent(func() { syncUp(t, c.Cluster, cp, 0, bucketURL+"/latest") })
	step := 0
	train := func(what, to string) {
		t.Helper()
		cp, step = cp.Next(checkpoint.Trained), step+1
		c.sendsAtMost(0.1, cp.Size(), what, func() { syncUp(t, c.Cluster, cp, step, to) })
		syncDown(t, c.Cluster, to, cp)
	}
	train("a step that overwrites the last", bucketURL+"/latest")
	train("a step in a new folder", bucketURL+"/step-2")
	runHF(t, client, "buckets", "rm", "--recursive", "--yes", bucketURL)
	train("a step whose predecessor was deleted first", bucketURL+"/step-3")
	runHF(t, client, "buckets", "create", bucketURL+"-fork")
	train("a step in a new bucket", bucketURL+"-fork")
}

// deleteABucketsBase syncs four steps to a bucket, and deletes the first. It returns that one's file and size, and a check of the others.
func (c storing) deleteABucketsBase() (base cluster.File, size int64, checkOthers func()) {
	t, w, client := c.t, newMaster(1, 4), c.Client(cluster.Current)
	runHF(t, client, "buckets", "create", bucketURL)
	var steps []contents
	for n := range 4 {
		dir := t.TempDir()
		steps = append(steps, w.moved(uint64(n+2), 2e-6).saved(t, 1))
		steps[n].write(t, dir)
		c.sent(func() { runHF(t, client, "sync", dir, fmt.Sprint(bucketURL, "/step-", n)) })
	}
	base, err := c.Inspect(bucket, "step-0/"+onlyShard)
	must(t, err)
	runHF(t, client, "buckets", "rm", "--recursive", "--yes", bucketURL+"/step-0")
	return base, steps[0].size(), func() {
		must(t, c.Sim("drop-caches"))
		dir := t.TempDir()
		runHF(t, c.Client(cluster.Current), "sync", bucketURL, dir)
		for n := 1; n < len(steps); n++ {
			steps[n].areIn(t, filepath.Join(dir, fmt.Sprint("step-", n)))
		}
	}
}

func TestABucketsPatchesGetANewBaseWhenTheirsIsDeleted(t *testing.T) {
	c := startStoring(t)
	base, size, checkOthers := c.deleteABucketsBase()
	leansOnBase := func(n int) bool {
		f, err := c.Inspect(bucket, fmt.Sprint("step-", n, "/", onlyShard))
		must(t, err)
		return slices.Contains(f.Bundles[0].Patch.Carriers, struct{ Generation uint64 }{base.Bundles[0].Generation})
	}
	leaveTheHostsDayByDay(t, c.Cluster, func(days int) {
		if days == 12 { // Recoding has the second week, which would otherwise pass in seconds. What is left after that is made plain.
			eventually(t, "no step leans on the old base", func() bool { return !slices.ContainsFunc([]int{1, 2, 3}, leansOnBase) })
		}
	}, base.Bundles[0].Generation)
	if stored := await(t, c.Cluster, cluster.Drained).UniqueBytes; stored > size*3/2 {
		t.Fatalf("three steps of %d bytes take %d", size, stored)
	}
	checkOthers()
}
