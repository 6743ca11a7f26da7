package verify

import (
	"cmp"
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/parallel"
)

// slack is how many more pieces a bundle can lose. It is negative if the bundle cannot be rebuilt.
func slack(shards, copies int) int {
	if copies == 0 {
		return shards - storage.ShardsNeeded
	}
	return copies + max(shards-storage.ShardsNeeded, -1)
}

// worseFirst orders by slack, except that a certain loss comes before all else.
func worseFirst(a, b leaderapi.FileProblem) int {
	rank := func(f leaderapi.FileProblem) int {
		if f.Lost && !f.Unanswered {
			return 0
		}
		return 1
	}
	return cmp.Or(rank(a)-rank(b), slack(a.Shards, a.Copies)-slack(b.Shards, b.Copies))
}

// weakFile is a committed file, and what is wrong with it, if anything.
type weakFile struct {
	leaderapi.FileProblem
	repo catalog.RepoID
	sum  catalog.SHA256
}

// judgeFiles judges every committed file by its weakest bundle, and adds the counts and the worst files to the report.
func (k *Fsck) judgeFiles(ctx context.Context, c checkup, r *leaderapi.FsckReport) error {
	var weak []weakFile
	for next := new(weakFile); next != nil; {
		var batch []weakFile
		if err := k.tenure.Read(func(v *catalog.View) { batch, next = committedFrom(v, *next) }); err != nil {
			return err
		}
		// Each bundle takes two scattered reads, so one core would need many minutes for a large catalog.
		p, parts := k.health.Picture(), slices.Collect(slices.Chunk(batch, walkFiles/32))
		if err := parallel.For(ctx, len(parts), tenure.SpareCores(), func(ctx context.Context, i int) error {
			return k.tenure.ReadInTurn(ctx, len(parts[i]), func(v *catalog.View) {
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
				if f.Unanswered {
					r.Unanswered++
				}
			} else if f.Bundle != "" {
				weak, r.AtRisk = append(weak, f), r.AtRisk+1
			}
		}
		slices.SortStableFunc(weak, func(a, b weakFile) int { return worseFirst(a.FileProblem, b.FileProblem) })
		weak = weak[:min(len(weak), maxProblems)]
	}
	return k.tenure.Read(func(v *catalog.View) {
		inBuckets := pathsInBuckets(v, weak)
		for _, f := range weak {
			f.Repo, f.Path = largefiles.NameFile(v, f.repo, f.sum)
			f.Path = cmp.Or(f.Path, inBuckets[f.repo][f.sum])
			r.Problems = append(r.Problems, f.FileProblem)
		}
	})
}

// pathsInBuckets finds a path for each of the files that is in a bucket.
func pathsInBuckets(v *catalog.View, weak []weakFile) map[catalog.RepoID]map[catalog.SHA256]string {
	found := map[catalog.RepoID]map[catalog.SHA256]string{}
	for _, f := range weak {
		if found[f.repo] == nil {
			found[f.repo] = map[catalog.SHA256]string{}
		}
		found[f.repo][f.sum] = ""
	}
	for repo, wanted := range found {
		buckets.FindPaths(v, repo, wanted)
	}
	return found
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
		if repos.Exists(v, id) { // a deleted repository's file may not have been released yet
			batch = append(batch, f)
		}
	}
	return batch, nil
}

// weakest finds the file's weakest bundle. It returns the zero FileProblem if none is short of pieces. A patched bundle is
// as weak as its weakest carrier, and is lost if its patch is broken.
func (c checkup) weakest(p *fleet.Picture, v *catalog.View, repo catalog.RepoID, sum catalog.SHA256) (worst leaderapi.FileProblem) {
	for hash, own := range files.Generations(v, repo, sum) {
		judged := []storage.Generation{own}
		if own.Patch != nil && !c.broken[own.Ref.Gen] {
			judged = storage.Carriers(v, hash)
		}
		for _, g := range judged {
			h := c.health(p, &g)
			if h.Durable() {
				continue
			}
			problem := leaderapi.FileProblem{SHA256: sum.String(), Lost: !h.Readable(), Unanswered: !h.Readable() && !c.isLost(p, &g),
				Bundle: hash.String(), Shards: h.AllShards(), Copies: h.Copies}
			if worst.Bundle == "" || worseFirst(problem, worst) < 0 {
				worst = problem
			}
		}
	}
	return worst
}
