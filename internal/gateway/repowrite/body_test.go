package repowrite

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/trees"
)

func FuzzCommitBody(f *testing.F) {
	f.Add(`{"key":"header","value":{"summary":"test"}}
{"key":"file","value":{"content":"eA==","encoding":"base64","path":"a"}}
{"key":"file","value":{"content":"` + base64.StdEncoding.EncodeToString(make([]byte, 5000)) + `","encoding":"base64","path":"README.md"}}
{"key":"deletedFolder","value":{"path":"b/"}}
{"key":"lfsFile","value":{"oid":"` + strings.Repeat("ab", 32) + `","path":"c","size":1}}
`)
	f.Fuzz(func(t *testing.T, text string) {
		body := commitBody{store: func(contents [][]byte) (out []files.FileInfo, _ error) {
			for _, content := range contents {
				out = append(out, files.FileInfo{SHA256: sha256.Sum256(content)})
			}
			return out, nil
		}}
		if body.read(strings.NewReader(text)) != nil {
			return
		}
		for _, c := range body.cmd.Changes {
			if trees.CheckPath(strings.TrimSuffix(c.Path, "/")) != nil || len(c.Content) > trees.MaxInline ||
				c.Kind == trees.Stored && c.SHA256 == (catalog.SHA256{}) {
				t.Errorf("accepted %+v", c)
			}
		}
	})
}

func TestALargeFileCannotBeCopiedToWhereOneMustBeRegular(t *testing.T) {
	for fields, refused := range map[string]bool{
		`"path":"README.md"`:                 true,
		`"path":".gitignore","size":2000000`: true,
		`"path":"a/.gitattributes"`:          true,
		`"path":"a/README.md"`:               false,
		`"path":"README.md","size":20000000`: false,
	} {
		for _, verbatim := range []bool{false, true} {
			body := commitBody{verbatim: verbatim}
			err := body.read(strings.NewReader(`{"key":"header","value":{"summary":"copy"}}
{"key":"lfsFile","value":{"oid":"` + strings.Repeat("ab", 32) + `",` + fields + `}}`))
			if (err != nil) != (refused && !verbatim) {
				t.Errorf("%s, verbatim: %v, gave %v", fields, verbatim, err)
			}
		}
	}
}
