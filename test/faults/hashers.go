package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"granary/test/cluster"
)

// This file holds the trials in which a stager fails while it is computing a SHA-256.

const (
	readFromOwnDisk = `granary_check_read_bytes_total{source="kept"}`
	spares          = "granary_check_spares_total"
)

// hasherFault is a fault of one stager, and the counter that rises when a check meets it.
type hasherFault struct {
	inject  func(n *nemesis, stager []string) (undo func() error, err error)
	counter func(stager cluster.Node) (at []cluster.Node, name string)
}

func (r *run) hashWithBadMemory(ctx context.Context) error {
	return r.failHasher(ctx, hasherFault{
		func(n *nemesis, stager []string) (func() error, error) {
			n.spoiled = true
			return n.set(stager, "--flip-memory=1")
		},
		func(stager cluster.Node) ([]cluster.Node, string) {
			return r.cluster.Nodes("gateway"), fmt.Sprintf("granary_check_wrong_hashes_total{node=%q}", stager.Name)
		}})
}

func (r *run) killHasher(ctx context.Context) error {
	return r.failHasher(ctx, hasherFault{(*nemesis).kill, r.sparesAtGateways})
}

func (r *run) freezeHasher(ctx context.Context) error {
	return r.failHasher(ctx, hasherFault{(*nemesis).pause, r.sparesAtGateways})
}

func (r *run) sparesAtGateways(cluster.Node) ([]cluster.Node, string) {
	return r.cluster.Nodes("gateway"), spares
}

func (r *run) takeHashersCopies(ctx context.Context) error {
	return r.failHasher(ctx, hasherFault{(*nemesis).takeKeptCopies, func(stager cluster.Node) ([]cluster.Node, string) {
		return []cluster.Node{stager}, "granary_check_bad_copies_total"
	}})
}

// takeKeptCopies deletes a stager's kept copies behind its back, again and again.
func (n *nemesis) takeKeptCopies(stager []string) (func() error, error) {
	return repeat(func() error {
		paths, err := filepath.Glob(filepath.Join(n.cluster.NodeDir(stager[0]), "kept", "*"))
		for _, path := range paths {
			_ = os.Remove(path) // the stager may have been quicker
		}
		time.Sleep(20 * time.Millisecond)
		return err
	}), nil
}

// failHasher injects a fault during a check, until its counter shows that it has met one. Pushes with each kind of claim
// must then work while the fault lasts.
func (r *run) failHasher(ctx context.Context, f hasherFault) (err error) {
	u := r.nemesis.user
	c := r.newClaimant(r.workload.newUser(u.rng.Uint64()), fmt.Sprint("hashed-", u.rng.Uint32()), guessedSize)
	pushWorks := func(kind claim) {
		r.await(ctx, "a push gets its SHA-256", func(ctx context.Context) error {
			defer r.check() // a wrong one ends the run
			return c.pushNext(ctx, kind)
		})
	}
	pushWorks(rightClaim)
	r.awaitShards(ctx)
	r.await(ctx, "a fault meets a check", func(try context.Context) error {
		var met bool
		met, err = r.failDuringCheck(try, c, f, func() {
			for kind := range kindsOfClaim {
				pushWorks(kind)
			}
		})
		if err == nil && !met {
			r.recover(ctx)
			return errors.New("its counter has not risen")
		}
		return nil
	})
	r.await(ctx, "the last version reads back", func(ctx context.Context) error {
		head := u.History.head(ctx, u.anyGateway(c.repo), mainOf(c.repo), 0)
		if head.Outcome != OK {
			return head.failure()
		}
		return u.History.pull(ctx, u.anyGateway(c.repo), head.ref(), head.Commit, false, nil).failure()
	})
	attempt(ctx, c.leave)
	return err
}

// failDuringCheck starts a push, and injects the fault at the stager that is seen to hash it. It calls meanwhile before
// it ends the fault, and reports whether the counter rose.
func (r *run) failDuringCheck(ctx context.Context, c *claimant, f hasherFault, meanwhile func()) (met bool, _ error) {
	// The disks are slow only so that the check lasts until the fault comes.
	speedUp, err := r.nemesis.set(r.cluster.Names("stager"), "--disk-bandwidth=48MiB")
	if err != nil {
		return false, err
	}
	pushed, kind := make(chan struct{}), claim(r.nemesis.rng.IntN(int(kindsOfClaim)))
	uploaded := make(chan struct{})
	c.atManifest = sync.OnceFunc(func() { close(uploaded) })
	go func() {
		defer close(pushed)
		defer c.atManifest()
		_ = c.pushNext(ctx, kind) // it may fail, and Check judges its SHA-256
	}()
	defer func() { <-pushed }()
	<-uploaded // Before that, the first stager to hash would be one with another client's small file, and done before the fault comes.
	stager, err := r.nextHasher(pushed)
	if err != nil || stager == nil {
		return false, errors.Join(err, speedUp())
	}
	at, counter := f.counter(*stager)
	before, err := cluster.Metric(at, counter)
	if err != nil {
		return false, err
	}
	undo, err := f.inject(r.nemesis, []string{stager.Name})
	if err != nil {
		return false, err
	}
	<-pushed
	meanwhile()
	after, err := cluster.Metric(at, counter)
	r.logf("%s failed in a check, and %s rose by %.0f", stager.Name, counter, after-before)
	defer r.nemesis.outages.end([]string{stager.Name})
	if err := errors.Join(err, undo()); err != nil {
		return false, err
	}
	r.await(context.WithoutCancel(ctx), "every node is ready", r.ready) // the pushes may have used up this try's minute
	return after > before, speedUp()
}

// nextHasher returns the first stager to read some megabytes for checks from now on, or nil if none does before the push ends.
func (r *run) nextHasher(pushed <-chan struct{}) (*cluster.Node, error) {
	const someMegabytes = 4 << 20
	for first := map[string]float64{}; ; {
		for _, stager := range r.cluster.Nodes("stager") {
			read, err := cluster.Metric([]cluster.Node{stager}, readFromOwnDisk)
			if err != nil {
				return nil, err
			}
			if was, ok := first[stager.Name]; !ok {
				first[stager.Name] = read
			} else if read-was > someMegabytes {
				return &stager, nil
			}
		}
		select {
		case <-pushed:
			return nil, nil
		case <-time.After(10 * time.Millisecond):
		}
	}
}
