package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/format/erasure"
	"granary/internal/hedge"
	"granary/test/cluster"
)

// training is a run whose checkpoint is larger than all the gateways' caches together.
type training struct {
	t  *testing.T
	c  *cluster.Cluster
	cp *checkpoint.Checkpoint
}

const smallCaches = "--cache-size=32MiB"

func newTraining(t *testing.T, flags ...string) *training {
	return startTraining(t, start(t, append(flags, smallCaches)...), newCheckpoint(t, 160*mib, 2))
}

func startTraining(t *testing.T, c *cluster.Cluster, first *checkpoint.Checkpoint) *training {
	r := &training{t, c, first}
	push(t, r.c, repo, r.cp)
	await(t, r.c, cluster.Drained)
	return r
}

// compression is the stored size of a checkpoint over its size.
const compression = 0.86

// pushNext pushes an edit of every file. It returns what the hosts sent meanwhile, over the stored size of the checkpoint.
func (r *training) pushNext() float64 {
	r.t.Helper()
	before, _, err := r.c.Stats()
	must(r.t, err)
	r.cp = r.cp.Next(checkpoint.Rows)
	push(r.t, r.c, repo, r.cp)
	after, _, err := r.c.Stats()
	must(r.t, err)
	await(r.t, r.c, cluster.Drained)
	return float64(after.BytesOut-before.BytesOut) / compression / float64(r.cp.Size())
}

// lateness rises whenever a check passes over a stager that has not answered in time.
func (r *training) lateness() float64 {
	nodes := append(r.c.Nodes("stager"), r.c.Nodes("gateway")...)
	return metric(r.t, nodes, "granary_check_spares_total") + metric(r.t, nodes, `granary_kept_read_bytes_total{result="failed"}`)
}

// settles fails unless a push needs nothing from the hosts, by the third in which no stager is passed over.
func (r *training) settles(when string) {
	r.t.Helper()
	prompt := 0
	r.until(when+", a push needs nothing from the hosts", func() bool {
		before := r.lateness()
		if r.pushNext() <= 0.02 {
			return true
		} else if r.lateness() == before {
			prompt++
		}
		if prompt == 3 {
			r.t.Fatalf("%s, pushes go on reading from the hosts", when)
		}
		return false
	})
}

func (r *training) copies() []string {
	paths, _ := filepath.Glob(filepath.Join(r.c.NodeDir("stager-*"), "kept", "*"))
	return paths
}

func (r *training) until(what string, ok func() bool) {
	r.t.Helper()
	for deadline := time.Now().Add(cluster.Patience); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Fatal("never:", what)
		}
	}
}

func TestNextPushIsCheckedFromIdleStaging(t *testing.T) {
	untilJudged(t, nextPushIsCheckedFromIdleStaging, smallCaches, "--gc-grace", "0s")
}

func nextPushIsCheckedFromIdleStaging(t *testing.T, c *cluster.Cluster) void {
	standIns := watchLate(t, c, hedge.LateStaging, hedge.LateChecker, hedge.LateStager)
	r := startTraining(t, c, newCheckpoint(t, 160*mib, 2).Unpatched()) // Making patches would add its reads to the check's.
	if st := status(t, c); st.Staging.Used != 0 {
		t.Errorf("status counts %d bytes of kept copies as staging in use", st.Staging.Used)
	}
	if kept := metric(t, c.Nodes("stager"), "granary_kept_bytes"); kept < 0.8*160*mib || kept > 160*mib {
		return missed(t, standIns() > 0, "the stagers keep %.0f bytes, which is not one copy", kept)
	}
	must(t, c.Restart())
	await(t, c, cluster.Whole)
	watchKeepers := func() func() float64 { return watchLate(t, c, hedge.LateChecker, hedge.LateKeptCopy, hedge.LateStager) }
	standIns = watchKeepers()
	if read := r.pushNext(); read > 0.5 {
		return missed(t, standIns() > 0, "after a restart, the hosts sent %.2f of the checkpoint", read)
	}

	must(t, c.Sim("drop-caches"))
	if left := r.copies(); len(left) > 0 {
		t.Errorf("drop-caches left %v", left)
	}
	standIns, spareBlocks := watchKeepers(), watchLate(t, c, hedge.LateBlock)
	read := r.pushNext()
	spare := spareBlocks() * erasure.StripeLen / erasure.Data / compression / float64(r.cp.Size())
	t.Logf("a cold check read %.2f, and asked spare hosts for %.2f", read, spare)
	// The margin up to 1.3 is for spare reads. More make the try void, if they were counted. A stager's stand-in reads at most the checkpoint again.
	if read < 0.9 || read > 1.3 {
		return missed(t, read > 1.3 && read <= 1.1+spare+standIns(), "with nothing cached, the hosts sent %.2f of the checkpoint", read)
	}
	r.settles("after a cold push")
	pull(t, c, repo, r.cp)

	_, err := c.Client(cluster.Current).Python("import huggingface_hub, sys; huggingface_hub.delete_repo(sys.argv[1])", repo)
	must(t, err)
	r.until("the copies go with their generations", func() bool {
		granary(t, c, "gc")
		return len(r.copies()) == 0
	})
	return ""
}

func TestCopiesThatABacklogDisplacesComeBack(t *testing.T) {
	// Each of three stagers holds the whole backlog, and a third of the kept copies.
	r := newTraining(t, "--stagers", "3", "--staging-size", "320MiB")
	c := r.c
	push(t, c, "admin/placed", newCheckpoint(t, 160*mib, 2))
	await(t, c, cluster.Drained)
	watchDisks(t, c, 320*mib)
	must(t, c.Partition(c.Names("stager"), c.Names("host"), false))
	for i := range 9 {
		push(t, c, fmt.Sprint("admin/backlog-", i), newCheckpoint(t, 30*mib, 1))
	}
	if metric(t, c.Nodes("stager"), "granary_kept_evicted_bytes_total") == 0 {
		t.Fatal("the backlog displaced nothing")
	}
	must(t, c.Heal())
	await(t, c, cluster.Drained)
	r.settles("after a backlog")
}

func TestCorruptKeptCopiesAreReadRoundAndWrittenAgain(t *testing.T) {
	r := newTraining(t)
	spoil := func() {
		for _, path := range r.copies() {
			data, err := os.ReadFile(path)
			if os.IsNotExist(err) {
				continue // its bundle has just become a patch
			}
			must(t, err)
			for at := 12345; at < len(data); at += 3 * mib {
				data[at] ^= 4
			}
			data[len(data)-1] ^= 4 // in the chunk table
			must(t, os.WriteFile(path, data, 0o600))
		}
	}
	spoil()
	r.pushNext()
	if metric(t, r.c.Nodes("stager"), `granary_kept_read_bytes_total{result="corrupt"}`) == 0 {
		t.Error("the check met no corrupt copy")
	}
	r.settles("after corrupt copies")
	spoil()
	pull(t, r.c, repo, r.cp)
}
