package pullapi

// This file has the routes of `granary release`.

import (
	"context"
	"encoding/hex"
	"net/http"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/format/progress"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/gateway/examine"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/purge"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/rollout"
	"granary/internal/must"
	"granary/internal/parallel"
)

const (
	releasePattern = "/api/release/{type}/{owner}/{name}"
	maxRelease     = 8 << 10
	atWorkEvery    = 20 * time.Second
)

// Release adds the routes that release a revision, and that show how far a tag's followers have come. Both are for writers.
func (s *Server) Release(mux api.Router, board *rollout.Board) {
	mux.Handle("POST "+releasePattern, s.routeFor(accounts.Write, func(c *call) error { return c.release(board) }))
	mux.Handle("GET "+releasePattern, s.routeFor(accounts.Write, func(c *call) error {
		query, cursor := c.Request.URL.Query(), ""
		if query.Has("after") {
			cursor = board.AwaitNews(c.Request.Context(), c.repo.ID, query.Get("after"))
		}
		name := query.Get("tag")
		tag, err := c.tag(name)
		if err != nil {
			return err
		}
		head := progress.Head{Commit: rollout.IDOrNone(tag.Commit), Prepared: rollout.IDOrNone(tag.Prepared), Serial: tag.Serial}
		named := rollout.MostNamed
		if api.Flag(query.Get("counts")) {
			named = 0
		}
		status := board.Tag(c.Request.Context(), c.repo.DisplayName(), c.repo.ID, name, head, named)
		status.Cursor = cursor
		return api.JSON(c.w, http.StatusOK, status)
	}))
}

func (c *call) tag(name string) (releasing.Tag, error) {
	if !refname.IsValid(name) {
		return releasing.Tag{}, revisions.RefuseName(name)
	}
	return api.Fresh(c.Lookup, releasing.GetTag{Repo: c.repo.ID, Name: name})
}

func (c *call) release(board *rollout.Board) error {
	var req progress.Release
	if err := api.ReadJSON(c.w, c.Request, maxRelease, &req); err != nil {
		return err
	}
	if req.Back == (req.Revision != "") || req.Back && req.Prepare {
		return api.Invalid("a release needs either a revision or back, and only a revision can be prepared")
	}
	tag, err := c.tag(req.Tag)
	if err != nil {
		return err
	}
	done, repeated := tag.AnswerTo(req.Request)
	if !repeated {
		if done, err = c.releaseLatest(req, tag, c.howLoaded(board, req, tag)); err != nil {
			return err
		}
	}
	return api.JSON(c.w, http.StatusOK, progress.Released{Commit: done.Commit.String(), Was: rollout.IDOrNone(done.Was)})
}

func (c *call) releaseOnce(req progress.Release, tag releasing.Tag, loaded releasing.Loaded) (done releasing.Released, _ error) {
	cmd := releasing.ReleaseTag{User: c.caller.ID, Repo: c.repo.ID, Tag: req.Tag, Back: req.Back, Prepare: req.Prepare,
		SeenSerial: req.SeenSerial, SeenLoaded: loaded, Request: req.Request, Force: req.Force}
	if req.SeenCommit != "" {
		if !gitobj.IsOid(req.SeenCommit) {
			return done, api.Invalid("a commit id has 40 hexadecimal digits")
		}
		cmd.SeenCommit = gitobj.Oid(must.Get(hex.DecodeString(req.SeenCommit)))
	}
	if req.Back {
		req.Revision = rollout.IDOrNone(tag.Before)
		if req.SeenSerial != tag.Serial {
			return done, releasing.Overtaken(req.Tag)
		} else if req.Revision == "" {
			return done, api.Invalid("the tag %s holds no earlier release to go back to: name a revision instead", req.Tag)
		}
	}
	at, err := api.Fresh(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: req.Revision})
	if err != nil {
		return done, err
	}
	reader := reporead.Reader{Lookup: c.Lookup, Source: c.reader, Repo: c.repo.ID}
	// A rollback or a prepared switch must not wait for hosts. Its commit has been examined before, and followers check it again.
	if !req.Back && at.ID != tag.Prepared {
		if err := c.examine(reader, at, tag.Commit, req.Force); err != nil {
			return done, err
		}
	}
	err = purge.IfWhole(reader, c.repo, at.ID.String(), func(_ string, purges int) (err error) {
		cmd.Commit, cmd.Purges = at.ID, purges
		done, err = api.Do(c.Lookup, cmd)
		return err
	})
	return done, err
}

