package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// training is a run whose checkpoint is larger than all the gateways' caches together.
type training struct {
	t  *testing.T
	c  *cluster.Cluster
	cp *checkpoint.Checkpoint
}

func newTraining(t *testing.T, flags ...string) *training {
	return startTraining(t, newCheckpoint(t, 160*mib, 2), flags...)
}

func startTraining(t *testing.T, first *checkpoint.Checkpoint, flags ...string) *training {
	r := &training{t, start(t, append([]string{"--cache-size", "32MiB"}, flags...)...), first}
	push(t, r.c, repo, r.cp)
	await(t, r.c, cluster.Drained)
	return r
}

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
	const compression = 0.86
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
	r := startTraining(t, newCheckpoint(t, 160*mib, 2).Unpatched(), "--gc-grace", "0s") // Making patches would add its reads to the check's.
	c := r.c
	whenPrompt(t, func() error {
		kept := metric(t, c.Nodes("stager"), "granary_kept_bytes")
		if kept >= 0.8*160*mib && kept <= 160*mib {
			return nil
		}
		must(t, c.Sim("drop-caches"))
		r.cp = newCheckpoint(t, 160*mib, 2).Unpatched()
		push(t, c, repo, r.cp)
		await(t, c, cluster.Drained)
		return fmt.Errorf("the stagers keep %.0f bytes, which is not one copy", kept)
	})
	await(t, c, cluster.Drained) // Kept copies do not count as staging in use.
	whenPrompt(t, func() error {
		must(t, c.Restart())
		await(t, c, cluster.Whole)
		if read := r.pushNext(); read > 0.5 {
			return fmt.Errorf("after a restart, the hosts sent %.2f of the checkpoint", read)
		}
		return nil
	})
	whenPrompt(t, func() error {
		must(t, c.Sim("drop-caches"))
		if left := r.copies(); len(left) > 0 {
			return fmt.Errorf("drop-caches left %v", left)
		}
		// The margin above 1 is for hedged reads, which a loaded machine has many of.
		if read := r.pushNext(); read < 0.9 || read > 1.3 {
			return fmt.Errorf("with nothing cached, the hosts sent %.2f of the checkpoint", read)
		}
		return nil
	})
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
