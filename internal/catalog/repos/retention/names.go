package retention

// This file says what retention reads from a file's path.

import (
	"path"
	"regexp"
	"slices"
	"strconv"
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
	// exportName matches the formats to which a model is exported for serving. Such a file is a model by itself.
	exportName = regexp.MustCompile(`\.(gguf|onnx|tflite)`)
	// epochAndBatch is how Composer names a step. By itself, "ep" is also the rank of an expert.
	epochAndBatch = regexp.MustCompile(`\bep(\d+)-ba(\d+)`)
	// wholeNumber captures a number that is no part of a size such as 7b, of a fraction, or of a shard's "1-of-2".
	wholeNumber = regexp.MustCompile(`\d+-of-\d+|\d+(?:\.\d+)+|\d+[A-Za-z]|(\d+)`)
	// ofOneStep matches the hashes that Orbax names a step's files by, and the scores that Lightning and Keras add.
	ofOneStep = regexp.MustCompile(`[0-9a-f]{16,}|((?:loss|acc|accuracy)[=_-]?|\b(?:val|test)_\w+[=_-])\d+\.\d+`)
	// subfolder matches what follows the folder of a step, or starts at the folder of a rank.
	subfolder = regexp.MustCompile(`(\x00[^/]*/).*|(^|/)(?i:rank|node|worker|host|shard)[-_=]?\d+/.*`)
)

// reading is one way to find a step in a path.
type reading struct {
	role string // what the path has in common with that of the same file in other steps
	step []int
	// rises is how often the number must have risen to be a step. It is zero if a word calls it one. A bare number, as in
	// 500/model.pt or model500.pt, may as well be a rank or a seed.
	rises int
	// shared says that several files of one step can have this role.
	shared bool
}

// mostReadings bounds what a path with many numbers costs.
const mostReadings = 4

// readingsOf lists the ways to find a step in a path, the likeliest first.
func readingsOf(name string) (out []reading) {
	add := func(role string, step []int, rises int) {
		// What comes before the step tells one run from another.
		run, rest, _ := strings.Cut(role, leftOut)
		common := run + leftOut + ofOneStep.ReplaceAllString(rest, "${1}"+leftOut)
		if len(out) < mostReadings {
			out = append(out, reading{common, step, rises, common != role})
		}
	}
	if step, role := checkpoint.SplitStep(epochAndBatch.ReplaceAllString(name, "epoch$1-step$2")); step != nil && !strings.Contains("/"+role, "/"+leftOut) {
		add(role, step, 0)
		return out
	}
	folder, _ := path.Split(name)
	numbers := wholeNumber.FindAllStringSubmatchIndex(strings.TrimSuffix(name, path.Ext(name)), -1)
	addBare := func(rises int, fits func(from, to int) bool) {
		for _, m := range slices.Backward(numbers) {
			if from, to := m[2], m[3]; from >= 0 && fits(from, to) {
				step, _ := strconv.Atoi(name[from:to]) // Too large a number gives the largest.
				add(name[:from]+leftOut+name[to:], []int{step}, rises)
			}
		}
	}
	addBare(1, func(from, to int) bool {
		return to < len(folder) && name[to] == '/' && (from == 0 || name[from-1] == '/')
	})
	// One rise in a file's own name says little, as from int4 to int8.
	addBare(2, func(from, _ int) bool { return from >= len(folder) && path.Ext(name) != "" })
	return out
}

// placeOf is equal for the roles of large files that could be the weights of one model. They lie in one folder, or in its
// folders for ranks. An adapter is not its model.
func placeOf(role string) string {
	folder, _ := path.Split(role)
	return subfolder.ReplaceAllString(folder, "$1$2") + strconv.FormatBool(checkpoint.IsAdapter(role))
}

// modelOf names the model whose weights a file is, and is empty for any other file.
func modelOf(name, role string) string {
	if checkpoint.IsWeights(name) || path.Ext(name) == ".distcp" && !checkpoint.ChangesAtEachStep(name) {
		return placeOf(role) + exportName.FindString(path.Base(name))
	}
	return ""
}
