package main

// This file has the training runs, whose steps are stored as patches.

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/parallel"
)

const (
	packMembers    = 16
	packsPerStep   = 138
	bundlesPerStep = packsPerStep * packMembers // 140 GB
	numbersPerStep = packsPerStep*(1+packMembers) + 16
	keptSteps      = 3
	stepsPerBase   = 50
	patchChunks    = 1024 / packMembers
	// stepEvery is the pace of the run that goes on during the events. The larger lab pushes this much every 12 s.
	stepEvery = 2 * time.Second
)

// step is one checkpoint of a run.
type step struct {
	repo   catalog.RepoID
	run, n uint64
}

func (s step) isBase() bool { return s.n%stepsPerBase == 0 }

func (s step) version() uint64 { return 1<<56 + s.run<<16 + s.n }

func (s step) hash(kind byte, i int) xet.Hash {
	hash := digest(kind, s.run<<32+s.n<<16+uint64(i))
	hash[31] |= 0x80
	return hash
}

func (s step) hashes() (all []xet.Hash) {
	for i := range bundlesPerStep {
		all = append(all, s.hash('w', i))
	}
	return all
}

// pack is the record of a pack that is already on its hosts. Each of its patches leans on halves of two bases.
func (s step) pack(i int, gen uint64) storage.RecordPack {
	c := storage.RecordPack{Ref: ref(gen, s.hash('p', i)), Key: digest('k', gen), Receipts: receipts(gen), Repo: s.repo, User: admin}
	base := step{run: s.run, n: s.n - s.n%stepsPerBase}
	for j := range packMembers {
		at, end := i*packMembers+j, uint16((j+1)*patchChunks)
		c.Members = append(c.Members, storage.Member{Ref: ref(0, s.hash('w', at)), Len: bundleSize / packMembers,
			Place: storage.Place{First: max(end-patchChunks, 1), Index: end - 1, End: end},
			Bases: []storage.Carrier{{Hash: base.hash('w', at), Chunks: bundle.Chunks(512, 1024), Repo: s.repo},
				{Hash: base.hash('w', (at+1)%bundlesPerStep), Chunks: bundle.Chunks(0, 512), Repo: s.repo}}})
	}
	return c
}

// hasShards reports whether the load makes a plain generation with the nth of its numbers.
func (s shape) hasShards(n uint64) bool {
	full := uint64(s.Repos * bundlesPerRepo)
	if n < s.plainNumbers() {
		return n < full || (n-full)%uint64(s.Apart) == 0
	}
	n -= s.plainNumbers()
	inStep := n % numbersPerStep
	if (step{n: n / numbersPerStep % uint64(s.Steps)}).isBase() {
		return inStep < bundlesPerStep
	}
	return inStep%(1+packMembers) == 0 && inStep < packsPerStep*(1+packMembers)
}

// loadRun adds a run with all its steps.
func (c *loadCmd) loadRun(ctx context.Context, db *pebble.DB, run int) {
	skipTo(db, uint64(100+c.Repos+run))
	repo := must(backup.Apply(db, lifecycle.CreateRepo{User: admin, Type: repos.Model, Name: fmt.Sprint("admin/run-", run)}))
	must(backup.Apply(db, policies.SetRule{User: admin, Repo: repo.ID, Rule: &policies.Rule{Last: keptSteps}}))
	for n := 0; n < c.Steps && ctx.Err() == nil; n++ {
		skipTo(db, firstGen+c.plainNumbers()+uint64((run*c.Steps+n)*numbersPerStep))
		next := step{repo.ID, uint64(run), uint64(n)}
		if next.isBase() {
			loadPlain(db, next.hashes())
		} else {
			for i := range packsPerStep {
				must(backup.Apply(db, next.pack(i, must(backup.Apply(db, storage.OpenUpload{Hash: next.hash('p', i)})).Gen)))
			}
		}
		loadCommit(db, repo.ID, next.version(), next.hashes())
		if c.Expired && n >= keptSteps {
			next.n -= keptSteps
			next.expire(db)
		}
	}
}

func (s step) expire(db *pebble.DB) {
	c := purging.Expire{Repo: s.repo, Rule: policies.Rule{Last: keptSteps}, Checked: catalog.NewView(db).Meta().LastCommand}
	record, _ := checkpoint(s.repo, s.version(), s.hashes())
	for _, f := range record.Files {
		c.SHA256s = append(c.SHA256s, f.SHA256)
	}
	for len(c.SHA256s) > 0 {
		c.SHA256s = c.SHA256s[must(backup.Apply(db, c)).Done:]
	}
}

// train pushes the steps of a new run until writing ends.
func (c *runCmd) train(ctx, writing context.Context) error {
	run := 1<<20 + rand.Uint64N(1<<30)
	repo, err := remote.Do(ctx, c.catalog, lifecycle.CreateRepo{User: admin, Type: repos.Model, Name: fmt.Sprint("admin/run-", run)})
	next := step{repo: repo.ID, run: run}
	for tick := c.tick(stepEvery); writing.Err() == nil && err == nil; <-tick {
		if next.isBase() {
			err = parallel.For(ctx, bundlesPerStep, 16, func(ctx context.Context, i int) error { return c.upload(ctx, next.hash('w', i)) })
		} else {
			err = parallel.For(ctx, packsPerStep, 4, func(ctx context.Context, i int) error { return c.uploadPack(ctx, next, i) })
		}
		if err == nil {
			err = c.commit(ctx, repo.ID, next.version(), next.hashes())
		}
		next.n++
	}
	return err
}

func (c *runCmd) uploadPack(ctx context.Context, s step, i int) error {
	open, err := remote.Do(ctx, c.catalog, storage.OpenUpload{Hash: s.hash('p', i)})
	if err == nil {
		record := s.pack(i, open.Gen)
		record.Receipts = c.fleet.place(open.Gen, open.Gen, shardLen)
		_, err = remote.Do(ctx, c.catalog, record)
	}
	return err
}
