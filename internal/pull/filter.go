package pull

import (
	"regexp"
	"slices"
	"strings"

	"granary/internal/pull/hubcall"
)

// choose returns the entries that match one of include, if that has any, and none of exclude.
func choose(all []hubcall.Entry, include, exclude []string) []hubcall.Entry {
	included, excluded := matcher(include), matcher(exclude)
	return slices.DeleteFunc(slices.Clone(all), func(e hubcall.Entry) bool {
		return len(include) > 0 && !included(e.Path) || excluded(e.Path)
	})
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
		// What does not compile, such as the range [z-a], matches nothing.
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
		return "[^" + regexp.QuoteMeta(token[2:len(token)-1]) + "]"
	case len(token) > 2 && token[0] == '[':
		return "[" + regexp.QuoteMeta(token[1:len(token)-1]) + "]"
	}
	return regexp.QuoteMeta(token)
}
