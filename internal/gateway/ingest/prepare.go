package ingest

import (
	"context"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/gateway/upload"
)

// indexWithin bounds the indexing that follows a commit. Dedup only finds older files without it.
const indexWithin = time.Minute

// Prepare does most of the work of committing these files, in steps that hold up no other command for
// long. It leaves any refusal to the commit. Call Index once that has succeeded.
func Prepare(ctx context.Context, c *remote.Client, to upload.Target, sums []catalog.SHA256) error {
	err := inSteps(ctx, c, sums, func(some []catalog.SHA256, resume bool) catalog.Command[files.Stepped] {
		return files.PrepareFiles{User: to.User, Repo: to.Repo, SHA256s: some, Resume: resume}
	})
	if catalog.CodeOf(err) != "" {
		return nil
	}
	return err
}

// Index finishes the commit of prepared files in the background.
func Index(c *remote.Client, repo catalog.RepoID, sums []catalog.SHA256) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), indexWithin)
		defer cancel()
		_ = inSteps(ctx, c, sums, func(some []catalog.SHA256, _ bool) catalog.Command[files.Stepped] {
			return files.IndexFiles{Repo: repo, SHA256s: some}
		})
	}()
}

// inSteps sends a command until it is done with all the files. Before version 2 the commit does everything.
func inSteps(ctx context.Context, c *remote.Client, sums []catalog.SHA256, step func([]catalog.SHA256, bool) catalog.Command[files.Stepped]) (err error) {
	for last := (files.Stepped{}); len(sums) > 0 && err == nil; sums = sums[last.Done:] {
		last, err = remote.Do(remote.InAnyOrder(ctx), c, step(sums[:min(len(sums), files.StepFiles)], last.Resume))
	}
	return err
}
