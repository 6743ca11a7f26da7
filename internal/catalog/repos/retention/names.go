package retention

// This file says what retention reads from a file's path.

import (
	"path"
	"regexp"
	"strings"

	"granary/internal/catalog/repos"
	weights "granary/internal/format/checkpoint"
)

// isAside reports whether a file is part of no checkpoint, so that it may be committed at any time.
func isAside(name string) bool {
	base := path.Base(name)
	return base == repos.CardPath || base == ".gitattributes" || strings.Contains(base, ".tfevents.") || strings.HasSuffix(base, ".log")
}

var (
	hashInName = regexp.MustCompile(`[0-9a-f]{16,}`)
	number     = regexp.MustCompile(`(-of-)?\d+`)
)

// roleOf returns what a path has in common with that of the same file in the next checkpoint. It leaves out hashes and the step.
// If the path names no step, any number in it could be one, except a count of shards.
func roleOf(name string) (role string, hasStep bool) {
	step, role := weights.SplitStep(hashInName.ReplaceAllString(name, "\x00"))
	if step != nil {
		return role, true
	}
	return number.ReplaceAllStringFunc(role, func(n string) string {
		if n[0] == '-' {
			return n
		}
		return "\x00"
	}), false
}
