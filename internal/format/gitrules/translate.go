package gitrules

// This file translates git's globs into regular expressions.

import (
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode/utf8"
)

// byteByByte turns each byte of text into a character of its own, because git matches bytes while regexp matches
// characters. To git, "?" matches half of "é".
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

// String returns the class as a regular expression. It always includes a character that no byte becomes, because regexp
// refuses an empty class.
func (class *byteClass) String() string {
	re := []byte(`[\x{100}`)
	for from := 0; from < len(class); from++ {
		if class[from] {
			to := from
			for to+1 < len(class) && class[to+1] {
				to++
			}
			re = fmt.Appendf(re, `\x%02x-\x%02x`, from, to)
			from = to
		}
	}
	return string(re) + "]"
}
