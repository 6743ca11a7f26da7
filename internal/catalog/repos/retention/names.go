package retention

// This file says what retention reads from a file's path. No answer depends on the history.

import (
	"path"
	"regexp"
	"strings"

	"granary/internal/catalog/repos"
	"granary/internal/format/checkpoint"
)

// isAside reports whether a file is part of no checkpoint, so that it may be committed at any time.
func isAside(name string) bool {
	base := path.Base(name)
	return base == repos.CardPath || base == ".gitattributes" || strings.Contains(base, ".tfevents.") || strings.HasSuffix(base, ".log")
}

// leftOut stands in a role for what differs from step to step. No path can contain it.
const leftOut = "\x00"

var (
	// resultName matches pictures, sound, video, tables and text, from which no job resumes.
	resultName = regexp.MustCompile(`(?i)\.(png|jpe?g|gif|webp|svg|pdf|wav|mp3|flac|ogg|mp4|webm|parquet|csv|jsonl|txt|html)$`)
	// epochAndBatch is how Composer names a step. By itself, "ep" is also the rank of an expert.
	epochAndBatch = regexp.MustCompile(`\bep(\d+)-ba(\d+)`)
	// ofOneStep matches the hashes that Orbax names a step's files by, and the scores that Lightning and Keras add.
	ofOneStep = regexp.MustCompile(`[0-9a-f]{16,}|((?:loss|acc|accuracy)[=_-]?|\b(?:val|test)_\w+[=_-])\d+\.\d+`)
)

// roleOf returns what a path has in common with that of the same file in other steps. Only a word makes a number a step.
// A bare one, as in 500/model.pt, may as well be a rank or a seed.
func roleOf(name string) string {
	step, role := checkpoint.SplitStep(epochAndBatch.ReplaceAllString(name, "epoch$1-step$2"))
	if step == nil || strings.Contains("/"+role, "/"+leftOut) {
		return name
	}
	run, rest, _ := strings.Cut(role, leftOut) // What comes before the step tells one run from another.
	return run + leftOut + ofOneStep.ReplaceAllString(rest, "${1}"+leftOut)
}

// folderOf returns a path up to its last slash.
func folderOf(name string) string {
	folder, _ := path.Split(name)
	return folder
}