// orForce ends the refusals that --force gets past.
const orForce = "or give --force if this is meant"

// examine refuses a commit that servers should not get. live is what they have, or zero.
func (c *call) examine(reader reporead.Reader, at revisions.Commit, live gitobj.Oid, force bool) error {
	isModel := c.repo.Type == repos.Model
	var flaws []checkpoint.Flaw
	if isModel {
		var err error
		if flaws, err = checkNoShardIsMissing(reader, at); err != nil {
			return err
		}
	}
	if force || at.ID == live {
		return nil
	}
	// The command checks this too. It is told first, so that nobody forces half an upload through for a lesser reason.
	if head, err := api.Fresh(c.Lookup, releasing.GetHead{Repo: c.repo.ID, Rev: at.ID.String()}); err != nil {
		return err
	} else if head.Unfinished != "" {
		return releasing.RefuseUnfinished(true, at.ID, head.Unfinished)
	}
	if isModel {
		if err := c.checkServersGetTheModel(reader, at, live); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(flaws, func(f checkpoint.Flaw) bool { return f.Doubtful }); i >= 0 {
		return api.Invalid("%s may not load: %s. Delete the index or upload its shards, %s", at.ID, flaws[i].Text, orForce)
	}
	return checkHasFiles(reader, at)
}

func checkHasFiles(reader reporead.Reader, at revisions.Commit) error {
	first, err := api.Forever(reader.Lookup, browsing.ListTree{Repo: reader.Repo, Root: at.Root, Limit: 2})
	if err != nil || slices.ContainsFunc(first.Entries, func(e trees.TreeEntry) bool { return e.Name != trees.AttributesPath }) {
		return err
	}
	return api.Invalid("%s has no files, so servers would get nothing. Release the branch or commit that was pushed to, %s", at.ID, orForce)
}

// checkNoShardIsMissing refuses a commit that is not a whole checkpoint. Otherwise it returns its lesser flaws.
func checkNoShardIsMissing(reader reporead.Reader, at revisions.Commit) ([]checkpoint.Flaw, error) {
	entries, err := reader.AllFiles(at, reporead.EntryMemory)
	if err != nil {
		return nil, err
	}
	files, written := map[string]checkpoint.Finding{}, map[string]uint64{}
	var readable []*trees.TreeEntry
	for e := range entries {
		files[e.Name] = (checkpoint.Finding{})
		if checkpoint.Concerns(e.Name) {
			written[e.Name] = e.Seq
		}
		if checkpoint.KindOf(e.Name) != checkpoint.Opaque {
			readable = append(readable, e)
		}
	}
	var mu sync.Mutex
	err = parallel.For(reader.Request.Context(), len(readable), examine.AtOnce, func(ctx context.Context, i int) error {
		e := readable[i]
		send, err := reader.Open(*e)
		if err != nil {
			return err
		}
		found, err := examine.File(ctx, checkpoint.KindOf(e.Name), e.Size, send)
		if err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		files[e.Name] = found
		return memory.Use(ctx, found.Memory())
	})
	if err != nil {
		return nil, err
	}
	flaws := checkpoint.CheckLoaded(files, written)
	if gap, found := checkpoint.FirstGap(flaws); found {
		return nil, api.Invalid("%s is not a whole checkpoint, so it cannot be released: %s", at.ID, gap.Text)
	}
	return flaws, nil
}
