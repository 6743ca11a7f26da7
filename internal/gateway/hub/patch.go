package hub

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff"

	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

// Limits of the text that one patch compares. Other files are only named.
const (
	maxPatchFile  = 128 << 10
	maxPatchFiles = 100
	maxPatchText  = 2 << 20 // of all its files, before and after
	// Comparing takes up to this much for each byte, in texts whose every line is one byte.
	memoryPerComparedByte = 96
)

// Patch shows changes as git would, with large files as their pointers.
func (c Contents) Patch(changes []repos.Difference) (string, error) {
	var out strings.Builder
	ctx, room := c.Request.Context(), int64(maxPatchText)
	for i, d := range changes {
		names, texts, shown := [2]string{"a/" + d.Path, "b/" + d.Path}, [2]string{}, i < maxPatchFiles
		start := out.Len()
		fmt.Fprintf(&out, "diff --git %s %s\n", names[0], names[1])
		for side, e := range []repos.TreeEntry{d.Old, d.New} {
			switch {
			case e.Kind == repos.NoEntry:
				names[side] = "/dev/null"
				fmt.Fprintf(&out, "%s file mode 100644\n", []string{"new", "deleted"}[side])
			case e.Kind == repos.Large:
				texts[side] = string(gitobj.Pointer(e.SHA256, e.Size))
			case shown && e.Size <= min(maxPatchFile, room):
				room -= e.Size
				text, err := c.Start(e, e.Size)
				if err != nil {
					return "", err
				}
				texts[side], shown = text, utf8.ValidString(text) && !strings.Contains(text, "\x00")
			default:
				shown = false
			}
		}
		fmt.Fprintf(&out, "index %s..%s\n", d.Old.Oid, d.New.Oid)
		if shown {
			if err := memory.Expect(ctx, memoryPerComparedByte*int64(len(texts[0])+len(texts[1]))); err != nil {
				return "", err
			}
			out.WriteString(udiff.Unified(names[0], names[1], texts[0], texts[1]))
		} else {
			fmt.Fprintf(&out, "Binary files %s and %s differ\n", names[0], names[1])
		}
		if err := memory.Use(ctx, api.TextMemory(out.String()[start:])); err != nil {
			return "", err
		}
	}
	return out.String(), nil
}
