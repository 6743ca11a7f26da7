package pull

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull/folder"
)

// newFilter takes the paths that match one of include, if that has any, and none of exclude.
func newFilter(include, exclude []string) folder.Filter {
	if len(include)+len(exclude) == 0 {
		return folder.Filter{}
	}
	included, excluded := matcher(include), matcher(exclude)
	name := sha256.Sum256(fmt.Appendf(nil, "%q %q", slices.Sorted(slices.Values(include)), slices.Sorted(slices.Values(exclude))))
	return folder.Filter{
		Name:     fmt.Sprintf("%x", name[:8]),
		Excludes: func(path string) bool { return len(include) > 0 && !included(path) || excluded(path) },
	}
}

// choose returns the entries that the filter takes.
func choose(all []hubapi.File, filter folder.Filter) []hubapi.File {
	return slices.DeleteFunc(slices.Clone(all), func(e hubapi.File) bool { return !filter.Takes(e.Path) })
}

// globToken is a wildcard, a set of characters, or one other character.
var globToken = regexp.MustCompile(`(?s)\[!\][^\]]*\]|\[![^\]]+\]|\[[^!][^\]]*\]|.`)

// matcher follows the stock client, and so Python's fnmatch: * also matches a slash, and a pattern
// that ends in a slash is a whole folder.
func matcher(globs []string) func(path string) bool {
	var patterns []*regexp.Regexp
	for _, glob := range globs {
		if glob = strings.ReplaceAll(glob, `\`, "/"); strings.HasSuffix(glob, "/") {
			glob += "*"
		}
		// What does not compile, such as a pattern that is not UTF-8, matches nothing.
		if re, err := regexp.Compile(`(?s)^` + globToken.ReplaceAllStringFunc(glob, translate) + `$`); err == nil {
			patterns = append(patterns, re)
		}
	}
	return func(path string) bool {
		path = strings.ReplaceAll(path, `\`, "/")
		return slices.ContainsFunc(patterns, func(re *regexp.Regexp) bool { return re.MatchString(path) })
	}
}

func translate(token string) string {
	switch {
	case token == "*":
		return ".*"
	case token == "?":
		return "."
	case strings.HasPrefix(token, "[!"):
		return "[^" + members(token[2:len(token)-1]) + "]"
	case len(token) > 2 && token[0] == '[':
		return "[" + members(token[1:len(token)-1]) + "]"
	}
	return regexp.QuoteMeta(token)
}

var member = regexp.MustCompile(`(?s).-.|.`)

// members translates the inside of a set. A range such as z-a is empty, and a set must not be, so each has a backslash, which no path has.
func members(set string) string {
	return `\\` + member.ReplaceAllStringFunc(set, func(m string) string {
		ends := []rune(m)
		if from, to := ends[0], ends[len(ends)-1]; from <= to {
			return fmt.Sprintf(`\x{%x}-\x{%x}`, from, to)
		}
		return ""
	})
}
