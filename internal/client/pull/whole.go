package pull

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"granary/internal/client/hubapi"
	"granary/internal/format/checkpoint"
)

// notWhole is a follower's refusal of a commit that lacks some of its weights.
type notWhole struct{ error }

// checkWhole tells the user what is wrong with the commit as a checkpoint. For a follower it fails if weights are missing.
// Only the files that the filter takes can show a flaw, so --exclude gets round one in a folder that nobody loads.
// A follower calls it before the files are fetched too, when it goes only by their names and indexes.
func (try *pullTry) checkWhole(ctx context.Context) error {
	if try.memory != nil && len(try.targets) == 0 { // A model's server may start before the trainer's first step.
		return notWhole{fmt.Errorf("commit %.12s has no safetensors files outside its folders", try.rev.Commit)}
	}
	fetched := len(try.files) > 0
	if try.rev.Dataset || !fetched && !try.job.follows {
		return nil
	}
	files, err := try.examine(ctx)
	if err != nil {
		return err
	}
	written := map[string]uint64{}
	for _, e := range try.rev.All {
		written[e.Path] = e.Written
	}
	for _, flaw := range checkpoint.CheckLoaded(files, written) {
		switch {
		case !try.rev.Filter.Takes(flaw.Path):
		case flaw.Incomplete && try.job.follows:
			return notWhole{fmt.Errorf("commit %.12s is not a whole checkpoint: %s", try.rev.Commit, flaw.Text)}
		case fetched:
			try.Say(fmt.Sprintf("Warning: in commit %.12s, %s.", try.rev.Commit, flaw.Text))
		}
	}
	return nil
}

// examine returns what is known of each of the commit's files.
func (try *pullTry) examine(ctx context.Context) (map[string]checkpoint.Finding, error) {
	files := map[string]checkpoint.Finding{}
	for _, e := range try.rev.All {
		files[e.Path] = checkpoint.Finding{}
		if len(try.files) == 0 && checkpoint.KindOf(e.Path) == checkpoint.Index && e.Size <= checkpoint.MaxIndexSize && try.rev.Filter.Takes(e.Path) {
			text, err := try.readIndex(ctx, e)
			if err != nil {
				return nil, err
			}
			files[e.Path] = checkpoint.Index.ExamineBytes(text)
		}
	}
	for _, f := range try.files {
		kind := checkpoint.KindOf(f.Name)
		if kind == checkpoint.Opaque {
			continue
		}
		opened, err := f.Open()
		if err != nil {
			return nil, err
		}
		files[f.Name], err = kind.Examine(opened, f.Size)
		if err := errors.Join(err, opened.Close()); err != nil {
			return nil, err
		}
	}
	return files, nil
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
