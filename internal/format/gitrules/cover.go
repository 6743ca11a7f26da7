package gitrules

// This file adds rules to a .gitattributes. In a clone, git-lfs replaces a large file's pointer with its content only
// if a rule names the file.

import (
	"maps"
	"math"
	"path"
	"slices"
	"strings"
)

// addedSuffix ends each line that Cover adds. The unusual order of its attributes tells those lines from the user's.
const addedSuffix = " -text filter=lfs diff=lfs merge=lfs\n"

// widerPatterns are the ways to write a pattern for a file, from its exact path to "*". A wider pattern needs fewer
// lines, but may also match small files, which git then shows as modified. So Cover takes the narrowest whose lines
// fit. All added lines together may take firstRoom bytes with the first way, and moreRoom more with each later one.
var widerPatterns = []func(file string) string{
	func(file string) string { return "/" + literal(file) },
	func(file string) string { return literal(path.Base(file)) },
	func(file string) string {
		return "/" + literal(strings.TrimSuffix(file, path.Base(file))) + extensionPattern(file)
	},
	func(file string) string {
		if path.Ext(file) == "" {
			return topFolder(file)
		}
		return extensionPattern(file)
	},
	topFolder,
	func(string) string { return "*" },
}

const firstRoom, moreRoom = 32 << 10, 8 << 10

// literal returns the pattern that matches only text. A commit may call it several times for every path of a tree, so it
// must take no more than a few nanoseconds for each byte.
func literal(text string) string {
	if strings.HasPrefix(text, "!") || strings.HasPrefix(text, "#") {
		return `\` + wildcards.Replace(text)
	}
	return wildcards.Replace(text)
}

var wildcards = strings.NewReplacer(`*`, `\*`, `?`, `\?`, `[`, `\[`, `\`, `\\`)

// extensionPattern returns the pattern for all names with the file's extension.
func extensionPattern(file string) string { return "*" + literal(path.Ext(file)) }

func topFolder(file string) string {
	if top, _, below := strings.Cut(file, "/"); below {
		return "/" + literal(top) + "/**"
	}
	return "/*"
}

var inQuotes = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

func lineFor(pattern string) string { return quote(pattern) + addedSuffix }

func quote(pattern string) string {
	for _, c := range []byte(pattern) {
		if c <= ' ' || c == '"' || c > '~' {
			return `"` + inQuotes.Replace(pattern) + `"`
		}
	}
	return pattern
}

// Cover returns the .gitattributes text with lines appended, so that it has a git-lfs rule for each of the large files.
// It fails only if spend does.
func Cover(text string, files []string, spend Spend) (string, error) {
	rules, byExtension := DefaultRules, map[string][]string{}
	if text != Defaults {
		rules = Compile(LFSRules(text))
	}
	overruled := map[string]bool{} // the extensions of files for which the user has unset the filter
	for _, file := range files {
		verdict, err := rules.Match(file, false, spend)
		if err != nil {
			return text, err
		} else if verdict != Matched {
			k := extensionPattern(file)
			byExtension[k] = append(byExtension[k], file)
			overruled[k] = overruled[k] || verdict == Negated
		}
	}
	if len(byExtension) == 0 {
		return text, nil
	}
	text = appendLines(text, "")
	more := addition{lines: map[string]bool{}, size: len(text) - len(WithoutAdded(text))}
	// Extensions with few files go first, so that one with many does not use up the room for exact paths.
	extensions, usual := slices.Sorted(maps.Keys(byExtension)), strings.Fields(largePatterns)
	slices.SortStableFunc(extensions, func(a, b string) int { return len(byExtension[a]) - len(byExtension[b]) })
	for _, k := range extensions {
		if slices.Contains(usual, k) && !overruled[k] && more.try(byExtension[k], extensionPattern, MaxFile) {
			continue
		}
		for i, patternFor := range widerPatterns {
			room := firstRoom + i*moreRoom
			if i == len(widerPatterns)-1 {
				room = math.MaxInt
			}
			if more.try(byExtension[k], patternFor, room) {
				break
			}
		}
	}
	return appendLines(text, strings.Join(slices.Sorted(maps.Keys(more.lines)), "")), nil
}

// addition is the lines that one call of Cover adds.
type addition struct {
	lines map[string]bool
	size  int // the bytes of these lines, and of those that earlier calls added
}

// try adds a line for each file. If that would bring the added lines above room bytes, it adds none and returns false.
func (a *addition) try(files []string, patternFor func(string) string, room int) bool {
	lines, size := map[string]bool{}, a.size
	for _, file := range files {
		if line := lineFor(patternFor(file)); !lines[line] && !a.lines[line] {
			lines[line] = true
			size += len(line)
			if size > room || len(line) > MaxLine {
				return false
			}
		}
	}
	maps.Copy(a.lines, lines)
	a.size = size
	return true
}

// WithoutAdded returns a .gitattributes without the lines that Cover has added.
func WithoutAdded(text string) string {
	var own strings.Builder
	for line := range strings.Lines(appendLines(text, "")) {
		if !strings.HasSuffix(line, addedSuffix) {
			own.WriteString(line)
		}
	}
	return own.String()
}

// carriedRoom is the most bytes of lines that JoinAdded takes over without asking whether each has a wildcard.
const carriedRoom = 8 << 10

// JoinAdded adds to a .gitattributes the lines in Cover's form that another version has gained since their common base,
// since a user may have written them. If there are many, it leaves out those for single files, which Cover adds again.
func JoinAdded(text, other, base string) string {
	known := map[string]bool{}
	for line := range strings.Lines(appendLines(text, "") + appendLines(base, "")) {
		known[line] = true
	}
	lines := slices.DeleteFunc(slices.Collect(strings.Lines(appendLines(other, ""))), func(line string) bool {
		return known[line] || !strings.HasSuffix(line, addedSuffix)
	})
	if len(strings.Join(lines, "")) > carriedRoom {
		lines = slices.DeleteFunc(lines, func(line string) bool { return !strings.Contains(line, "*") })
	}
	if len(lines) == 0 {
		return text
	}
	exceptions := Exceptions{}
	rules := appendLines(exceptions.Cut(text), strings.Join(lines, ""))
	if len(rules) > MaxFile {
		return text
	}
	return exceptions.AppendTo(rules)
}

// Carry appends to a .gitattributes the rules for large files that an older one had and it lacks.
func Carry(text, older string) string {
	has := map[string]bool{}
	for _, rule := range LFSRules(text) {
		has[rule.Glob] = true
		if rule.Negated {
			clear(has) // a negated rule may undo any rule before it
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
