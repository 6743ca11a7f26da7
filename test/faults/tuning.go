package faults

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/must"
	"granary/test/cluster"
)

const (
	tuners      = 3 // the first uses the stock client
	tunerPrefix = "tuner-"
	tuningSize  = 800 << 10 // in two files, each large enough to be patched
	// One repository in so many meets no mistake and is never deleted, so that its patches meet every later fault.
	lastingEvery = 8
	// A tuner goes on asking whether a version has been patched until it has so many newer ones that are not.
	watchedVersions = 3
)

// Replaced tensors leave a patched bundle partly used, which gives compaction work.
var tunings = []checkpoint.Change{checkpoint.Step, checkpoint.Step, checkpoint.Trained, checkpoint.Trained, checkpoint.Dense, checkpoint.Tensors}

// Small steps soon come to lean on a patched version.
var smallSteps = []checkpoint.Change{checkpoint.Step}

// tuner pushes trained versions of a checkpoint, which the hub stores as patches, and downloads each while that happens.
// Then it takes their base away, by retention, a purge, a squash or a deletion. It may undo that, and goes on pushing.
// Half of its repositories are forks of the one before.
type tuner struct {
	user
	owner   string
	watcher *watcher
	stock   *stockUser   // nil for a Go client
	patched atomic.Int64 // versions that it has seen stored as patches
	deep    atomic.Int64 // those of them that lean on a patched version
	plain   []savedFile  // a file of each of the latest others

	weights *checkpoint.Checkpoint
	repo    string
	retains bool             // the repository keeps only its last two pushes
	held    []Event          // its acknowledged commits that have not expired
	sent    map[string]model // by marker, and by its id once committed
}

// addTuners gives each tuner an account of its own, since the hub takes a user's latest repositories for the sources of a fork.
func (r *run) addTuners() error {
	for i := range tuners {
		t := &tuner{user: r.workload.newUser(tunerStream + uint64(i)), owner: fmt.Sprint(tunerPrefix, i), watcher: r.watcher}
		if _, err := r.cluster.Granary("user", "add", t.owner); err != nil {
			return err
		}
		token, err := r.cluster.Granary("token", "create", t.owner)
		if err != nil {
			return err
		}
		if i == 0 {
			client, gateways := r.cluster.Client(cluster.Current), r.cluster.Nodes("gateway")
			gateway := gateways[t.rng.IntN(len(gateways))]
			client.Endpoint, client.Token, client.Env = gateway.URL, token, []string{"HF_HUB_DISABLE_PROGRESS_BARS=1"}
			t.stock = &stockUser{user: t.user, name: t.owner, python: python{client: client}, gateway: gateway, outages: r.nemesis.outages}
		}
		r.workload.Tokens[t.owner], r.tuners = token, append(r.tuners, t)
	}
	return nil
}

// patchedVersions counts the tuners' versions that were seen stored as patches.
func (r *run) patchedVersions() (n int64) {
	for _, t := range r.tuners {
		n += t.patched.Load()
	}
	return n
}

// deepVersions counts those of them that lean on a patched version.
func (r *run) deepVersions() (n int64) {
	for _, t := range r.tuners {
		n += t.deep.Load()
	}
	return n
}

// awaitPatches requires that more than so many versions get patched, if the plan has tuners.
func (r *run) awaitPatches(ctx context.Context, were int64) {
	r.await(ctx, "a version is stored as patches", func(context.Context) error {
		if len(r.tuners) > 0 && r.patchedVersions() == were {
			return fmt.Errorf("the count is still %d", were)
		}
		return nil
	})
}

// countPatchedFiles notes how many of the tuners' saved files are stored as patches now.
func (r *run) countPatchedFiles(ctx context.Context) {
	for f := range r.watcher.saved() {
		if strings.HasPrefix(f.repo, tunerPrefix) {
			r.await(ctx, "the catalog knows a saved file", func(ctx context.Context) error {
				patched, err := r.watcher.isPatched(ctx, f)
				if patched {
					r.result.PatchedAtEnd++
				}
				return err
			})
		}
	}
}

func (t *tuner) run(ctx context.Context) {
	if t.stock != nil {
		defer t.stock.python.close()
	}
	var leaving sync.WaitGroup
	defer leaving.Wait()
	var leave []func()
	for i := 0; ctx.Err() == nil; i++ {
		lasts := i%lastingEvery == 0
		if lasts || t.rng.IntN(2) == 0 {
			t.weights = checkpoint.New(t.rng.Uint64(), tuningSize, 2).Numbered() // so no two versions share a file
		}
		t.begin(ctx, t.Workload.repo(t.owner, i), !lasts && t.rng.IntN(4) == 0)
		for lasts && t.deep.Load() == 0 && ctx.Err() == nil {
			t.pushVersions(ctx, 1, smallSteps)
		}
		t.pushVersions(ctx, 3, tunings)
		if lasts {
			continue
		}
		if t.retains || attempt(ctx, t.blunder) {
			t.pushVersions(ctx, 3, tunings)
		}
		repo, held := t.repo, t.held
		leave = append(leave, func() { t.readAndDelete(ctx, repo, held) })
		if len(leave) > trainedKept {
			leaving.Go(leave[0])
			leave = leave[1:]
		}
	}
}

// insist repeats some calls until they succeed or the run ends.
func insist(ctx context.Context, calls func(context.Context) bool) {
	for !attempt(ctx, calls) && ctx.Err() == nil {
		time.Sleep(200 * time.Millisecond)
	}
}

