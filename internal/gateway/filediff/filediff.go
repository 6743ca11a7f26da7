// Package filediff shows how the files of a commit or a pull request have changed, line by line, within fixed limits of
// time and memory.
package filediff

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/rogpeppe/go-internal/diff"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// Limits of the text that one call compares. A file beyond them is named, but not compared.
const (
	MaxComparedFile  = 1 << 20
	MaxComparedLines = 100_000 // of one version of a file
	MaxComparedFiles = 100
	MaxComparedText  = 8 << 20 // of all the files, before and after
	MaxHunkText      = 3 << 20 // of all the differences that are found
)

// The memory that comparing two texts takes.
const memoryPerComparedByte, memoryPerComparedLine = 8, 200

// Comparison says how a file has changed. Large files are compared as their pointers.
type Comparison struct {
	trees.Difference
	Hunks            string // the changed lines, in the unified format
	Binary, TooLarge bool   // the reasons why Hunks can be empty although the file has changed
}

// Compare compares the versions of each file, in O(n log n) time for n lines.
func Compare(files reporead.Reader, changes []trees.Difference) ([]Comparison, error) {
	out, ctx := make([]Comparison, len(changes)), files.Request.Context()
	textRoom, hunkRoom := int64(MaxComparedText), MaxHunkText
	for i, d := range changes {
		old, now := sizeInGit(d.Old), sizeInGit(d.New)
		out[i] = Comparison{Difference: d, TooLarge: i >= MaxComparedFiles || max(old, now) > MaxComparedFile || old+now > textRoom}
		if !out[i].TooLarge {
			textRoom -= old + now
			if err := compareFile(files, &out[i]); err != nil {
				return nil, err
			}
		}
		if len(out[i].Hunks) > hunkRoom {
			out[i].Hunks, out[i].TooLarge = "", true
		}
		hunkRoom -= len(out[i].Hunks)
		const namedTimes, headerMemory = 4, 640 // Unified's header for a file has its path four times
		if err := memory.Use(ctx, api.TextMemory(out[i].Hunks)+namedTimes*api.TextMemory(d.Path)+headerMemory); err != nil {
			return nil, err
		}
	}
	return out, nil
}

// sizeInGit is the size of what git stores for a file, which for a large file is its pointer.
func sizeInGit(e trees.TreeEntry) int64 {
	if e.Kind == trees.Large {
		return int64(len(gitobj.Pointer(e.SHA256, e.Size)))
	}
	return e.Size
}

// compareFile fills in the hunks of one file, or the reason why it has none.
func compareFile(files reporead.Reader, out *Comparison) (err error) {
	var texts [2]string
	need := 0
	for side, e := range []trees.TreeEntry{out.Old, out.New} {
		if e.Kind == trees.Large {
			texts[side] = string(gitobj.Pointer(e.SHA256, e.Size))
		} else if e.IsFile() {
			if texts[side], err = files.Start(e, e.Size); err != nil {
				return err
			}
		}
		text := texts[side]
		lines := strings.Count(text, "\n")
		out.Binary, out.TooLarge = !utf8.ValidString(text) || strings.Contains(text, "\x00"), lines > MaxComparedLines
		if out.Binary || out.TooLarge {
			return nil
		}
		need += memoryPerComparedByte*len(text) + memoryPerComparedLine*lines
	}
	if err := memory.Expect(files.Request.Context(), int64(need)); err != nil {
		return err
	}
	_, out.Hunks, _ = strings.Cut(string(diff.Diff("a", []byte(texts[0]), "b", []byte(texts[1]))), "+++ b\n")
	return nil
}

// Unified shows the changes as `git diff` would.
func Unified(files reporead.Reader, changes []trees.Difference) (string, error) {
	compared, err := Compare(files, changes)
	if err != nil {
		return "", err
	}
	var out strings.Builder
	for _, d := range compared {
		from, to := "a/"+d.Path, "b/"+d.Path
		fmt.Fprintf(&out, "diff --git %s %s\n", from, to)
		if d.Old.Kind == trees.NoEntry {
			from = "/dev/null"
			out.WriteString("new file mode 100644\n")
		} else if d.New.Kind == trees.NoEntry {
			to = "/dev/null"
			out.WriteString("deleted file mode 100644\n")
		}
		fmt.Fprintf(&out, "index %s..%s\n", d.Old.Oid, d.New.Oid)
		switch {
		case d.Binary:
			fmt.Fprintf(&out, "Binary files %s and %s differ\n", from, to)
		case d.TooLarge:
			fmt.Fprintf(&out, "Files %s and %s differ\n", from, to) // git takes this for a change that it cannot apply
		case d.Hunks != "":
			fmt.Fprintf(&out, "--- %s\n+++ %s\n%s", from, to, d.Hunks)
		}
	}
	return out.String(), nil
}
