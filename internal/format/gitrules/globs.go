// Package gitrules matches paths against the patterns of .gitignore and .gitattributes, and writes the rules that git-lfs needs.
//
// The catalog's commands use it, so a change to what it matches, writes or spends needs a new cluster version.
package gitrules

import (
	"regexp"
	"slices"
	"strings"
	"sync"
)

// Limits of a file of rules.
const (
	MaxFile = 256 << 10
	MaxLine = 2<<10 - 1 // git ignores a longer line of .gitattributes
)

// Rule is one pattern.
type Rule struct {
	Glob    string
	Negated bool
	line    string // of a .gitattributes
}

// Memory is the most that rules take once they are compiled and have been run.
func Memory(rules []Rule) (size int64) {
	const perRule, perByte = 2 << 10, 256
	for _, rule := range rules {
		size += int64(perRule + perByte*len(rule.Glob))
	}
	return size
}

// Set is a list of rules, ready for matching. It is safe for concurrent use.
type Set struct {
	rules []Rule
	// Rules with no wildcard are looked up. The values are their places in rules, counted from one.
	names, paths map[string]int
	wild         []wildRule
}

// A wildRule becomes a regular expression when it is first needed, so that none takes more than linear time.
type wildRule struct {
	place          int
	prefix, suffix string                // of whatever it matches
	pattern        func() *regexp.Regexp // nil if it is malformed, and so matches nothing
	onlyFolder     bool
	anchored       bool // it is matched against the whole path, not the last part
}

// Compile prepares rules for matching.
func Compile(rules []Rule) *Set {
	s := &Set{rules: rules, names: map[string]int{}, paths: map[string]int{}}
	for i, rule := range rules {
		glob, onlyFolder := strings.CutSuffix(rule.Glob, "/")
		anchored := strings.Contains(glob, "/")
		glob = strings.TrimPrefix(glob, "/")
		switch wildcard := strings.IndexAny(glob, `*?[\`); {
		case wildcard >= 0 || onlyFolder:
			s.wild = append(s.wild, wildRule{place: i + 1, onlyFolder: onlyFolder, anchored: anchored,
				prefix: glob[:max(wildcard, 0)], suffix: glob[strings.LastIndexAny(glob, `*?]\/`)+1:],
				pattern: sync.OnceValue(func() *regexp.Regexp { return compileGlob(glob) })})
		case anchored:
			s.paths[glob] = i + 1
		default:
			s.names[glob] = i + 1
		}
	}
	return s
}

// Verdict is what the last rule that matches a path says.
type Verdict int

// The verdicts.
const (
	Unmatched Verdict = iota
	Matched
	Negated
)

// Spend is told of work, in steps of a few nanoseconds. Its error ends the matching.
type Spend func(steps int) error

// Match judges a file or folder. It fails only if spend does.
func (s *Set) Match(path string, folder bool, spend Spend) (Verdict, error) {
	if err := spend(len(path) + len(s.wild)); err != nil {
		return Unmatched, err
	}
	name := path[strings.LastIndexByte(path, '/')+1:]
	last := max(s.names[name], s.paths[path])
	for _, rule := range slices.Backward(s.wild) {
		subject := name
		if rule.place < last {
			break
		} else if rule.anchored {
			subject = path
		}
		if rule.onlyFolder && !folder || !strings.HasSuffix(subject, rule.suffix) || !strings.HasPrefix(subject, rule.prefix) {
			continue
		}
		if err := spend(len(subject) * len(s.rules[rule.place-1].Glob)); err != nil {
			return Unmatched, err
		}
		if pattern := rule.pattern(); pattern != nil && pattern.MatchString(subject) {
			last = rule.place
		}
	}
	switch {
	case last == 0:
		return Unmatched, nil
	case s.rules[last-1].Negated:
		return Negated, nil
	}
	return Matched, nil
}

var globToken = regexp.MustCompile(`(?s)\*+|\\.|\[[!^]?\]?(?:\[:[a-z]+:\]|\\.|[^\]\\])*\]|.`)

func compileGlob(glob string) *regexp.Regexp {
	var re strings.Builder
	tokens := globToken.FindAllString(glob, -1)
	for i := 0; i < len(tokens); i++ {
		token := tokens[i]
		wholePart := strings.HasPrefix(token, "**") && (i == 0 || tokens[i-1] == "/")
		switch {
		case wholePart && i+1 == len(tokens):
			re.WriteString(".*")
		case wholePart && tokens[i+1] == "/":
			re.WriteString("(?:.*/)?")
			i++
		case token[0] == '*':
			re.WriteString("[^/]*")
		case token == "?":
			re.WriteString("[^/]")
		case token == "[" || token == `\`:
			return nil
		case token[0] == '[':
			re.WriteString(globClass(token[1 : len(token)-1]))
		default:
			re.WriteString(regexp.QuoteMeta(strings.TrimPrefix(token, `\`)))
		}
	}
	compiled, _ := regexp.Compile("(?s)^" + re.String() + "$")
	return compiled
}

var escapedLetter = regexp.MustCompile(`(\\\\)|\\([^[:punct:]])`)

// globClass translates the inside of a bracket expression.
func globClass(set string) string {
	set = escapedLetter.ReplaceAllString(set, "$1$2")
	if strings.HasPrefix(set, "!") || strings.HasPrefix(set, "^") {
		rest := set[1:]
		if strings.HasPrefix(rest, "]") || strings.HasPrefix(rest, "-") {
			rest = `\` + rest
		}
		return "[^/" + rest + "]"
	}
	return "[" + set + "]"
}
