package web

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/filediff"
)

// Limits of the changes that one page shows.
const (
	maxChangesShown = 500
	maxFileLines    = 5000
	maxPageLines    = 20_000
)

var diffLimits = fmt.Sprintf("A page compares %d files of up to %s and %s lines each, within %s of text and %s of differences.",
	filediff.MaxComparedFiles, humanize.IBytes(filediff.MaxComparedFile), humanize.Comma(filediff.MaxComparedLines),
	humanize.IBytes(filediff.MaxComparedText), humanize.IBytes(filediff.MaxHunkText))

type diffLine struct{ Class, Text string }

// fileChange is one file on the page of a commit or a pull request.
type fileChange struct {
	trees.Difference
	Lines []diffLine
	Note  string // why some or all of the changed lines are not shown
}

// changes compares the files, and adds to data what the template "changes" shows.
func (p *webPage) changes(data fields, changes []trees.Difference) error {
	shown := make([]fileChange, min(len(changes), maxChangesShown))
	var regular []trees.Difference
	var places []*fileChange
	for i := range shown {
		shown[i].Difference = changes[i]
		if changes[i].Old.Kind != trees.Large && changes[i].New.Kind != trees.Large {
			regular, places = append(regular, changes[i]), append(places, &shown[i])
		} else if max(changes[i].Old.Size, changes[i].New.Size) > filediff.MaxComparedFile {
			shown[i].Note = "Files of more than " + humanize.IBytes(filediff.MaxComparedFile) + " are not compared."
		} else {
			shown[i].Note = "Large (LFS) files are not compared."
		}
	}
	compared, err := filediff.Compare(p.reader(), regular)
	room := maxPageLines
	for i, c := range compared {
		f := places[i]
		f.Lines = diffLines(c.Hunks, min(maxFileLines, room))
		room -= len(f.Lines)
		switch more := strings.Count(c.Hunks, "\n") - len(f.Lines); {
		case c.Binary:
			f.Note = "Binary files are not compared."
		case c.TooLarge:
			f.Note = "Not compared. " + diffLimits
		case more > 0:
			f.Note = fmt.Sprintf("%s more lines are not shown. A page shows %s for a file, and %s in all.",
				humanize.Comma(int64(more)), humanize.Comma(maxFileLines), humanize.Comma(maxPageLines))
		}
	}
	data["Changes"], data["MoreChanges"] = shown, len(changes) > len(shown)
	return err
}

var lineClasses = map[byte]string{'@': "hunk", '\\': "hunk", '+': "add", '-': "del"}

func diffLines(hunks string, most int) (out []diffLine) {
	for line := range strings.Lines(hunks) {
		if len(out) == most {
			break
		}
		out = append(out, diffLine{lineClasses[line[0]], line})
	}
	return out
}
