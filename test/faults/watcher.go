package faults

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	controls "granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/gateway"
	"granary/internal/node"
	"granary/internal/parallel"
	"granary/internal/rpc"
	"granary/internal/stager"
	"granary/test/cluster"
)

// watcher checks that every saved file is on enough disks. It asks the catalog only
// which generations a file is made of; where those lie it finds out for itself.
type watcher struct {
	workload *Workload
	disks    *disks
	catalog  *controls.Client

	mu     sync.Mutex
	gens   map[savedFile][]uint64
	checks int // of one generation at one moment
}

// savedFile is a large file in one repository, and the first saved commit that has it.
type savedFile struct{ repo, commit, sha256 string }

func newWatcher(c *cluster.Cluster, w *Workload, d *disks) (*watcher, error) {
	secret, peers, err := node.Access{Key: filepath.Join(c.Dir, "cluster.key")}.Open()
	return &watcher{workload: w, disks: d, catalog: controls.New(rpc.NewClient(secret, "faults"), peers), gens: map[savedFile][]uint64{}}, err
}

func (w *watcher) saved() map[savedFile]bool {
	files, seen := map[savedFile]bool{}, map[[2]string]bool{}
	for _, e := range w.workload.History.Saved() {
		for _, sum := range e.Files {
			if key := [2]string{e.Repo, sum}; len(sum) == 2*sha256.Size && !seen[key] {
				seen[key], files[savedFile{e.Repo, e.Commit, sum}] = true, true
			}
		}
	}
	return files
}

// lookUp asks on which generations' pieces a file rests now, and whether any of its bundles is patched. Such a bundle rests
// on its pack and all its bases. One of those that the catalog has lost counts as generation 0, which has no pieces.
func (w *watcher) lookUp(ctx context.Context, f savedFile) (gens []uint64, patched bool, _ error) {
	bundles, err := w.bundlesOf(ctx, f)
	for _, b := range bundles {
		if len(b.Carriers) == 0 {
			gens = append(gens, b.Ref.Gen)
		}
		for _, carrier := range b.Carriers {
			gens, patched = append(gens, carrier.Ref.Gen), true
		}
	}
	return gens, patched, err
}

func (w *watcher) bundlesOf(ctx context.Context, f savedFile) ([]storage.Bundle, error) {
	kind, name := repos.SplitPath(f.repo)
	repo, err := controls.Read(ctx, w.catalog, repos.GetRepo{Type: kind, Name: name})
	if err != nil {
		return nil, err
	}
	sum, _ := hex.DecodeString(f.sha256) // the client computed it
	file, err := controls.Read(ctx, w.catalog, files.GetFile{Repo: repo.ID, SHA256: catalog.SHA256(sum)})
	if err != nil {
		return nil, fmt.Errorf("%v: %w", f, err)
	}
	return controls.Read(ctx, w.catalog, storage.GetBundles{Hashes: file.Bundles})
}

// resolve notes what a file rests on now.
func (w *watcher) resolve(ctx context.Context, f savedFile) error {
	gens, _, err := w.lookUp(ctx, f)
	if err == nil {
		w.gens[f] = gens
	}
	return err
}

// isPatched reports whether any of a file's bundles is patched. If so, the file is judged by their carriers from now on,
// even if the plain generations stay for a backup.
func (w *watcher) isPatched(ctx context.Context, f savedFile) (bool, error) {
	gens, patched, err := w.lookUp(ctx, f)
	if patched {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.gens[f] = gens
	}
	return patched, err
}

// isDeep reports whether any of a file's bundles is known to be a patch on a patched one.
func (w *watcher) isDeep(ctx context.Context, f savedFile) bool {
	bundles, _ := w.bundlesOf(ctx, f)
	var current storage.GetGenerations
	for _, b := range bundles {
		current.Gens = append(current.Gens, b.Ref.Gen)
	}
	found, _ := controls.Read(ctx, w.catalog, current)
	return slices.ContainsFunc(found, func(g storage.Generation) bool { return g.Patch != nil && g.Patch.IsDeep() })
}

