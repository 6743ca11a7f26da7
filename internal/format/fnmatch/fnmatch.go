// Package fnmatch matches paths against the patterns of --include, --exclude and --delete, as the stock client does.
//
// A command of the catalog uses it, so what a pattern matches may change only with the cluster's version.
package fnmatch

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// globToken matches the next token of a glob: a set of characters in brackets, or any one character.
var globToken = regexp.MustCompile(`(?s)\[!\][^\]]*\]|\[![^\]]+\]|\[[^!][^\]]*\]|.`)

// Any returns a function that reports whether a path matches any of the globs. It follows the stock client, which
// uses Python's fnmatch: * also matches a slash, and a pattern that ends in a slash matches all of a folder.
func Any(globs []string) func(path string) bool {
	var patterns []*regexp.Regexp
	for _, glob := range globs {
		// What does not compile, such as a pattern that is not UTF-8, matches nothing.
		if re, err := regexp.Compile(`(?s)^` + globToken.ReplaceAllStringFunc(normal(glob), translate) + `$`); err == nil {
			patterns = append(patterns, re)
		}
	}
	return func(path string) bool {
		path = strings.ReplaceAll(path, `\`, "/")
		return slices.ContainsFunc(patterns, func(re *regexp.Regexp) bool { return re.MatchString(path) })
	}
}

func normal(glob string) string {
	glob = strings.ReplaceAll(glob, `\`, "/")
	if strings.HasSuffix(glob, "/") {
		glob += "*"
	}
	return glob
}

// AllBelow is like Any, but its function takes a folder. It is true only if one of the globs matches every path below that.
func AllBelow(globs []string) func(folder string) bool {
	matches := Any(slices.DeleteFunc(slices.Clone(globs), func(glob string) bool { return !strings.HasSuffix(normal(glob), "*") }))
	return func(folder string) bool { return matches(folder + "/") }
}

// MayMatchBelow is false only if none of the globs matches any path below the folder.
func MayMatchBelow(globs []string, folder string) bool {
	folder = strings.ReplaceAll(folder, `\`, "/") + "/"
	return slices.ContainsFunc(globs, func(glob string) bool {
		start := normal(glob)
		if wildcard := strings.IndexAny(start, "*?["); wildcard >= 0 {
			start = start[:wildcard]
		}
		return strings.HasPrefix(folder, start) || strings.HasPrefix(start, folder)
	})
}

func translate(token string) string {
	switch {
	case token == "*":
		return ".*"
	case token == "?":
		return "."
	case strings.HasPrefix(token, "[!"):
		return "[^" + translateSet(token[2:len(token)-1]) + "]"
	case len(token) > 2 && token[0] == '[':
		return "[" + translateSet(token[1:len(token)-1]) + "]"
	}
	return regexp.QuoteMeta(token)
}

var setMember = regexp.MustCompile(`(?s).-.|.`)

// translateSet translates what is between the brackets of a set. A range such as z-a matches nothing, which could leave
// the set empty, and regexp refuses an empty set. So each set also gets a backslash, which Any has removed from
// every path.
func translateSet(set string) string {
	return `\\` + setMember.ReplaceAllStringFunc(set, func(m string) string {
		ends := []rune(m)
		if from, to := ends[0], ends[len(ends)-1]; from <= to {
			return fmt.Sprintf(`\x{%x}-\x{%x}`, from, to)
		}
		return ""
	})
}
