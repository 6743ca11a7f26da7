package retention

// This file says what retention reads from a file's path.

import (
	"path"
	"regexp"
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
	lastNumber = regexp.MustCompile(`(?:^|[/_-])(of-)?(\d+)(?:\.[A-Za-z]\w*)+$`)
	// ofOneStep matches the hashes that Orbax names a step's files by, and the scores that Lightning and Keras add.
	ofOneStep = regexp.MustCompile(`[0-9a-f]{16,}|((?:loss|acc|accuracy)[=_-]?)\d+\.\d+`)
	// subfolder matches what follows the folder of a step, or starts at the folder of a rank.
	subfolder = regexp.MustCompile(`(\x00[^/]*/).*|(^|/)(?i:rank|node|worker|host|shard)[-_=]?\d+/.*`)
)

// stepName is a path, taken apart.
type stepName struct {
	role string // what it has in common with the path of the same file in other steps
	step []int  // nil if it names none
	// bare says that no word calls the number a step, as in 500/model.pt or model_500.pt. It may as well be a rank or a seed.
	bare bool
	// shared says that several files of one step can have this role.
	shared bool
}

func splitName(name string) (n stepName) {
	n.step, n.role = checkpoint.SplitStep(name)
	n.bare = strings.Contains("/"+n.role, "/"+leftOut)
	if n.step == nil {
		m := lastNumber.FindStringSubmatchIndex(name)
		if m == nil || m[2] >= 0 {
			return n
		}
		step, _ := strconv.Atoi(name[m[4]:m[5]]) // Too large a number gives the largest.
		n = stepName{role: name[:m[4]] + leftOut + name[m[5]:], step: []int{step}, bare: true}
	}
	// What comes before the step tells one run from another.
	run, rest, _ := strings.Cut(n.role, leftOut)
	role := run + leftOut + ofOneStep.ReplaceAllString(rest, "${1}"+leftOut)
	n.role, n.shared = role, role != n.role
	return n
}

// peersOf is equal for the roles of large files that could be shards of one thing. They have one ending, and lie in one folder
// or in its folders for ranks. An adapter is no shard of its model.
func peersOf(role string) string {
	folder, _ := path.Split(role)
	return subfolder.ReplaceAllString(folder, "$1$2") + path.Ext(role) + strconv.FormatBool(checkpoint.IsAdapter(role))
}
