package pull

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"

	"granary/internal/client/hubapi"
	"granary/internal/format/checkpoint"
)

// notWhole is a follower's refusal of a commit that lacks some of its weights.
type notWhole struct{ error }

// checkWhole tells the user what is wrong with the commit as a checkpoint. For a follower it fails if weights are missing.
// Only the files that the filter takes can show a flaw, so --exclude gets round one in a folder that nobody loads.
func (try *pullTry) checkWhole(ctx context.Context) error {
	if try.rev.Dataset {
		return nil
	}
	sizes, listed := map[string]int64{}, map[string]hubapi.File{}
	for _, e := range try.rev.All {
		sizes[e.Path], listed[e.Path] = e.Size, e
	}
	flaws, err := checkpoint.Check(sizes, func(path string) ([]byte, error) {
		if !try.rev.Filter.Takes(path) {
			return nil, nil
		}
		return try.readIndex(ctx, listed[path])
	})
	for _, flaw := range flaws {
		switch {
		case !try.rev.Filter.Takes(flaw.Path):
		case flaw.Incomplete && try.job.follows:
			return notWhole{fmt.Errorf("commit %.12s is not a whole checkpoint: %s", try.rev.Commit, flaw.Text)}
		default:
			try.Say(fmt.Sprintf("Warning: in commit %.12s, %s.", try.rev.Commit, flaw.Text))
		}
	}
	return err
}

// readIndex takes an index from the disk if it is there, since it can have megabytes and seldom changes.
func (try *pullTry) readIndex(ctx context.Context, index hubapi.File) ([]byte, error) {
	isRight := func(text []byte) bool { return fmt.Sprintf("%x", sha256.Sum256(text)) == index.SHA256 }
	for _, t := range try.targets {
		if t.InPlace && t.SHA256 == index.SHA256 {
			if text, _ := os.ReadFile(t.Final); isRight(text) {
				return text, nil
			}
		}
	}
	text, err := try.Hub.ReadFile(ctx, try.rev.Commit, index)
	if err == nil && !isRight(text) {
		err = fmt.Errorf("%q does not have the SHA-256 that the hub lists for it", index.Path)
	}
	return text, err
}
