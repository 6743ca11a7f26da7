package upkeep

import (
	"context"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/parallel"
	"granary/internal/rpc"
)

const (
	maxProblems = 1000
	walkFiles   = 1 << 10 // the most files that are read from one snapshot
)

// checkup is what one fsck has learnt, beyond what the catalog says.
type checkup struct {
	unreached map[catalog.NodeID]bool
	silent    map[storage.Location]bool // pieces that a deep check could not read
	broken    map[uint64]bool           // generations whose shards do not make the bundle
}

// fsck brings the catalog up to date with what nodes hold, and then judges each file by its weakest bundle.
func (l *leader) fsck(ctx context.Context, req leaderapi.FsckRequest) (r leaderapi.FsckReport, err error) {
	if err := l.confirm(ctx); err != nil {
		return r, err
	}
	bad, c := l.badPieces.Load(), checkup{silent: map[storage.Location]bool{}, broken: map[uint64]bool{}}
	if _, c.unreached, err = l.inventoryAll(ctx); err != nil {
		return r, err
	}
	unmended := l.Backups.Mend(ctx, req.Deep)
	l.failed("mending the backups", unmended)
	counted, err := l.recount(ctx)
	if err == nil {
		err = l.rescueAll(ctx, counted.unreadable)
	}
	if err != nil {
		return r, err
	}
	for from := uint64(1); req.Deep && from != 0; {
		var tasks []*task
		p := l.picture.Load()
		if from, err = l.walk(from, walkFiles, func(_ *catalog.View, g *storage.Generation) {
			tasks = append(tasks, p.check(g, leaderapi.Audit, p.readable(g, 0), rebuilt))
		}); err != nil {
			return r, err
		}
		for _, n := range p.nodes {
			if !n.up && n.ID != 0 && n.Role != storage.Gateway {
				c.unreached[n.ID] = true
			}
		}
		if err := l.auditDeeply(ctx, tasks, c); err != nil {
			return r, err
		}
	}
	if err := l.confirm(ctx); err != nil {
		return r, err
	}
	p := l.picture.Load()
	r = leaderapi.FsckReport{Bundles: p.bundles, BadPieces: l.badPieces.Load() - bad, Unreached: p.names(c.unreached), Problems: []leaderapi.FileProblem{}}
	if unmended != nil {
		r.BackupError = unmended.Error()
	}
	if err := l.read(func(v *catalog.View) { r.Backups = l.backupHealth(v, p) }); err != nil {
		return r, err
	}
	return r, l.judgeFiles(ctx, c, &r)
}

// auditDeeply runs the tasks, and again those whose stager could read enough shards and still gave no verdict.
func (l *leader) auditDeeply(ctx context.Context, tasks []*task, c checkup) error {
	const tries = 4
	var failure string
	for range tries {
		var again []*task
		l.auditAll(ctx, tasks, forOperator, func(t *task, r leaderapi.Result) {
			c.note(t, r)
			if r.Error != "" && !r.Broken && len(r.Good) >= storage.ShardsNeeded {
				t.failedOn = append(t.failedOn, r.Stager)
				again, failure = append(again, t), r.Error
			}
		})
		if tasks = again; len(tasks) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return rpc.Errorf(http.StatusConflict, "%d bundles could not be checked: %s", len(tasks), failure)
}

func (c checkup) note(t *task, r leaderapi.Result) {
	for _, at := range r.Silent {
		if len(c.silent) < windowPieces {
			c.silent[at] = true
		} else {
			c.unreached[at.Node] = true
		}
	}
	if r.Broken {
		c.broken[t.Gen] = true
	}
}

func (c checkup) health(p *picture, g *storage.Generation) storage.Health {
	return g.HealthBy(func(piece storage.Piece, index uint8) bool {
		at := storage.Location{Node: piece.Node, Gen: g.Ref.Gen, Attempt: piece.Attempt, Index: index}
		return p.reaches(piece) && !c.unreached[at.Node] && !c.silent[at] && (index == storage.CopyIndex || !c.broken[at.Gen])
	})
}

// slack is how many more pieces a bundle can lose. It is negative if the bundle cannot be rebuilt.
func slack(shards, copies int) int {
	if copies == 0 {
		return shards - storage.ShardsNeeded
	}
	return copies + max(shards-storage.ShardsNeeded, -1)
}

type weakFile struct {
	leaderapi.FileProblem
	repo catalog.RepoID
	sum  catalog.SHA256
}

func (l *leader) judgeFiles(ctx context.Context, c checkup, r *leaderapi.FsckReport) error {
	var weak []weakFile
	for next := new(weakFile); next != nil; {
		var batch []weakFile
		if err := l.read(func(v *catalog.View) { batch, next = committedFrom(v, *next) }); err != nil {
			return err
		}
		// Each bundle takes two scattered reads, so one core would need many minutes for a large catalog.
		p, parts := l.picture.Load(), slices.Collect(slices.Chunk(batch, walkFiles/32))
		if err := parallel.For(ctx, len(parts), spareCores(), func(ctx context.Context, i int) error {
			return l.readInTurn(ctx, len(parts[i]), func(v *catalog.View) {
				for j, f := range parts[i] {
					if files.IsCommitted(v, f.repo, f.sum) { // it may have been purged since it was listed
						parts[i][j].FileProblem = c.weakest(p, v, f.repo, f.sum)
					}
				}
			})
		}); err != nil {
			return err
		}
		for _, f := range batch {
			r.Files++
			if f.Lost {
				weak, r.Lost = append(weak, f), r.Lost+1
			} else if f.Bundle != "" {
				weak, r.AtRisk = append(weak, f), r.AtRisk+1
			}
		}
		slices.SortStableFunc(weak, func(a, b weakFile) int { return slack(a.Shards, a.Copies) - slack(b.Shards, b.Copies) })
		weak = weak[:min(len(weak), maxProblems)]
	}
	return l.read(func(v *catalog.View) {
		for _, f := range weak {
			f.Repo, f.Path = largefiles.NameFile(v, f.repo, f.sum)
			r.Problems = append(r.Problems, f.FileProblem)
		}
	})
}

// committedFrom lists a batch of committed files, from the given one on. next is nil at the end.
func committedFrom(v *catalog.View, from weakFile) (batch []weakFile, next *weakFile) {
	rows := 0
	for id, info := range files.ListCommitted(v, 0, from.repo, from.sum) {
		f := weakFile{repo: id, sum: info.SHA256}
		rows++
		if rows > walkFiles {
			return batch, &f
		}
		if _, exists := repos.ByID(v, id); exists { // otherwise it is deleted, and not yet released
			batch = append(batch, f)
		}
	}
	return batch, nil
}

// weakest finds the file's weakest bundle. It returns the zero FileProblem if none is short of pieces.
func (c checkup) weakest(p *picture, v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) (worst leaderapi.FileProblem) {
	found := false
	for hash, g := range files.Generations(v, repo, sum) {
		if h := c.health(p, &g); !h.Durable() && (!found || slack(h.AllShards(), h.Copies) < slack(worst.Shards, worst.Copies)) {
			worst, found = leaderapi.FileProblem{SHA256: sum.String(), Lost: !h.Readable(), Bundle: hash.String(), Shards: h.AllShards(), Copies: h.Copies}, true
		}
	}
	return worst
}
