package keeper

import (
	"cmp"
	"context"
	"slices"

	"granary/internal/catalog"
)

const (
	maxProblems = 1000
	walkFiles   = 1 << 10 // read from one snapshot
)

// checkup is what an fsck has learnt that the catalog does not say.
type checkup struct {
	unreached map[catalog.NodeID]bool
	// unproven has the shards and copies that a deep check could read, for each
	// generation where that is fewer than the catalog counts.
	unproven map[uint64]catalog.Health
}

// fsck brings the catalog up to date with what nodes hold, and then judges each file by its weakest bundle.
func (s *spell) fsck(ctx context.Context, req FsckRequest) (r FsckReport, err error) {
	if err := s.confirm(ctx); err != nil {
		return r, err
	}
	bad, c := s.badPieces.Load(), checkup{unproven: map[uint64]catalog.Health{}}
	if _, c.unreached, err = s.inventoryAll(ctx); err != nil {
		return r, err
	}
	for from := uint64(1); req.Deep && from != 0; {
		var tasks []*task
		p := s.picture.Load()
		if from, err = s.walk(from, walkFiles, func(g *catalog.Generation) {
			tasks = append(tasks, p.check(g, Audit, p.readable(g, 0), true))
		}); err != nil {
			return r, err
		}
		if err := s.prove(ctx, tasks, c); err != nil {
			return r, err
		}
	}
	if err := s.confirm(ctx); err != nil {
		return r, err
	}
	p := s.picture.Load()
	r = FsckReport{Bundles: p.bundles, BadPieces: s.badPieces.Load() - bad, Unreached: p.names(c.unreached), Problems: []FileProblem{}}
	return r, s.judgeFiles(ctx, c, &r)
}

// prove reads bundles in full. One that seems unreadable is read again as it
// lies now: placement or repair may have moved it under the first reading.
func (s *spell) prove(ctx context.Context, tasks []*task, c checkup) error {
	for try := 0; try < 3 && len(tasks) > 0; try++ {
		var again []uint64
		s.auditAll(ctx, tasks, forOperator, func(t *task, r Result) {
			h := r.Health()
			if delete(c.unproven, t.Gen); len(r.Silent) > 0 || r.Broken {
				c.unproven[t.Gen] = h
			}
			if !h.Readable() {
				again = append(again, t.Gen)
			}
		})
		if tasks = nil; ctx.Err() != nil {
			return ctx.Err()
		}
		p := s.picture.Load()
		if err := s.read(func(v *catalog.View) {
			for _, gen := range again {
				if g, ok := v.Generation(gen); ok {
					tasks = append(tasks, p.check(&g, Audit, p.readable(&g, 0), true))
				}
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

func (c checkup) health(p *picture, g *catalog.Generation) catalog.Health {
	h := health(g, func(piece catalog.Piece) bool { return p.reaches(piece) && !c.unreached[piece.Node] })
	if proven, ok := c.unproven[g.Ref.Gen]; ok {
		return catalog.Health{Copies: min(h.Copies, proven.Copies), Shards: min(h.Shards, proven.Shards)}
	}
	return h
}

// slack is how many more losses a bundle can take, which is negative once it has had too many.
func slack(shards, copies int) int {
	if copies == 0 {
		return shards - catalog.ShardsNeeded
	}
	return copies + max(shards-catalog.ShardsNeeded, -1)
}

type weakFile struct {
	FileProblem
	repo catalog.RepoID
	sum  catalog.SHA256
}

func (s *spell) judgeFiles(ctx context.Context, c checkup, r *FsckReport) error {
	var weak []weakFile
	var repo catalog.RepoID
	var from catalog.SHA256
	for more := true; more; {
		more = false
		p, n := s.picture.Load(), 0
		if err := cmp.Or(ctx.Err(), s.read(func(v *catalog.View) {
			for id, info := range v.CommittedFiles(0, repo, from) {
				if n++; n > walkFiles {
					repo, from, more = id, info.SHA256, true
					return
				}
				r.Files++
				if problem, ok := c.weakest(p, v, id, info.SHA256); ok {
					if weak = append(weak, weakFile{problem, id, info.SHA256}); problem.Lost {
						r.Lost++
					} else {
						r.AtRisk++
					}
				}
			}
		})); err != nil {
			return err
		}
		slices.SortStableFunc(weak, func(a, b weakFile) int { return slack(a.Shards, a.Copies) - slack(b.Shards, b.Copies) })
		weak = weak[:min(len(weak), maxProblems)]
	}
	return s.read(func(v *catalog.View) {
		names := map[catalog.RepoID]catalog.FileNames{}
		for _, f := range weak {
			if _, ok := names[f.repo]; !ok {
				names[f.repo] = v.NameFiles(f.repo, func(sum catalog.SHA256) bool {
					return slices.ContainsFunc(weak, func(o weakFile) bool { return o.repo == f.repo && o.sum == sum })
				})
			}
			f.Repo, f.Path = names[f.repo].Repo, names[f.repo].Paths[f.sum]
			r.Problems = append(r.Problems, f.FileProblem)
		}
	})
}

// weakest finds the file's weakest bundle, if any is short of pieces.
func (c checkup) weakest(p *picture, v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) (worst FileProblem, found bool) {
	for hash, g := range v.FileGenerations(repo, sum) {
		if h := c.health(p, &g); !h.Durable() && (!found || slack(h.Shards, h.Copies) < slack(worst.Shards, worst.Copies)) {
			worst, found = FileProblem{SHA256: sum.String(), Lost: !h.Readable(), Bundle: hash.String(), Shards: h.Shards, Copies: h.Copies}, true
		}
	}
	return worst, found
}