func (t *tuner) begin(ctx context.Context, repo string, retains bool) {
	t.repo, t.retains, t.held, t.sent = repo, retains, nil, map[string]model{}
	if t.stock != nil {
		_ = os.RemoveAll(filepath.Join(t.stock.python.client.Home, "hub")) // only to save space
	}
	insist(ctx, func(ctx context.Context) bool {
		c := t.anyGateway(repo)
		t.History.create(ctx, c, repo)
		return t.History.head(ctx, c, mainOf(repo), 0).Outcome == OK && (!retains || keepLast(ctx, c, repo, 2) == nil)
	})
}

// readAndDelete deletes a repository only once its commits have been read, so that the deletion hides no loss.
func (w *Workload) readAndDelete(ctx context.Context, repo string, commits []Event) {
	turn := 0
	next := func() int { turn++; return turn % len(w.Endpoints) }
	for _, e := range commits {
		persist(ctx, func(ctx context.Context) Event {
			return w.History.pull(ctx, w.client(next(), repo), e.ref(), e.Commit, false, nil)
		})
	}
	insist(ctx, func(ctx context.Context) bool { return w.History.delete(ctx, w.client(next(), repo), repo).gone() })
}

func (t *tuner) pushVersions(run context.Context, n int, changes []checkpoint.Change) {
	for range n {
		insist(run, func(ctx context.Context) bool {
			t.weights = t.weights.Next(changes[t.rng.IntN(len(changes))])
			files := map[string][]byte{}
			for _, f := range t.weights.Files {
				files[f.Name] = must.Get(io.ReadAll(f.Reader()))
			}
			return t.push(ctx, run, files)
		})
		if run.Err() == nil {
			within(atHome, func(ctx context.Context) { t.read(ctx, run) })
		}
	}
}

// push insists on its parent, so a push that lands late displaces nothing. The stock client has its own patience, within run.
func (t *tuner) push(ctx, run context.Context, files map[string][]byte) bool {
	c, main := t.anyGateway(t.repo), mainOf(t.repo)
	head := t.History.head(ctx, c, main, 0)
	if head.Outcome != OK {
		return false
	}
	t.held = slices.DeleteFunc(t.held, func(e Event) bool {
		expires := t.retains && e.Commit != head.Commit
		if expires {
			t.History.record(c, Event{Kind: Expire, Repo: t.repo, Loses: e.Commit}, func(*Event) error { return nil })
		}
		return expires
	})
	m := model{marker: t.newMarker(), more: files, parent: head.Commit}
	m.weights = m.marker // noise would make the patches large
	t.sent[string(m.marker)] = m
	var e Event
	if t.stock != nil {
		e = t.stock.push(run, t.repo, m)
	} else {
		e = t.pushGivenModel(ctx, c, main, m)
	}
	if e.failure() != nil {
		return false
	}
	t.held, t.sent[e.Marker] = append(t.held, e), m
	return true
}

// read downloads the newest version, at about the time of its swap, and then any version. Then it counts those that have been patched.
func (t *tuner) read(ctx, run context.Context) {
	newest := t.held[len(t.held)-1]
	t.think(50 * time.Millisecond)
	if t.stock != nil {
		names := append([]string{markerPath}, slices.Sorted(maps.Keys(newest.Files))...)
		t.stock.record(mainOf(t.repo).event(Download), func(e *Event) error {
			return t.stock.fetch(run, e, "", names, func(marker []byte) model { return t.sent[string(marker)] })
		})
	}
	for _, e := range []Event{newest, t.held[t.rng.IntN(len(t.held))]} {
		t.History.pull(ctx, t.anyGateway(t.repo), e.ref(), e.Commit, t.rng.IntN(2) == 0, nil)
		t.think(250 * time.Millisecond)
	}
	t.plain = append(t.plain[max(len(t.plain)-watchedVersions, 0):], savedFile{t.repo, newest.Commit, newest.Files[t.weights.Files[0].Name]})
	t.plain = slices.DeleteFunc(t.plain, func(f savedFile) bool {
		patched, _ := t.watcher.isPatched(ctx, f)
		if patched {
			t.patched.Add(1)
		}
		if patched && t.watcher.isDeep(ctx, f) {
			t.deep.Add(1)
		}
		return patched
	})
}

// blunder gives up the first version, which is the base of the others, or the second, on which the third may lean. It may then
// undo that, or push one of the versions again. It reports whether the repository is known to be there still.
func (t *tuner) blunder(ctx context.Context) bool {
	c, first, last := t.anyGateway(t.repo), t.held[0], t.held[len(t.held)-1]
	if len(t.held) > 2 && t.rng.IntN(3) == 0 {
		first = t.held[1]
	}
	var mistake Event
	switch t.rng.IntN(5) {
	case 0:
		mistake = t.History.delete(ctx, c, t.repo)
	case 1, 2:
		mistake = t.History.squash(ctx, c, t.repo)
	default: // the other file stays, so the base is compacted
		mistake = t.History.forget(ctx, c, first, t.weights.Files[0].Name)
	}
	if mistake.Outcome != OK {
		return false
	}
	undone := t.rng.IntN(2) == 0 && t.undoAsGraceEnds(ctx, mistake, last)
	if mistake.Kind == Delete && !undone {
		return false
	}
	return t.push(ctx, ctx, t.sent[[]Event{first, last, last}[t.rng.IntN(3)].Marker].more)
}
