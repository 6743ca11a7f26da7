package retention

// This file says what retention reads from a file's path.

import (
	"path"
	"regexp"
	"strconv"
	"strings"

	"granary/internal/catalog/repos"
)

// isAside reports whether a file is part of no checkpoint, so that it may be committed at any time.
func isAside(name string) bool {
	base := path.Base(name)
	return base == repos.CardPath || base == ".gitattributes" || strings.Contains(base, ".tfevents.") || strings.HasSuffix(base, ".log")
}

// In each of these, the last group that matches is the step's number.
var (
	namedStep    = regexp.MustCompile(`(?i)(?:^|[^a-z])(?:step|epoch|iter|iteration)[-_=]?(\d+)|(?:^|[^a-z])(?:checkpoint|ckpt)[-_]?(\d+)[./]`)
	numberFolder = regexp.MustCompile(`(?:^|/)(\d+)/`)
)

// splitStep returns the numbers of the training step that a path is named after, if any, and the path without them.
func splitStep(name string) (step []int, rest string) {
	matches := namedStep.FindAllStringSubmatchIndex(name, -1)
	if matches == nil {
		matches = numberFolder.FindAllStringSubmatchIndex(name, 1)
	}
	done := 0
	for _, m := range matches {
		if m[len(m)-1] < 0 {
			m = m[:len(m)-2]
		}
		from, to := m[len(m)-2], m[len(m)-1]
		n, _ := strconv.Atoi(name[from:to]) // too large a number gives the largest
		step, rest, done = append(step, n), rest+name[done:from]+"\x00", to
	}
	return step, rest + name[done:]
}

var (
	hashInName = regexp.MustCompile(`[0-9a-f]{16,}`)
	number     = regexp.MustCompile(`(-of-)?\d+`)
)

// roleOf returns what a path has in common with that of the same file in the next checkpoint. It leaves out hashes and the step.
// If the path names no step, any number in it could be one, except a count of shards.
func roleOf(name string) (role string, hasStep bool) {
	step, role := splitStep(hashInName.ReplaceAllString(name, "\x00"))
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
