package ingest

import (
	"context"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/format/xet"
	"granary/internal/parallel"
	"granary/internal/upload"
)

const (
	// backgroundWithin bounds the steps that nobody waits for. If preparing does not finish, the commit does the rest. If
	// indexing does not, the only loss is that dedup queries do not find the new files.
	backgroundWithin = time.Minute
	// stepsAtOnce lets the steps before a commit share rounds of the log.
	stepsAtOnce = 8
)

// Prepare does most of the catalog's work for committing these files, in small steps, so that the commit does not
// delay other commands for long. If a step is refused it returns nil, because the commit will be refused for the
// same reason. Call Index once the commit has succeeded.
func Prepare(ctx context.Context, c *remote.Client, to upload.Target, sums []catalog.SHA256) error {
	if len(sums) == 0 {
		return nil
	}
	step := func(some []catalog.SHA256, resume bool) catalog.Command[files.Stepped] {
		return files.PrepareFiles{User: to.User, Repo: to.Repo, SHA256s: some, Resume: resume}
	}
	// One step is enough for most commits, and for 64 files that have been prepared already.
	first, err := takeStep(ctx, c, sums, false, step)
	if left := sums[first.Done:]; err == nil && len(left) > 0 {
		lists := slices.Collect(slices.Chunk(left, (len(left)+stepsAtOnce-1)/stepsAtOnce))
		err = parallel.For(ctx, len(lists), stepsAtOnce, func(ctx context.Context, i int) error {
			return inSteps(ctx, c, lists[i], first.Resume && i == 0, step)
		})
	}
	if catalog.CodeOf(err) != "" {
		return nil
	}
	return err
}

// prepareAhead prepares the files of a step as they are recorded, so that little is left to do after its last rank.
func (s *Store) prepareAhead(ctx context.Context, to upload.Target, recorded []*files.Located) {
	var large []catalog.SHA256
	for _, f := range recorded {
		if f.Size >= files.PrepareFrom && slices.ContainsFunc(f.Bundles, func(hash xet.Hash) bool { return s.hasher.HasShortcut(to.Repo, hash) }) {
			large = append(large, f.SHA256)
		}
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), backgroundWithin)
		defer cancel()
		_ = Prepare(ctx, s.cluster, to, large)
	}()
}

// Index adds files that were prepared and then committed to the dedup index. It works in the background.
func Index(c *remote.Client, repo catalog.RepoID, sums []catalog.SHA256) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), backgroundWithin)
		defer cancel()
		_ = inSteps(ctx, c, sums, false, func(some []catalog.SHA256, _ bool) catalog.Command[files.Stepped] {
			return files.IndexFiles{Repo: repo, SHA256s: some}
		})
	}()
}

// stepper makes the command for some files. resume is as in files.PrepareFiles.
type stepper func(some []catalog.SHA256, resume bool) catalog.Command[files.Stepped]

func takeStep(ctx context.Context, c *remote.Client, sums []catalog.SHA256, resume bool, step stepper) (files.Stepped, error) {
	return remote.Do(remote.InAnyOrder(ctx), c, step(sums[:min(len(sums), files.StepFiles)], resume))
}

// inSteps sends the command that step makes, again and again, until it has dealt with all the files.
func inSteps(ctx context.Context, c *remote.Client, sums []catalog.SHA256, resume bool, step stepper) (err error) {
	for last := (files.Stepped{Resume: resume}); len(sums) > 0 && err == nil; sums = sums[last.Done:] {
		last, err = takeStep(ctx, c, sums, last.Resume, step)
	}
	return err
}
