package weights

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/folder"
	"granary/internal/must"
	"granary/internal/sha256lanes"
)

// attempt is a push whose pieces have come before any commit.
type attempt struct {
	*assemble.Early
	decoded atomic.Int64 // bytes
	ended   chan struct{}
}

// beginAttempt gives a file in two stretches. ended gets a value whenever the last block of one has been decoded.
func (p *puller) beginAttempt(content []byte) *attempt {
	const blockLen = 300_000
	size, waypoints := int64(len(content)), sha256lanes.New().AddWithWaypoints(content)
	a := &attempt{Early: assemble.NewEarly(nil, size, semaphore.NewWeighted(2)), ended: make(chan struct{}, 4)}
	a.Rehearse(&assemble.Rehearsal{}, p.Live(p.live), p.live)
	for _, r := range []assemble.Range{{To: size / 3}, {From: size / 3, To: size}} {
		a.Expect(r).Apply(func() (int, assemble.Fill) {
			from, to := r.From, min(r.From+blockLen, r.To)
			r.From = to
			isLast := to == r.To
			return int(to - from), func(data []byte, _ string) []sha256lanes.Waypoint {
				a.decoded.Add(int64(copy(data, content[from:to])))
				if isLast {
					a.ended <- struct{}{}
				}
				return waypoints.Within(from, to)
			}
		})
	}
	return a
}

// commit pulls content by the attempt's stretches alone, and publishes it if that gives its SHA-256.
func (p *puller) commit(ctx context.Context, a *attempt, content []byte, reuses bool) (isChecked bool) {
	defer p.Close()
	defer a.Stop()
	sum, size := sumOf(content), int64(len(content))
	rev := folder.Revision{Commit: sum, Chosen: []hubapi.File{{Path: singleName, SHA256: sum, Size: size}}}
	targets := must.Get(p.Plan(ctx, rev))
	f := &assemble.File{SHA256: sum, Size: size, Root: targets[0].Root, Draft: targets[0].Draft}
	f.Adopt(a.Early)
	patching := assemble.NewPatching(new(atomic.Int64))
	patching.Expect(f, []assemble.Step{{SHA256: sum}})
	must.Do(patching.Run(ctx, func() error {
		if reuses {
			p.Reuse(ctx, f, p.live)
		}
		return nil
	}, func(context.Context) bool { return true }))
	if f.IsChecked() {
		must.Get(p.Publish(ctx, rev, targets))
		p.Announce("")
		p.live = sum
	}
	return f.IsChecked()
}

func TestAnAttemptIsDecodedBeforeItsCommitAndLeavesTheLiveVersionAlone(t *testing.T) {
	const size = 4 << 20
	random, p := rand.New(rand.NewPCG(1, 3)), newPuller(t)
	live := make([]byte, size)
	p.pull(t.Context(), checkpointOf(live, 0))
	expectLive := func(m *model) {
		t.Helper()
		must.Get(m.take(t.Context(), size))
		m.Applied()
		if !bytes.Equal(m.tensor, live) {
			t.Fatal("the model lacks the live version")
		}
	}
	steady := &model{p.NewReader(), make([]byte, size)}
	expectLive(steady)
	for _, fate := range []string{"committed", "abandoned", "made anew", "mistaken", "overtaken", "dense", "committed"} {
		next := stepFrom(random, live, size/100)
		if fate == "dense" {
			rand.NewChaCha8([32]byte{}).Read(next)
		}
		content := checkpointOf(next, 0)
		a := p.beginAttempt(content)
		if fate != "overtaken" && fate != "dense" {
			<-a.ended
			<-a.ended
			newcomer := &model{p.NewReader(), make([]byte, size)}
			expectLive(newcomer)
			must.Do(newcomer.Close())
		}
		switch fate {
		case "abandoned":
			a.Stop()
		case "mistaken":
			if p.commit(t.Context(), a, checkpointOf(stepFrom(random, next, 1), 0), true) {
				t.Fatal("another version's pieces have passed for the commit")
			}
		default:
			if !p.commit(t.Context(), a, content, fate != "made anew") {
				t.Fatalf("%s: the file is not checked", fate)
			} else if fate != "made anew" && a.decoded.Load() != int64(len(content)) {
				t.Errorf("%s: %d bytes were decoded for %d", fate, a.decoded.Load(), len(content))
			}
			live = next
			expectLive(steady)
		}
		if bases := p.Bases(folder.Revision{}); len(bases) != 1 || !bytes.Equal(must.Get(os.ReadFile(bases[0].Path)), checkpointOf(live, 0)) {
			t.Fatalf("%s: the copy is not the live version", fate)
		}
	}
}
