package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"time"

	controls "granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

const (
	// keptFor is how long a losing host keeps a shard, which is long enough for a stager to read it back.
	keptFor = 250 * time.Millisecond
	// keptTooLong is how late a deletion may come on a busy machine before the host has earned some trust.
	keptTooLong = time.Second
)

// losing is a fault in which hosts delete each new piece shortly after they have acknowledged it.
//
// The hub cannot foresee that, so exactly the pieces that a host deletes are excused. But once the
// hub has been shown that a host does this, it has no excuse for the shards that it gives that host later.
type losing struct {
	disks *disks
	hosts []string
	began time.Time
	stop  func() error

	mu      sync.Mutex
	lost    []piece              // those that were excused
	shownAt map[string]time.Time // by host
}

func (n *nemesis) loseShards(hosts []string) *losing {
	n.spoiled = true // an inventory would find the last losses, but not for a minute
	l := &losing{disks: n.disks, hosts: hosts, began: time.Now(), shownAt: map[string]time.Time{}}
	l.stop = repeat(func() error {
		time.Sleep(keptFor / 5)
		return l.deleteDue()
	})
	return l
}

func (l *losing) deleteDue() error {
	for _, host := range l.hosts {
		dir := l.disks.cluster.NodeDir(host)
		for _, p := range piecesIn(dir, host) {
			info, err := os.Stat(dir + p.path)
			if err != nil || info.ModTime().Before(l.began) || time.Since(info.ModTime()) < keptFor {
				continue
			}
			l.judge(p, info.ModTime())
			if err := os.Remove(dir + p.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// judge excuses a piece that is about to be deleted, unless the hub knew better when it was written.
func (l *losing) judge(p piece, written time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(written) > keptTooLong {
		delete(l.shownAt, p.node)
	}
	if at, shown := l.shownAt[p.node]; !shown || written.Before(at) {
		l.lost = append(l.lost, p)
		l.disks.excusePieces(p)
	}
}

// showLosses has the hub take an inventory of every host. A host counts as shown if the catalog listed a shard that
// it had lost, and that bundle still exists afterwards. It does too if the hub was first, and has put it on trial anew.
// showLosses fails until some host has been shown, and all that are still `up`.
func (r *run) showLosses(ctx context.Context, l *losing, before trialIDs) error {
	l.mu.Lock()
	lost := slices.Clone(l.lost)
	l.mu.Unlock()
	listed, err := r.keepPieces(ctx, lost, func(p piece, g storage.Generation) bool {
		return len(g.Shards) > 0 && g.Shards[p.index].Attempt == p.attempt
	})
	if err != nil {
		return err
	}
	var report leaderapi.FsckReport
	if err := r.cluster.JSON(&report, "fsck", "--json"); err != nil {
		return err
	}
	listed, err = r.keepPieces(ctx, listed, func(p piece, g storage.Generation) bool {
		return g.Ref.Gen != 0 && !slices.Contains(report.Unreached, p.node)
	})
	if err != nil {
		return err
	}
	states, err := r.nodeStates()
	if err != nil {
		return err
	}
	known, err := r.newlyOnTrial(ctx, l.hosts, before)
	if err != nil {
		return err
	}
	for _, p := range listed {
		known = append(known, p.node)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, host := range known {
		if _, shown := l.shownAt[host]; !shown {
			l.shownAt[host] = time.Now()
		}
	}
	r.logf("the hub has been shown %d of the hosts that lose shards", len(l.shownAt))
	if len(l.shownAt) == 0 {
		return errors.New("none has lost a shard yet")
	}
	for _, host := range l.hosts {
		if _, shown := l.shownAt[host]; !shown && states[host] == leaderapi.Up {
			return fmt.Errorf("%s has lost nothing yet", host)
		}
	}
	return nil
}

// keepPieces returns the pieces that pass a test, which is given each one's generation as the catalog has it now.
func (r *run) keepPieces(ctx context.Context, pieces []piece, test func(piece, storage.Generation) bool) (kept []piece, _ error) {
	var query storage.GetGenerations
	for _, p := range pieces {
		query.Gens = append(query.Gens, p.gen)
	}
	gens, err := controls.Read(ctx, r.watcher.catalog, query)
	for i, g := range gens {
		if test(pieces[i], g) {
			kept = append(kept, pieces[i])
		}
	}
	return kept, err
}