// resolveNew stops at the first failure, which an outage explains.
func (w *watcher) resolveNew(ctx context.Context, files map[savedFile]bool) error {
	const atOnce = 4
	fresh := slices.DeleteFunc(slices.Collect(maps.Keys(files)), func(f savedFile) bool { return w.gens[f] != nil })
	var mu sync.Mutex
	return parallel.For(ctx, len(fresh), atOnce, func(ctx context.Context, i int) error {
		gens, _, err := w.lookUp(ctx, fresh[i])
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			w.gens[fresh[i]] = gens
		}
		return err
	})
}

// resolveAll makes the next checkDurable cover all of these files that are still saved, and not only those that it can resolve soon.
func (w *watcher) resolveAll(ctx context.Context, files map[savedFile]bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.resolveStillSaved(ctx, maps.Clone(files)) // a deletion that is under way may yet be refused
}

// resolveStillSaved drops from files those that are no longer saved, and resolves the others. A caller that tries again with
// the same files therefore comes to an end, however fast the workload adds and deletes others.
func (w *watcher) resolveStillSaved(ctx context.Context, files map[savedFile]bool) error {
	still := w.saved()
	maps.DeleteFunc(files, func(f savedFile, _ bool) bool { return !still[f] })
	return w.resolveNew(ctx, files)
}

// checkDurable looks once for a saved file with neither 3 copies nor 30 shards,
// counting the pieces that faults took.
func (w *watcher) checkDurable(ctx context.Context) []Violation {
	w.mu.Lock()
	defer w.mu.Unlock()
	files := w.saved()
	maps.DeleteFunc(w.gens, func(f savedFile, _ []uint64) bool { return !files[f] })
	soon, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	_ = w.resolveNew(soon, files) // the others are checked meanwhile
	found, short, listedAgain := w.disks.list(true, census{}), map[uint64]bool{}, false
	isShort := func(gen uint64) bool {
		copies, shards := found.countWithHeld(gen)
		return copies < wantCopies && shards < wantShards
	}
	for f, gens := range w.gens {
		for _, gen := range gens {
			if _, checked := short[gen]; !checked {
				short[gen] = isShort(gen)
				w.checks++
			}
			if !short[gen] {
				continue
			}
			// A piece may have been on the move, the generation replaced, or the repository deleted.
			if !listedAgain {
				w.disks.list(true, found)
				short[gen], listedAgain = isShort(gen), true
			}
			if !short[gen] || w.resolve(ctx, f) != nil || !slices.Contains(w.gens[f], gen) || !w.saved()[f] {
				break // swaps are too frequent to let one end the check of the other files
			}
			copies, shards := found.countWithHeld(gen)
			promise := Survives
			if copies+shards == 0 {
				promise = KeepsUsed
			}
			return []Violation{violated(promise, "at %s, generation %x of %v has %d copies and %d shards, with those that faults took",
				time.Now().Format("15:04:05.000"), gen, f, copies, shards)}
		}
	}
	return nil
}

// checkWhole returns nil if those of the files that are still saved have 30 intact shards for each bundle.
func (w *watcher) checkWhole(ctx context.Context, files map[savedFile]bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.resolveStillSaved(ctx, files); err != nil {
		return err
	}
	found, whole := w.disks.list(false, census{}), map[uint64]bool{}
	for f := range files {
		for _, gen := range w.gens[f] {
			if whole[gen] {
				continue
			}
			if copies, shards := found.count(gen); shards < wantShards {
				delete(w.gens, f) // in case it was replaced
				return fmt.Errorf("generation %x of %v has %d copies and %d intact shards", gen, f, copies, shards)
			}
			whole[gen] = true
		}
	}
	w.disks.repaired(slices.Collect(maps.Keys(whole)), found)
	return nil
}

// leader is the control node that leads, or "" if none answers soon.
func (w *watcher) leader(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := w.catalog.Versions(ctx); err != nil {
		return ""
	}
	return w.catalog.Leader().Name
}

// dropCaches reaches the gateways and stagers that answer soon.
func (w *watcher) dropCaches(ctx context.Context) {
	for role, drop := range map[string]rpc.Method[struct{}, struct{}]{"gateway": gateway.DropCache, "stager": stager.DropCache} {
		for _, n := range w.disks.cluster.Nodes(role) {
			ctx, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			_, _ = drop.Call(ctx, w.catalog.RPC, rpc.Peer{Name: n.Name, URL: n.PeerURL}, struct{}{})
			cancel()
		}
	}
}

// forget drops what the catalog has said, for when it has been replaced.
func (w *watcher) forget() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.gens)
}
