package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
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
	r := &training{t, start(t, append(flags, smallCaches)...), newCheckpoint(t, 160*mib, 2)}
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

// pushNextCold drops every cache, and fails unless the hosts then send the checkpoint between 0.9 and most times for a push.
// That leaves out the blocks that were asked of spare hosts, and one part of the check for each that went to a spare node.
// It returns the most that those parts can be of the checkpoint.
func (r *training) pushNextCold(most float64) (redone float64) {
	r.t.Helper()
	must(r.t, r.c.Sim("drop-caches"))
	if left := r.copies(); len(left) > 0 {
		r.t.Errorf("drop-caches left %v", left)
	}
	size, spareBlocks, before := float64(r.cp.Size()), watchLate(r.t, r.c, hedge.LateBlock), r.spareParts()
	sent := r.pushNext()
	spare := spareBlocks() * erasure.StripeLen / erasure.Data / compression / size
	redone = (r.spareParts() - before) * xet.MaxBundleDecoded / size
	r.t.Logf("the hosts sent %.2f of the checkpoint, of which up to %.2f were spare blocks, and %.2f for spare nodes", sent, spare, redone)
	if sent < 0.9 || sent-spare-redone > most {
		r.t.Errorf("with nothing cached, the hosts should send between 0.9 and %v", most)
	}
	return redone
}

func (r *training) spareParts() float64 {
	return metric(r.t, r.c.Nodes("gateway"), "granary_check_spares_total")
}

// settles fails unless a push needs nothing from the hosts, by the third in which no stager is passed over.
func (r *training) settles(when string) {
	r.t.Helper()
	passedOver := func() float64 {
		return r.spareParts() + metric(r.t, append(r.c.Nodes("stager"), r.c.Nodes("gateway")...), `granary_kept_read_bytes_total{result="failed"}`)
	}
	prompt := 0
	savesOncePrompt(r.t, func() miss {
		for before := passedOver(); prompt < 3; prompt++ {
			if r.pushNext() <= 0.02 {
				return ""
			} else if passedOver() > before {
				break
			}
		}
		return missed(r.t, prompt < 3, "%s, pushes go on reading from the hosts", when)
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
	c := start(t, smallCaches, "--gc-grace", "0s")
	r := &training{t: t, c: c}
	savesOncePrompt(t, func() miss {
		must(t, c.Sim("drop-caches"))
		r.cp = newCheckpoint(t, 160*mib, 2)
		push(t, c, repo, r.cp)
		if st := await(t, c, cluster.Drained); st.Staging.Used != 0 {
			t.Errorf("status counts %d bytes of kept copies as staging in use", st.Staging.Used)
		}
		if kept := metric(t, c.Nodes("stager"), "granary_kept_bytes"); kept < 2*0.8*160*mib || kept > 2*160*mib {
			standIns := countLate(t, c, hedge.LateStaging, hedge.LateChecker, hedge.LateStager)
			return missed(t, standIns > 0, "the stagers keep %.0f bytes, which is not two copies", kept)
		}
		must(t, c.Restart())
		await(t, c, cluster.Whole)
		standIns := watchLate(t, c, hedge.LateChecker, hedge.LateKeptCopy, hedge.LateStager)
		if read := r.pushNext(); read > 0.5 {
			return missed(t, standIns() > 0, "after a restart, the hosts sent %.2f of the checkpoint", read)
		}
		return ""
	})
	r.pushNextCold(1.3) // The edited rows are patches by now, and rebuilding those reads parts of their bases again.
	r.settles("after a cold push")
	pull(t, c, repo, r.cp)

	_, err := c.Client(cluster.Current).Python("import huggingface_hub, sys; huggingface_hub.delete_repo(sys.argv[1])", repo)
	must(t, err)
	r.until("the copies go with their generations", func() bool {
		granary(t, c, "gc")
		return len(r.copies()) == 0
	})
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
