package checkpoint

// This file finds the training step in a file's path.

import (
	"regexp"
	"strconv"
)

// In each of these, the last group that matches is the step's number.
var (
	namedStep    = regexp.MustCompile(`(?i)(?:^|[^a-z])(?:step|epoch|iter|iteration)[-_=]?(\d+)|(?:^|[^a-z])(?:checkpoint|ckpt)[-_]?(\d+)[./]`)
	numberFolder = regexp.MustCompile(`(?:^|/)(\d+)/`)
)

// SplitStep returns the numbers of the training step that a path is named after, if any, and the path without them.
func SplitStep(name string) (step []int, rest string) {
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
