package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/hedge"
	"granary/test/cluster"
)

// holding is a run of one bundle, whose base's holders a test takes away.
type holding struct {
	*training
	trainer pusher
}

const heldSize = 24 * mib

// wholeBase is just under what a base is stored as, which is 0.67 of its size in byte planes.
const wholeBase = 0.63 * heldSize

// where returns the running stagers for which a metric is over some value.
func (r holding) where(name string, over float64) (names []string) {
	for _, n := range r.c.Nodes("stager") {
		if r.c.Alive(n.Name) && metric(r.t, []cluster.Node{n}, name) > over {
			names = append(names, n.Name)
		}
	}
	return names
}

func (r holding) awaitHolders(n int) (names []string) {
	r.t.Helper()
	r.until("the holders are filled", func() bool {
		names = r.where("granary_kept_bytes", wholeBase)
		return len(names) >= n
	})
	return names
}

// step pushes one, and fails if the gateways stage it plain, or the hosts send a base.
func (r holding) step(when string) {
	r.t.Helper()
	const stagedPlain = "granary_staging_answer_seconds_count"
	before, _, err := r.c.Stats()
	must(r.t, err)
	plain := metric(r.t, r.c.Nodes("gateway"), stagedPlain)
	r.cp = r.cp.Next(checkpoint.Step)
	r.trainer.push(heldSize/20, repo, contentsOf(r.t, r.cp).inFolder(r.t))
	after, _, err := r.c.Stats()
	must(r.t, err)
	if read, plain := after.BytesOut-before.BytesOut, metric(r.t, r.c.Nodes("gateway"), stagedPlain)-plain; read > heldSize/2 || plain > 0 {
		r.t.Errorf("%s, the hosts sent %d bytes for a step, and the gateways staged %v bundles", when, read, plain)
	}
}

func TestStepsNeedNoHostWhileTheirBasesHoldersFreezeDieAndJoin(t *testing.T) {
	c := start(t, "--stagers=6")
	r := holding{&training{t, c, nil}, newPusher(t, c)}
	var first []string
	savesOncePrompt(t, func() miss {
		must(t, c.Sim("drop-caches"))
		late := watchLate(t, c, hedge.LateStaging, hedge.LateStager)
		r.cp = newCheckpoint(t, heldSize, 1)
		r.trainer.push(anyAmount, repo, contentsOf(t, r.cp).inFolder(t))
		await(t, c, cluster.Drained)
		time.Sleep(time.Second) // the staged copies are deleted after the catalog has let them go
		if first = r.where("granary_kept_bytes", wholeBase); len(first) != 2 {
			return missed(t, late() > 0, "the first version is kept by %v", first)
		}
		return ""
	})
	r.step("at first")
	r.until("the other holder has read the pack", func() bool { return len(r.where("granary_holding_read_bytes_total", 0)) > 0 })

	for _, holder := range first {
		await(t, c, cluster.Drained)
		must(t, c.Pause(holder))
		r.step("with " + holder + " frozen")
		must(t, c.Resume(holder))
		await(t, c, cluster.Whole)
	}
	for _, holder := range first {
		r.awaitHolders(2)
		must(t, c.Kill(holder))
		r.step("with " + holder + " dead")
	}
	r.awaitHolders(2)

	// They come back empty, and are the first by rank.
	for _, holder := range first {
		must(t, os.RemoveAll(filepath.Join(c.NodeDir(holder), "kept")))
	}
	must(t, c.Revive(first...))
	await(t, c, cluster.Whole)
	r.step("with two stagers added")
	r.until("they are filled", func() bool {
		filled := r.where("granary_kept_bytes", wholeBase)
		return slices.Contains(filled, first[0]) && slices.Contains(filled, first[1])
	})

	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, r.cp)
	granary(t, c, "fsck", "--deep")
}
