package gitfetch

// This file warns of large files that no rule names, as in imported commits and those of the first release.
// Git checks out their pointers, and says nothing itself.

import (
	"errors"
	"fmt"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"

	"granary/internal/catalog/repos"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/memory"
)

// Limits of one fetch's search.
const (
	maxSearched    = 8 // commits
	maxSearchSteps = 1 << 28
	stepsPerEntry  = 1 << 10
)

var errSearchOver = errors.New("the search is over")

// warnOfPointers looks at the first commits that the client wants and is sent. A search that fails finds nothing.
func (p *pack) warnOfPointers(sent []*repos.Commit, wants []plumbing.Hash) string {
	doubtful := map[plumbing.Hash]*repos.Commit{}
	for _, c := range sent {
		if !c.Covered {
			doubtful[plumbing.Hash(c.ID)] = c
		}
	}
	left, searched := maxSearchSteps, 0
	spend := func(steps int) error {
		if left -= steps; left < 0 {
			return errSearchOver
		}
		return p.ctx.Err()
	}
	var warning strings.Builder
	for _, want := range wants {
		if c := doubtful[want]; c != nil && searched < maxSearched {
			searched++
			delete(doubtful, want)
			if path := p.findPointer(c.Root, spend); path != "" {
				fmt.Fprintf(&warning, "warning: at %.7s, .gitattributes does not name every large file, such as %q\n", c.ID, path)
			}
		}
	}
	if warning.Len() > 0 {
		warning.WriteString("In a checkout of such a commit, they are only pointers until you run: git lfs pull\n")
	}
	return warning.String()
}

// findPointer returns the first large file of a tree that has no rule, or "".
func (p *pack) findPointer(root repos.PageID, spend gitrules.Spend) (path string) {
	text, err := p.repo.Attributes(root)
	parsed := gitrules.LFSRules(text)
	if err != nil || memory.Use(p.ctx, gitrules.Memory(parsed)) != nil {
		return ""
	}
	defer memory.Done(p.ctx, gitrules.Memory(parsed))
	rules := gitrules.Compile(parsed)
	var visit func(repos.TreeEntry) error
	visit = func(e repos.TreeEntry) error {
		switch err := spend(stepsPerEntry); {
		case err == nil && e.Kind == repos.Folder:
			return p.eachEntry(root, e.Name, visit)
		case err != nil || e.Kind != repos.Large:
			return err
		}
		verdict, err := rules.Match(e.Name, false, spend)
		if err == nil && verdict != gitrules.Matched {
			path, err = e.Name, errSearchOver
		}
		return err
	}
	_ = p.eachEntry(root, "", visit)
	return path
}
