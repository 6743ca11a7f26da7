package importer

import (
	"context"
	"fmt"

	"granary/internal/client/hubapi"
	"granary/internal/parallel"
)

// Lost returns the files that the hub has lost from its copy of a commit of the source. It looks at each content only once in a job.
func (j *Job) Lost(ctx context.Context, source string) ([]hubapi.File, error) {
	files, err := j.To.FilesWithSHA256(ctx, source)
	if err != nil {
		return nil, err
	}
	var unseen []hubapi.File
	for _, f := range files {
		if _, seen := j.lookedAt.LoadOrStore(f.SHA256, nil); !seen {
			unseen = append(unseen, f)
		}
	}
	return j.To.LostAmong(ctx, unseen)
}

// Heal uploads again the files that Lost has returned, which heals every revision that has them.
func (j *Job) Heal(ctx context.Context, source string, lost []hubapi.File) error {
	err := parallel.For(ctx, len(lost), filesAtOnce, func(ctx context.Context, i int) error {
		if err := j.To.UploadLFS(ctx, workBranch, lost[i], j.ranges(source, lost[i])); err != nil {
			return fmt.Errorf("%q is lost here, and could not be copied again: %w", lost[i].Path, err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if lost, err = j.To.LostAmong(ctx, lost); len(lost) > 0 {
		return fmt.Errorf("%q is lost here, and copying it again has not healed it", lost[0].Path)
	}
	return err
}

// healCopy heals the copy of one commit, if it needs that.
func (j *Job) healCopy(ctx context.Context, source string) error {
	lost, err := j.Lost(ctx, source)
	if len(lost) == 0 {
		return err
	}
	j.Say(fmt.Sprintf("Copying the lost files of %s at %.7s again", j.From.Repo, source))
	return j.Heal(ctx, source, lost)
}
