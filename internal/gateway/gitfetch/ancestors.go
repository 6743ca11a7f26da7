package gitfetch

// This file spares most ancestors the check of each file in checkout.go. That check starts afresh whenever the root's
// .gitattributes changes, which in a long history can be at hundreds of commits.

import (
	"errors"
	"path"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/gitrules"
)

var errOwnRules = errors.New("the tree has rules that its commit did not look after")

// checkAncestor is checkTree, but it trusts the catalog's record of the root's filters. Those change with each new large
// file, and a check that depends on them must then go through the whole tree again.
func (c *checker) checkAncestor(commit *revisions.Commit) error {
	if commit.Covered && commit.Excepted {
		err := c.checkOnlyRootFilters(commit.Root, "")
		if errors.Is(err, errOwnRules) {
			c.trustsRoot = true
			err = c.checkTree(commit)
			c.trustsRoot = false
		}
		// The lines that usersPart leaves out may prevent a flaw, since they also switch conversions off.
		if _, flawed := errors.AsType[flaw](err); !flawed {
			return err
		}
	}
	return c.checkTree(commit)
}

// usersPart returns the root's rules without the lines that commits have added. Its id is no real file's, and it is never
// empty, so a folder that is sound under it does not count as sound under other rules.
func usersPart(file rulesFile) rulesFile {
	text := gitrules.WithoutAdded(gitrules.Exceptions{}.Cut(string(file.text))) + "\n"
	return rulesFile{gitobj.TreeOid([]byte(text)), []byte(text)}
}

// checkOnlyRootFilters returns errOwnRules if anything in a folder can affect a checkout, other than the filters in the
// root's .gitattributes.
func (c *checker) checkOnlyRootFilters(root trees.PageID, folder string) error {
	return eachEntry(c.repo, root, folder, func(e trees.TreeEntry) error {
		switch {
		case e.Kind == trees.Folder:
			return c.once(soundKey{folder: e.Page, under: "no rules"}, func() error { return c.checkOnlyRootFilters(root, e.Name) })
		case e.Name == trees.AttributesPath:
			return c.checkContent(e, "only filters", gitrules.MayRewrite, errOwnRules)
		case e.Name == lfsConfigPath || path.Base(e.Name) == trees.AttributesPath:
			return errOwnRules
		}
		return nil
	})
}
