package ingest

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/upload"
)

// indexWithin bounds the indexing that follows a commit. If that does not finish, the only loss is that dedup
// queries do not find the new files.
const indexWithin = time.Minute

// Prepare does most of the catalog's work for committing these files, in small steps, so that the commit does not
// delay other commands for long. If a step is refused it returns nil, because the commit will be refused for the
// same reason. Call Index once the commit has succeeded.
func Prepare(ctx context.Context, c *remote.Client, to upload.Target, sums []catalog.SHA256) error {
	err := inSteps(ctx, c, sums, func(some []catalog.SHA256, resume bool) catalog.Command[files.Stepped] {
		return files.PrepareFiles{User: to.User, Repo: to.Repo, SHA256s: some, Resume: resume}
	})
	if catalog.CodeOf(err) != "" {
		return nil
	}
	return err
}

// Index adds files that were prepared and then committed to the dedup index. It works in the background.
func Index(c *remote.Client, repo catalog.RepoID, sums []catalog.SHA256) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), indexWithin)
		defer cancel()
		_ = inSteps(ctx, c, sums, func(some []catalog.SHA256, _ bool) catalog.Command[files.Stepped] {
			return files.IndexFiles{Repo: repo, SHA256s: some}
		})
	}()
}

// inSteps sends the command that step makes, again and again, until it has dealt with all the files.
func inSteps(ctx context.Context, c *remote.Client, sums []catalog.SHA256, step func([]catalog.SHA256, bool) catalog.Command[files.Stepped]) (err error) {
	for last := (files.Stepped{}); len(sums) > 0 && err == nil; sums = sums[last.Done:] {
		last, err = remote.Do(remote.InAnyOrder(ctx), c, step(sums[:min(len(sums), files.StepFiles)], last.Resume))
	}
	return err
}
