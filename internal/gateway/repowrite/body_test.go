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
