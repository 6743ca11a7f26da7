// Package gitrules matches paths against the patterns of .gitignore and .gitattributes, and writes the rules that git-lfs needs.
//
// The catalog's commands use it, so a change to what it matches, writes or spends needs a new cluster version.
package gitrules

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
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
	shadowed     []int // for each of those, the place of the one before it that is the same, or zero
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
			s.shadowed[i], s.paths[glob] = s.paths[glob], i+1
		default:
			s.shadowed[i], s.names[glob] = s.names[glob], i+1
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

// byteByByte makes each byte a character, since git matches bytes: to git, "?" is half of "é".
func byteByByte(text string) string {
	if !strings.ContainsFunc(text, func(c rune) bool { return c >= utf8.RuneSelf }) {
		return text
	}
	wide := make([]rune, len(text))
	for i := range wide {
		wide[i] = rune(text[i])
	}
	return string(wide)
}

func compileGlob(glob string) *regexp.Regexp {
	var re strings.Builder
	for rest := glob; rest != ""; {
		startsPart := len(rest) == len(glob) || glob[len(glob)-len(rest)-1] == '/'
		var ok bool
		switch after := strings.TrimLeft(rest, "*"); {
		case startsPart && strings.HasPrefix(rest, "**") && strings.HasPrefix(after, "/"):
			re.WriteString("(?:.*/)?")
			rest = after[1:]
		case startsPart && strings.HasPrefix(rest, "**") && (after == "" || strings.HasPrefix(after, `\/`)):
			re.WriteString(".*")
			rest = after
		case rest[0] == '*':
			re.WriteString("[^/]*")
			rest = after
		case rest[0] == '?':
			re.WriteString("[^/]")
			rest = rest[1:]
		case rest[0] == '[':
			var class byteClass
			if rest, ok = class.read(rest[1:]); !ok {
				return nil
			}
			re.WriteString(class.String())
		default:
			var c byte
			if c, rest, ok = cutByte(rest); !ok {
				return nil
			}
			re.WriteString(regexp.QuoteMeta(string(rune(c))))
		}
	}
	compiled, _ := regexp.Compile("(?s)^" + re.String() + "$")
	return compiled
}

// cutByte takes a pattern's first byte, which may be escaped.
func cutByte(glob string) (c byte, rest string, ok bool) {
	if glob = strings.TrimPrefix(glob, `\`); glob == "" {
		return 0, "", false
	}
	return glob[0], glob[1:], true
}

// byteClass is the bytes that a bracket expression matches.
type byteClass [256]bool

// namedClasses holds the classes such as [:alpha:].
var namedClasses = sync.OnceValue(func() map[string][]byte {
	classes := map[string][]byte{}
	for name := range strings.FieldsSeq("alnum alpha blank cntrl digit graph lower print punct space upper xdigit") {
		class := regexp.MustCompile("[[:" + name + ":]]")
		for c := range byte(utf8.RuneSelf) {
			if class.Match([]byte{c}) {
				classes[name] = append(classes[name], c)
			}
		}
	}
	return classes
})

// read takes what follows an opening bracket, and returns what follows the closing one.
func (class *byteClass) read(glob string) (rest string, ok bool) {
	negated := strings.HasPrefix(glob, "!") || strings.HasPrefix(glob, "^")
	if negated {
		glob = glob[1:]
	}
	for rest = glob; len(rest) == len(glob) || !strings.HasPrefix(rest, "]"); { // a bracket that comes first is a member
		if strings.HasPrefix(rest, "[:") {
			inside, after, _ := strings.Cut(rest[2:], "]")
			if name, named := strings.CutSuffix(inside, ":"); named {
				if namedClasses()[name] == nil {
					return "", false
				}
				for _, c := range namedClasses()[name] {
					class[c] = true
				}
				rest = after
				continue
			}
		}
		var from, to byte
		if from, rest, ok = cutByte(rest); ok && strings.HasPrefix(rest, "-") && !strings.HasPrefix(rest, "-]") {
			to, rest, ok = cutByte(rest[1:])
		}
		if !ok {
			return "", false
		}
		for c := int(from); c <= int(max(from, to)); c++ {
			class[c] = true
		}
	}
	for c := range class {
		class[c] = class[c] != negated && c != '/'
	}
	return rest[1:], true
}

// String is the class as a regular expression. An empty one has a character that stands for no byte.
func (class *byteClass) String() string {
	re := []byte(`[\x{100}`)
	for from := 0; from < len(class); from++ {
		if to := from; class[from] {
			for to+1 < len(class) && class[to+1] {
				to++
			}
			re, from = fmt.Appendf(re, `\x%02x-\x%02x`, from, to), to
		}
	}
	return string(re) + "]"
}
