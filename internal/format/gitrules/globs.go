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
	line    string // the whole line, if the rule came from a .gitattributes
}

// Memory returns the most bytes of memory that the rules take once they have been compiled and used.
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
	// Rules without a wildcard are found in these maps, by a file's name or by its whole path. Each value is the rule's
	// place, which is its index in rules plus one.
	names, paths map[string]int
	shadowed     []int // for each rule without a wildcard, the place of the previous rule with the same pattern, or zero
	wild         []wildRule
}

// wildRule is a rule with a wildcard. It is compiled to a regular expression when it is first needed. Those match in
// linear time, so no pattern can make matching slow.
type wildRule struct {
	place          int
	prefix, suffix string                // literal text with which any match must begin and end
	pattern        func() *regexp.Regexp // nil if it is malformed, and so matches nothing
	onlyFolder     bool
	anchored       bool // it is matched against the whole path, not the last part
}

// Compile prepares rules for matching.
func Compile(rules []Rule) *Set {
	s := &Set{rules: rules, names: map[string]int{}, paths: map[string]int{}, shadowed: make([]int, len(rules))}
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
			s.shadowed[i] = s.paths[glob]
			s.paths[glob] = i + 1
		default:
			s.shadowed[i] = s.names[glob]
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

// Spend is called with the cost of each piece of work, in steps of a few nanoseconds each. If it returns an error,
// matching stops with that error.
type Spend func(steps int) error

// Match returns the verdict of the rules on a file or folder. It fails only if spend does.
func (s *Set) Match(path string, folder bool, spend Spend) (Verdict, error) {
	if err := spend(len(path) + len(s.wild)); err != nil {
		return Unmatched, err
	}
	name := path[strings.LastIndexByte(path, '/')+1:]
	last := max(s.names[name], s.paths[path])
	for _, rule := range slices.Backward(s.wild) {
		if rule.place < last {
			break
		}
		matched, err := s.matchesWild(rule, path, name, folder, spend)
		if err != nil {
			return Unmatched, err
		}
		if matched {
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

// matchAll lists the places of all the rules that match a file, in order.
func (s *Set) matchAll(path string, spend Spend) (places []int, _ error) {
	if err := spend(len(path) + len(s.wild)); err != nil {
		return nil, err
	}
	name := path[strings.LastIndexByte(path, '/')+1:]
	for _, last := range []int{s.names[name], s.paths[path]} {
		for place := last; place != 0; place = s.shadowed[place-1] {
			places = append(places, place)
		}
	}
	for _, rule := range s.wild {
		matched, err := s.matchesWild(rule, path, name, false, spend)
		if err != nil {
			return nil, err
		}
		if matched {
			places = append(places, rule.place)
		}
	}
	slices.Sort(places)
	return places, spend(len(places))
}

func (s *Set) matchesWild(rule wildRule, path, name string, folder bool, spend Spend) (bool, error) {
	subject := name
	if rule.anchored {
		subject = path
	}
	if rule.onlyFolder && !folder || !strings.HasSuffix(subject, rule.suffix) || !strings.HasPrefix(subject, rule.prefix) {
		return false, nil
	}
	if err := spend(len(subject) * len(s.rules[rule.place-1].Glob)); err != nil {
		return false, err
	}
	pattern := rule.pattern()
	return pattern != nil && pattern.MatchString(byteByByte(subject)), nil
}
