package gitrules

// This file adds rules to a .gitattributes, since git-lfs fills in only the files that a rule names.

import (
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"strings"
)

// added ends each line that Cover adds. Its unusual order tells those lines from the user's.
const added = " -text filter=lfs diff=lfs merge=lfs\n"

// widths gives ever wider patterns for a file. Git shows a regular file that a rule names as modified, so Cover takes
// the first that has room. The added lines may have firstRoom bytes with the first width, and moreRoom more with each next one.
var widths = []func(file string) string{
	func(file string) string { return "/" + literal(file) },
	func(file string) string { return literal(path.Base(file)) },
	func(file string) string { return "/" + literal(strings.TrimSuffix(file, path.Base(file))) + kind(file) },
	func(file string) string {
		if path.Ext(file) == "" {
			return topFolder(file)
		}
		return kind(file)
	},
	topFolder,
	func(string) string { return "*" },
}

const firstRoom, moreRoom = 32 << 10, 8 << 10

var special = regexp.MustCompile(`^[!#]|[*?[\\]`)

func literal(text string) string { return special.ReplaceAllString(text, `\$0`) }

// kind is the pattern of the names with a file's extension.
func kind(file string) string { return "*" + literal(path.Ext(file)) }

func topFolder(file string) string {
	if top, _, below := strings.Cut(file, "/"); below {
		return "/" + literal(top) + "/**"
	}
	return "/*"
}

var (
	plainPattern = regexp.MustCompile(`^[!#-~]*$`)
	inQuotes     = strings.NewReplacer(`\`, `\\`, `"`, `\"`)
)

func lineFor(pattern string) string { return quote(pattern) + added }

func quote(pattern string) string {
	if plainPattern.MatchString(pattern) {
		return pattern
	}
	return `"` + inQuotes.Replace(pattern) + `"`
}

// Cover returns a .gitattributes with lines appended for those large files that it does not name. It fails only if spend does.
func Cover(text string, files []string, spend Spend) (string, error) {
	rules, byKind := DefaultRules, map[string][]string{}
	if text != Defaults {
		rules = Compile(LFSRules(text))
	}
	overruled := map[string]bool{} // the kinds for which the user has unset the filter somewhere
	for _, file := range files {
		verdict, err := rules.Match(file, false, spend)
		if err != nil {
			return text, err
		} else if verdict != Matched {
			k := kind(file)
			byKind[k], overruled[k] = append(byKind[k], file), overruled[k] || verdict == Negated
		}
	}
	if len(byKind) == 0 {
		return text, nil
	}
	text = appendLines(text, "")
	more := addition{lines: map[string]bool{}, size: len(text) - len(WithoutAdded(text))}
	// Rare kinds go first, so that a common one does not take their room.
	kinds, usual := slices.Sorted(maps.Keys(byKind)), strings.Fields(largePatterns)
	slices.SortStableFunc(kinds, func(a, b string) int { return len(byKind[a]) - len(byKind[b]) })
	for _, k := range kinds {
		if slices.Contains(usual, k) && !overruled[k] && more.try(byKind[k], kind, MaxFile) {
			continue
		}
		for i, width := range widths {
			room := firstRoom + i*moreRoom
			if i == len(widths)-1 {
				room = math.MaxInt
			}
			if more.try(byKind[k], width, room) {
				break
			}
		}
	}
	return appendLines(text, strings.Join(slices.Sorted(maps.Keys(more.lines)), "")), nil
}

// addition is the lines that one call of Cover adds.
type addition struct {
	lines map[string]bool
	size  int // of these, and of those that were added before
}

// try adds a line for each file, or none if that would pass the room.
func (a *addition) try(files []string, width func(string) string, room int) bool {
	lines, size := map[string]bool{}, a.size
	for _, file := range files {
		if line := lineFor(width(file)); !lines[line] && !a.lines[line] {
			if lines[line], size = true, size+len(line); size > room || len(line) > MaxLine {
				return false
			}
		}
	}
	maps.Copy(a.lines, lines)
	a.size = size
	return true
}

// WithoutAdded is the user's part of a .gitattributes.
func WithoutAdded(text string) string {
	var own strings.Builder
	for line := range strings.Lines(appendLines(text, "")) {
		if !strings.HasSuffix(line, added) {
			own.WriteString(line)
		}
	}
	return own.String()
}

// Carry appends to a .gitattributes the rules for large files that an older one had and it lacks.
func Carry(text, older string) string {
	has := map[string]bool{}
	for _, rule := range LFSRules(text) {
		has[rule.Glob] = true
		if rule.Negated {
			clear(has) // it may undo any rule before it
		}
	}
	var more strings.Builder
	for _, rule := range LFSRules(older) {
		if !rule.Negated && !has[rule.Glob] {
			has[rule.Glob] = true
			more.WriteString(rule.line + "\n")
		}
	}
	if more.Len() == 0 {
		return text
	}
	return appendLines(text, more.String())
}

// appendLines puts lines where git reads them last: at the end, or before the first NUL.
func appendLines(text, lines string) string {
	read, _, _ := strings.Cut(text, "\x00")
	if read != "" && !strings.HasSuffix(read, "\n") {
		lines = "\n" + lines
	}
	return read + lines + text[len(read):]
}
