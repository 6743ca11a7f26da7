package folder

import (
	"io/fs"
	"path"
	"strings"

	"granary/internal/format/gitobj"
)

// note is the stock client's record of which commit a downloaded file came from, and what its ETag was. It is only a
// hint, since the file may have changed.
type note struct{ commit, etag string }

func notePath(name string) string { return path.Join(notesDir, name+noteSuffix) }

// readNotes fills l.notes, leaving out the notes whose files are gone.
func (l *local) readNotes() {
	l.notes = map[string]note{}
	_ = fs.WalkDir(l.root.FS(), notesDir, func(at string, d fs.DirEntry, err error) error {
		name, isNote := strings.CutSuffix(strings.TrimPrefix(at, notesDir+"/"), noteSuffix)
		if err != nil || !isNote || !d.Type().IsRegular() {
			return nil
		}
		text, _ := l.root.ReadFile(at)
		n, ok := parseNote(string(text))
		if _, isFile := l.sizeAndTimeAt(name); ok && isFile {
			l.notes[name] = n
		}
		return nil
	})
}

func parseNote(text string) (_ note, ok bool) {
	lines := strings.Fields(text)
	if len(lines) != 3 {
		return note{}, false
	}
	return note{lines[0], lines[1]}, gitobj.IsOid(lines[0]) && isETag(lines[1])
}
