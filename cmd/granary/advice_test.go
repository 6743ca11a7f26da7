package main

import (
	"go/scanner"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"granary/internal/must"
)

// advice returns, by file, the texts that tell an operator what to run.
func advice() map[string][]string {
	texts := map[string][]string{}
	for _, path := range []string{"docs/operations.md", "docs/control-nodes.md", "docs/backup.md", "docs/keys.md", "docs/repair-and-cleanup.md",
		"docs/cache.md", "docs/guarantees.md", "deploy/alerts.yml", "deploy/granary@.service"} {
		texts[path] = []string{string(must.Get(os.ReadFile(path)))}
	}
	for _, root := range []string{"cmd", "internal"} {
		must.Do(filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			// The gateway's messages are about the flags of clients.
			if !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasPrefix(path, "internal/gateway") {
				return err
			}
			source := must.Get(os.ReadFile(path))
			var s scanner.Scanner
			s.Init(token.NewFileSet().AddFile(path, -1, len(source)), source, nil, 0)
			for _, kind, text := s.Scan(); kind != token.EOF; _, kind, text = s.Scan() {
				if kind == token.STRING {
					texts[path] = append(texts[path], text)
				}
			}
			return nil
		}))
	}
	return texts
}

func TestAdviceNamesOnlyCommandsAndFlagsThatExist(t *testing.T) {
	t.Chdir("../..")
	root := newParser(t.Context()).Model.Node
	flags := map[string]bool{}
	must.Do(kong.Visit(root, func(n kong.Visitable, next kong.Next) error {
		if f, ok := n.(*kong.Flag); ok {
			flags[f.Name] = true
		}
		return next(nil)
	}))
	flag, command := regexp.MustCompile(`\B--([a-z][a-z0-9-]*)`), regexp.MustCompile("(?:[`']|    )granary ([a-z][a-z -]*)")
	otherProgram := regexp.MustCompile(`\b(systemctl enable --now|useradd --system) `)
	for path, texts := range advice() {
		for _, text := range texts {
			for _, m := range flag.FindAllStringSubmatch(otherProgram.ReplaceAllString(text, ""), -1) {
				if !flags[m[1]] {
					t.Errorf("%s names %s", path, m[0])
				}
			}
			for _, m := range command.FindAllStringSubmatch(text, -1) {
				n := root
				for word := range strings.FieldsSeq(m[1]) {
					if i := slices.IndexFunc(n.Children, func(c *kong.Node) bool { return c.Name == word }); i >= 0 {
						n = n.Children[i]
					} else if len(n.Children) > 0 && word[0] != '-' {
						t.Errorf("%s names granary %s", path, m[1])
					}
				}
			}
		}
	}
}

func TestRestoreFillsTheFolderThatTheUnitReads(t *testing.T) {
	t.Chdir("../..")
	unit := regexp.MustCompile(`GRANARY_DIR=(\S+)`).FindSubmatch(must.Get(os.ReadFile("deploy/granary@.service")))[1]
	_, line, _ := strings.Cut(strings.ReplaceAll(string(must.Get(os.ReadFile("docs/backup.md"))), "\\\n", ""), " granary control restore")
	line, _, _ = strings.Cut(line, "\n")
	parsed := must.Get(newParser(t.Context()).Parse(strings.Fields("control restore" + line)))
	got, want := parsed.Selected().Target.Interface().(controlRestore).Dir, strings.ReplaceAll(string(unit), "%i", "control")
	if got != want {
		t.Errorf("the documented command restores into %s, and the unit reads %s", got, want)
	}

	above := t.TempDir()
	must.Do(os.Mkdir(filepath.Join(above, "control"), 0o700))
	if checkRestoreDir(above) == nil || checkRestoreDir(filepath.Join(above, "control")) != nil {
		t.Error("the folder above a node's must be refused, and the node's own accepted")
	}
}
