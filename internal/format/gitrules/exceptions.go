package gitrules

// This file exempts small files from the git-lfs rules that happen to match them. Git would otherwise show them as
// modified in every clone.

import (
	"maps"
	"slices"
	"strings"
)

// exceptionSuffix ends each line of an exception. The unusual order of its attributes tells those lines from the
// user's.
const exceptionSuffix = " !merge !filter !diff\n"

// exceptionsRoom is the most bytes that the exceptions may take. Together with the lines that Cover adds, that leaves a
// fifth of MaxFile to the user.
const exceptionsRoom = MaxFile / 2

// Exceptions is a set of lines, each of which takes git-lfs's filter off one file.
type Exceptions map[string]bool

// Cut takes the exceptions out of a .gitattributes, adds them to the set, and returns the rest.
func (x Exceptions) Cut(text string) string {
	var rest strings.Builder
	for line := range strings.Lines(text) {
		if strings.HasSuffix(line, exceptionSuffix) {
			x[line] = true
		} else {
			rest.WriteString(line)
		}
	}
	return rest.String()
}

func exceptionFor(file string) string { return quote("/"+literal(file)) + exceptionSuffix }

// Add adds an exception for a file.
func (x Exceptions) Add(file string) { x[exceptionFor(file)] = true }

// Remove ends a file's exception, if it has one.
func (x Exceptions) Remove(file string) {
	if len(x) > 0 {
		delete(x, exceptionFor(file))
	}
}

// AppendTo appends as many of the exceptions to a .gitattributes as fit.
func (x Exceptions) AppendTo(text string) string {
	var lines strings.Builder
	room := min(exceptionsRoom, MaxFile-len(text)-1)
	for _, line := range slices.Sorted(maps.Keys(x)) {
		if lines.Len()+len(line) <= room {
			lines.WriteString(line)
		}
	}
	if lines.Len() == 0 {
		return text
	}
	return appendLines(text, lines.String())
}

// Widened reports whether Cover, in turning before into after for these files, has added a line that can match other
// files too.
func Widened(before, after string, files []string) bool {
	harmless := map[string]bool{}
	for line := range strings.Lines(appendLines(before, "")) {
		harmless[line] = true
	}
	for _, file := range files {
		harmless[lineFor(widerPatterns[0](file))] = true
	}
	for line := range strings.Lines(after) {
		if strings.HasSuffix(line, addedSuffix) && !harmless[line] {
			return true
		}
	}
	return false
}

// FoldCase makes the ASCII letters of a path or of rules small. Git folds no others when core.ignoreCase is set.
func FoldCase(text string) string {
	folded := []byte(text)
	for i, c := range folded {
		if 'A' <= c && c <= 'Z' {
			folded[i] = c - 'A' + 'a'
		}
	}
	return string(folded)
}
