package faults

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/client/stockmimic"
	"granary/test/trainer"
)

const (
	trainerUploads = 8 // by each job
	trainedKept    = 2 // repositories stay after their job, so that they meet later faults and the bad day
)

// train runs one made-up training job after another, each in a new repository under a retention rule.
// They die half way, split their uploads, rename files and write logs. Their last whole checkpoints must download all the same.
func (u user) train(ctx context.Context) {
	var repos []string
	for i := 0; ctx.Err() == nil; i++ {
		job := &training{user: u, repo: u.repo(organisation, fmt.Sprint("trained-", i)), last: 1 + u.rng.IntN(3), branch: map[string]trainer.File{}}
		repos = append(repos, job.repo)
		if job.begin(ctx) {
			for _, c := range drawCommits(u.Seed, i) {
				job.commit(ctx, c)
			}
		}
		for len(repos) > trainedKept && attempt(ctx, func(ctx context.Context) bool {
			return u.History.delete(ctx, u.anyGateway(repos[0]), repos[0]).gone()
		}) {
			repos = repos[1:]
		}
		u.think(200 * time.Millisecond)
	}
}

// drawCommits makes up a run's ith job, whatever the timing of the run. At least every second job can die half way.
func drawCommits(seed uint64, i int) []trainer.Commit {
	rng := rand.New(rand.NewPCG(seed, retainerStream+2+uint64(i)))
	job := trainer.Draw(rng)
	for i%2 == 0 && (!job.Split || !job.Crashes || job.Shards == 1) {
		job = trainer.Draw(rng)
	}
	return job.Run(rng, trainerUploads)
}

// attempt makes some calls unless the run is over, and reports whether they succeeded. The end of the run does not cut them off.
func attempt(run context.Context, calls func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), atHome)
	defer cancel()
	return run.Err() == nil && calls(ctx)
}

// training is one job.
type training struct {
	user
	repo   string
	last   int
	branch map[string]trainer.File
	head   Event   // the newest commit
	wholes []Event // the commits of the last whole checkpoints, the oldest first
}

func (t *training) begin(ctx context.Context) bool {
	return attempt(ctx, func(ctx context.Context) bool {
		c := t.anyGateway(t.repo)
		if t.History.create(ctx, c, t.repo).Outcome != OK || keepLast(ctx, c, t.repo, t.last) != nil {
			return false
		}
		t.head = t.History.head(ctx, c, mainOf(t.repo), 0)
		return t.head.Outcome == OK
	})
}

// commit makes the job's next commit, however many tries that takes, and then reads one of the checkpoints that must be left.
func (t *training) commit(ctx context.Context, c trainer.Commit) {
	if ctx.Err() != nil {
		return
	}
	if !slices.ContainsFunc(t.wholes, func(e Event) bool { return e.Commit == t.head.Commit }) {
		t.letGo(t.head)
	}
	if c.Whole != nil && len(t.wholes) == t.last {
		t.letGo(t.wholes[0])
		t.wholes = t.wholes[1:]
	}
	c.ApplyTo(t.branch)
	sent := map[string]bool{}
	for !attempt(ctx, func(ctx context.Context) bool { return t.send(ctx, c, sent) }) {
		if ctx.Err() != nil {
			return
		}
		t.think(200 * time.Millisecond)
	}
	if c.Whole != nil {
		t.wholes = append(t.wholes, t.head)
	}
	t.think(200 * time.Millisecond)
	if len(t.wholes) > 0 {
		attempt(ctx, func(ctx context.Context) bool {
			whole := t.wholes[t.rng.IntN(len(t.wholes))]
			return t.History.pull(ctx, t.anyGateway(t.repo), mainOf(t.repo), whole.Commit, t.rng.IntN(2) == 0, nil).Outcome == OK
		})
	}
}

// letGo records that the rule may take a commit's files from now on.
func (t *training) letGo(commit Event) {
	t.History.record(t.anyGateway(t.repo), Event{Kind: Expire, Repo: t.repo, Loses: commit.Commit}, func(*Event) error { return nil })
}

// send is one try at a commit, and adds its marker to sent. Every try insists on the same parent, so at most one of them lands.
func (t *training) send(ctx context.Context, c trainer.Commit, sent map[string]bool) (landed bool) {
	h, client, main := t.History, t.anyGateway(t.repo), mainOf(t.repo)
	if len(sent) > 0 {
		if head := h.head(ctx, client, main, 2); head.Outcome == OK && sent[head.Marker] {
			t.head = head
			return true
		}
	}
	marker := t.newMarker()
	commit := stockmimic.Commit{Parent: t.head.Commit, Summary: c.Summary, Delete: c.Delete, Once: true}
	e := h.record(client, main.event(Upload), func(*Event) (err error) {
		sources := []stockmimic.Source{stockmimic.Bytes(markerPath, marker)}
		for _, f := range c.Add {
			sources = append(sources, stockmimic.Bytes(f.Path, f.Bytes()))
		}
		commit.Add, err = client.Upload(ctx, t.repo, sources)
		return err
	})
	if e.Outcome != OK {
		return false
	}
	e = main.event(Commit)
	e.Marker, e.Parent = stockmimic.BlobID(marker), commit.Parent
	e.Files = map[string]string{markerPath: e.Marker}
	for _, f := range t.branch {
		e.Files[f.Path] = fmt.Sprintf("%x", sha256.Sum256(f.Bytes()))
	}
	sent[e.Marker] = true
	e = h.record(client, e, func(e *Event) (err error) {
		e.Commit, err = client.Commit(ctx, t.repo, commit)
		return err
	})
	if e.Outcome == OK {
		t.head = e
	}
	return e.Outcome == OK
}
