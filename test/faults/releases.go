package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"granary/internal/client/stockmimic"
)

const (
	releasers = 2
	tagsKept  = 6 // by each releaser
)

// releaser makes releases in a repository that it shares with another: it branches off main, pushes
// to the branch, tags the result and deletes the branch. From then on only the tag keeps those
// files from cleanup, while main is squashed and the releaser asks to purge them.
type releaser struct {
	user
	repo, name string
	made       int
	tags       []Event // the Point of each, oldest first
	unwanted   []refToDelete
}

type refToDelete struct {
	ref
	kind string // "branch" or "tag", as in the API's paths
}

func (w *Workload) releasesRepo() string { return w.repo(organisation, "releases") }

func (r *releaser) run(ctx context.Context) {
	for ; ctx.Err() == nil; r.think(500 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(context.Background(), atHome)
		r.release(ctx)
		r.readTag(ctx)
		r.deleteUnwanted(ctx)
		cancel()
	}
}

func (r *releaser) deleteUnwanted(ctx context.Context) {
	r.unwanted = slices.DeleteFunc(r.unwanted, func(old refToDelete) bool { return ctx.Err() == nil && r.deleteRef(ctx, old).gone() })
}

// tag also gives up the oldest tag, if there are too many.
func (r *releaser) tag(ctx context.Context, c *stockmimic.Client, tag ref, commit Event) Event {
	e := r.point(ctx, c, tag, commit, "/tag/"+commit.Commit, object{"tag": tag.name})
	r.tags = append(r.tags, e)
	if len(r.tags) > tagsKept {
		r.unwanted, r.tags = append(r.unwanted, refToDelete{r.tags[0].ref(), "tag"}), r.tags[1:]
	}
	return e
}

// release stops at the first step that fails.
func (r *releaser) release(ctx context.Context) {
	r.made++
	c := r.anyGateway(r.repo)
	branch := refToDelete{ref{r.repo, fmt.Sprintf("branch-%s%d", r.name, r.made)}, "branch"}
	tag := ref{r.repo, fmt.Sprintf("tag-%s%d", r.name, r.made)}

	e := r.pushModel(ctx, c, mainOf(r.repo))
	if e.Kind != Commit || e.Outcome != OK {
		return
	}
	r.unwanted = append(r.unwanted, branch)
	if r.point(ctx, c, branch.ref, e, "/branch/"+branch.name, object{"startingPoint": e.Commit}).Outcome != OK {
		return
	}
	if r.rng.IntN(3) == 0 {
		r.History.squash(ctx, c, r.repo)
	}
	if e = r.pushModel(ctx, c, branch.ref); e.Kind != Commit || e.Outcome != OK {
		return
	}
	r.lookElsewhere(ctx, branch.ref)
	e = r.tag(ctx, c, tag, e)
	r.lookElsewhere(ctx, tag)
	if e.Outcome == OK && r.deleteRef(ctx, branch).gone() {
		r.unwanted = slices.DeleteFunc(r.unwanted, func(old refToDelete) bool { return old == branch })
		r.lookElsewhere(ctx, branch.ref)
		r.History.record(c, tag.event(Purge), func(*Event) error {
			return r.call(ctx, c, http.MethodPost, "/lfs-files/batch", object{"deletions": object{"sha": []string{e.Files[weightsPath]}, "rewriteHistory": false}})
		})
	}
}

func (r *releaser) lookElsewhere(ctx context.Context, at ref) {
	ctx, cancel := context.WithTimeout(ctx, away)
	defer cancel()
	r.History.head(ctx, r.anyGateway(r.repo), at, r.rng.IntN(3))
}

func (r *releaser) readTag(ctx context.Context) {
	if len(r.tags) == 0 {
		return
	}
	c, tag := r.anyGateway(r.repo), r.tags[r.rng.IntN(len(r.tags))].ref()
	if head := r.History.head(ctx, c, tag, 0); head.Outcome == OK {
		r.History.pull(ctx, c, tag, head.Commit, r.rng.IntN(2) == 0, nil)
	}
}

// point creates a ref at a commit, by a POST to the path.
func (r *releaser) point(ctx context.Context, c *stockmimic.Client, at ref, commit Event, path string, body object) Event {
	e := at.event(Point)
	e.Commit, e.Marker, e.Files = commit.Commit, commit.Marker, commit.Files
	return r.History.record(c, e, func(*Event) error { return r.call(ctx, c, http.MethodPost, path, body) })
}

func (r *releaser) deleteRef(ctx context.Context, old refToDelete) Event {
	c := r.anyGateway(r.repo)
	return r.History.record(c, old.event(Delete), func(*Event) error {
		return r.call(ctx, c, http.MethodDelete, "/"+old.kind+"/"+old.name, nil)
	})
}

type object = map[string]any

func (r *releaser) call(ctx context.Context, c *stockmimic.Client, method, path string, body any) error {
	return c.Do(ctx, c.API(stockmimic.StepRepo, method, "/api/models/"+r.repo+path, body), nil)
}
