package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/test/cluster"
)

// stockLab is a set of training runs. Each pushes its checkpoint to its own repository with the stock client.
type stockLab struct {
	hub         *target
	users       []*researcher
	checkpoints []*checkpoint.Checkpoint // the version pushed last
	gap         time.Duration            // between the starts of a group's pushes
	mount       bool                     // the client reads the files through FUSE
	makesRoom   bool                     // old data is deleted between groups of pushes
	fillers     []string                 // the repositories of the backlog
	compression float64                  // stored bytes for each byte of a file
}

// pushResult is what one push took.
type pushResult struct {
	checkpoint.Push
	seconds      float64
	changedFiles int64 // the size of the files that differ from the previous version
	refusals     int   // times that hf gave up and was run again
}

// newStockLab returns a lab that has pushed nothing yet. Every file's header differs between its versions.
func newStockLab(hub *target, data dataFlags, repos int, rng *rand.Rand) *stockLab {
	l := &stockLab{hub: hub}
	for i := range repos {
		l.users = append(l.users, hub.researcher(fmt.Sprintf("%s-%d", hub.repo(), i)))
		l.checkpoints = append(l.checkpoints, data.checkpoint(rng).Numbered())
	}
	return l
}

// pushFirst pushes the first version of each repository, and returns what that cost until staging had drained. Half of
// them go at once, and eight at most, because staging holds three copies of each.
func (l *stockLab) pushFirst(ctx context.Context) (pushCost, error) {
	first := make([]checkpoint.Push, len(l.users))
	for i := range first {
		first[i].Repo = i
	}
	w, err := l.measure(ctx, slices.Collect(slices.Chunk(first, min((len(first)+1)/2, 8))), nil)
	l.compression = float64(w.unique) / float64(w.changedFiles)
	return w, err
}

// pushCost is what some pushes cost the cluster, counted until staging had drained.
type pushCost struct {
	usage
	pushes       []pushResult
	changedFiles int64   // summed over the pushes
	unique       int64   // the growth of the hub's unique bytes
	seconds      float64 // until then
	drainSeconds float64 // after the last push
}

// A new byte is written six times: as three staged copies, and as 30 shards of a tenth each.
const writesPerByte = 6

// extraWritten is what stagers and hosts received beyond what the new bytes need.
func (w pushCost) extraWritten() int64 { return w.stagerIn + w.hostIn - writesPerByte*w.unique }

// hostBytes returns the bytes that the hosts sent, divided by the stored size of the changed files.
func (l *stockLab) hostBytes(w pushCost) float64 {
	return float64(w.hostOut) / (l.compression * float64(w.changedFiles))
}

// measureCost runs some pushes, and counts until staging has drained.
func (t *target) measureCost(pushes func() error) (w pushCost, _ error) {
	before, err := t.drain()
	if err != nil {
		return w, err
	}
	start := time.Now()
	defer func() { w.seconds = time.Since(start).Seconds() }()
	w.usage, err = t.measureUsage(func() (err error) {
		if err := pushes(); err != nil {
			return err
		}
		w.drainSeconds, err = timed(func() error {
			after, err := t.drain()
			w.unique = after.UniqueBytes - before.UniqueBytes
			return err
		})
		return err
	})
	return w, err
}

// measure runs the groups of pushes one after another. If ready is not nil, it is called just before each.
func (l *stockLab) measure(ctx context.Context, groups [][]checkpoint.Push, ready func() error) (pushCost, error) {
	var all []pushResult
	w, err := l.hub.measureCost(func() error {
		for _, group := range groups {
			results, err := l.pushTogether(ctx, group, ready)
			if err != nil {
				return err
			}
			all = append(all, results...)
			if !l.makesRoom {
				continue
			}
			if err := l.makeRoom(ctx, group); err != nil {
				return err
			}
		}
		return nil
	})
	w.pushes = all
	for _, p := range all {
		w.changedFiles += p.changedFiles
	}
	return w, err
}

// pushTogether runs a group of pushes side by side. It writes all their folders first, so that generating the data
// slows no push.
func (l *stockLab) pushTogether(ctx context.Context, group []checkpoint.Push, ready func() error) (_ []pushResult, err error) {
	results, folders := make([]pushResult, len(group)), make([]*folder, len(group))
	defer func() {
		for _, f := range folders {
			if f != nil {
				err = errors.Join(err, f.remove())
			}
		}
	}()
	var writers errgroup.Group
	for i, p := range group {
		writers.Go(func() (err error) {
			results[i], folders[i], err = l.prepare(p)
			return err
		})
	}
	err = writers.Wait()
	if err == nil && ready != nil {
		err = ready()
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cluster.Patience)
	defer cancel()
	var pushers errgroup.Group
	for i := range results {
		pushers.Go(func() error {
			clock.Sleep(ctx, time.Duration(i)*l.gap)
			return l.upload(ctx, &results[i], folders[i])
		})
	}
	return results, pushers.Wait()
}

// prepare makes the version that p pushes, and the folder that holds it.
func (l *stockLab) prepare(p checkpoint.Push) (_ pushResult, f *folder, err error) {
	result, show := pushResult{Push: p, changedFiles: l.advance(p)}, l.hub.folder
	if l.mount {
		show = l.hub.mountedFolder
	}
	if p.EmptyCache {
		err = l.users[p.Repo].forget()
	}
	if err == nil {
		f, err = show(l.checkpoints[p.Repo])
	}
	return result, f, err
}

// advance makes the version that p pushes, and returns the size of the files that the hub lacks.
func (l *stockLab) advance(p checkpoint.Push) (changed int64) {
	old := l.checkpoints[p.Repo]
	if p.Change == "" {
		return old.Size()
	}
	l.checkpoints[p.Repo] = old.Next(p.Change)
	for i, f := range l.checkpoints[p.Repo].Files {
		if f != old.Files[i] {
			changed += f.Size()
		}
	}
	return changed
}

// upload times one push. If hf gives up, it is run again, and the time keeps counting.
func (l *stockLab) upload(ctx context.Context, r *pushResult, f *folder) (err error) {
	const tries = 3
	r.seconds, err = timed(func() (failed error) {
		for ; r.refusals < tries && ctx.Err() == nil; r.refusals++ {
			if _, failed = l.users[r.Repo].upload(ctx, r.Repo, f); failed == nil {
				return nil
			}
			fmt.Println(failed)
		}
		return errors.Join(failed, ctx.Err())
	})
	return err
}

// check downloads every repository from cold caches, and compares each file with the generator's SHA-256.
func (l *stockLab) check(ctx context.Context) error {
	if err := l.hub.dropCaches(); err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(8)
	for i, user := range l.users {
		g.Go(func() error {
			_, err := download(ctx, l.hub.client(i, nil), user.repo, digests(l.checkpoints[i]), false)
			return err
		})
	}
	return g.Wait()
}
