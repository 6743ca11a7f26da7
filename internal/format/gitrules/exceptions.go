package gitrules

// This file excepts regular files from the rules for large ones, under which git would show them as modified.

import (
	"maps"
	"slices"
	"strings"
)

// excepted ends each line of an exception. Its unusual order tells those lines from the user's.
const excepted = " !merge !filter !diff\n"

// exceptionsRoom is the most bytes that they may have. With the lines of Cover, that leaves a fifth of MaxFile to the user.
const exceptionsRoom = MaxFile / 2

// Exceptions is a set of lines, each of which takes git-lfs's filter off one file.
type Exceptions map[string]bool

// Cut takes the exceptions out of a .gitattributes, adds them to the set, and returns the rest.
func (x Exceptions) Cut(text string) string {
	var rest strings.Builder
	for line := range strings.Lines(text) {
		if strings.HasSuffix(line, excepted) {
			x[line] = true
		} else {
			rest.WriteString(line)
		}
	}
	return rest.String()
}

func exceptionFor(file string) string { return quote("/"+literal(file)) + excepted }

// Add excepts a file.
func (x Exceptions) Add(file string) { x[exceptionFor(file)] = true }

// Remove ends a file's exception, if it has one.
func (x Exceptions) Remove(file string) { delete(x, exceptionFor(file)) }

// AppendTo appends as many as have room.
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

// Widened reports whether Cover, given these files, has added a line that can name other files too.
func Widened(before, after string, files []string) bool {
	harmless := map[string]bool{}
	for line := range strings.Lines(appendLines(before, "")) {
		harmless[line] = true
	}
	for _, file := range files {
		harmless[lineFor(widths[0](file))] = true
	}
	for line := range strings.Lines(after) {
		if strings.HasSuffix(line, added) && !harmless[line] {
			return true
		}
	}
	return false
}
