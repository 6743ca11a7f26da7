package hub

import (
	"cmp"
	"fmt"
	"math/big"
	"net/http"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/refnames"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

// A ref holds a file if its newest commit has it. Older commits do not count, since a purge is
// meant to take files out of history, unless the branch is protected. An open pull request holds only the files that it puts
// at a path, because merging it does not need the others, and any reader can open one.
// purging.PurgeChecked confirms that what is read here is still true.

// holders lists the refs that hold one large file.
type holders struct {
	refs []string // tags, then branches, then pull requests; at most maxHoldersNamed
	// protector is the first of them that is not the branch to which the file was
	// pushed. A file that has one cannot be purged.
	protector string
	// asRegular is set if the protector is that branch after all, because a regular file has
	// the same bytes.
	asRegular bool
	// byPattern is set if the protector is a protected branch, which has the file in some commit.
	byPattern bool
}

const maxHoldersNamed = 100

// holderReport says which refs held some files, at the catalog's command number asOf or later.
type holderReport struct {
	asOf    uint64
	holders []holders // in the order of the files
	refs    map[string]bool
}

// A headReader is api.Read, or api.Fresh if the state at the request's arrival is new enough.
type headReader func(api.Lookup, catalog.Query[purging.Heads]) (purging.Heads, error)

// findHolders finds the refs that hold each file. It reads each page of a tree once, however many
// refs share it.
func (c *call) findHolders(read headReader, files []largefiles.LargeFile) (holderReport, error) {
	heads, asOf, err := c.heads(read)
	if err != nil {
		return holderReport{}, err
	}
	out := holderReport{asOf, make([]holders, len(files)), map[string]bool{}}
	var roots []trees.PageID
	histories := map[string][]trees.PageID{}
	for _, head := range heads {
		if histories[head.Ref], err = c.historyRoots(head.Protected); err != nil {
			return holderReport{}, err
		}
		roots, out.refs[head.Ref] = append(append(roots, head.Root, head.Base), histories[head.Ref]...), true
	}
	below, err := c.filesBelow(roots, files)
	if err != nil {
		return holderReport{}, err
	}
	for _, head := range heads {
		held, err := c.heldBy(head, files, below)
		if err != nil {
			return holderReport{}, err
		}
		for i := range min(held.BitLen(), len(files)) {
			if held.Bit(i) == 0 {
				continue
			}
			h := &out.holders[i]
			if len(h.refs) < maxHoldersNamed {
				h.refs = append(h.refs, head.Ref)
			}
			if head.Ref != files[i].Ref || !strings.HasPrefix(head.Ref, refnames.BranchPrefix) {
				h.protector = cmp.Or(h.protector, head.Ref)
			} else if h.protector == "" && held.Bit(len(files)+i) == 1 {
				h.protector, h.asRegular = head.Ref, true
			}
		}
		ever := new(big.Int)
		for _, root := range histories[head.Ref] {
			ever.Or(ever, below(root))
		}
		for i := range min(ever.BitLen(), len(files)) {
			if h := &out.holders[i]; ever.Bit(i) == 1 {
				h.protector, h.asRegular, h.byPattern = head.Ref, false, true
			}
		}
	}
	for i, f := range files {
		if h := &out.holders[i]; f.Regular && h.protector == "" {
			h.protector, h.asRegular = f.Ref, true
		}
	}
	return out, nil
}

// historyRoots lists the trees of a commit and its ancestors, or none for the zero id.
func (c *call) historyRoots(from gitobj.Oid) (roots []trees.PageID, _ error) {
	for from != (gitobj.Oid{}) {
		page, err := api.Forever(c.Lookup, purging.HistoryRoots{Repo: c.repo.ID, From: from})
		if err == nil {
			err = memory.Use(c.Request.Context(), int64(len(page.Roots))*4*int64(len(trees.PageID{})))
		}
		if err != nil {
			return nil, staleIfRemoved(err)
		}
		roots, from = append(roots, page.Roots...), page.Next
	}
	return roots, nil
}

// heldBy says which of the files a ref holds, in the bits of filesBelow.
func (c *call) heldBy(head purging.Head, files []largefiles.LargeFile, below func(trees.PageID) *big.Int) (*big.Int, error) {
	has := below(head.Root)
	held := new(big.Int).AndNot(has, below(head.Base))
	if held.Cmp(has) == 0 {
		return held, nil
	}
	// A pull request may have renamed or copied a file that it started with.
	added, err := api.Forever(c.Lookup, purging.AddedFiles{Repo: c.repo.ID, Base: head.Base, Root: head.Root})
	if catalog.CodeOf(err) == catalog.TooLarge {
		return has, nil
	}
	isAdded := map[catalog.SHA256]bool{}
	for _, sum := range added {
		isAdded[sum] = true
	}
	for i, f := range files {
		if isAdded[f.SHA256] {
			held.SetBit(held, i, 1)
		}
	}
	return held, staleIfRemoved(err)
}

// staleIfRemoved makes a check start again if a revision has gone while it was being read.
func staleIfRemoved(err error) error {
	if catalog.CodeOf(err) == trees.RevisionNotFound {
		return catalog.Refuse(repos.StaleCheck, "a revision was removed while it was being read")
	}
	return err
}

// heads lists tags, then branches, then open pull requests. It also returns the catalog's LastCommand
// when the listing began.
func (c *call) heads(read headReader) (all []purging.Head, asOf uint64, _ error) {
	for q, more := (purging.ListHeads{Repo: c.repo.ID}), true; more; {
		page, err := read(c.Lookup, q)
		if err != nil {
			return nil, 0, err
		}
		all, asOf = append(all, page.Heads...), cmp.Or(asOf, page.LastCommand)
		q.From, more = page.Next, page.Next != ""
	}
	// By name, the tags come last.
	if i := slices.IndexFunc(all, func(h purging.Head) bool { return strings.HasPrefix(h.Ref, refnames.TagPrefix) }); i >= 0 {
		all = slices.Concat(all[i:], all[:i])
	}
	return all, asOf, nil
}

// filesBelow returns a function that says which of the files the tree under one of the roots has.
// Bit i stands for files[i], and bit len(files)+i for a regular file with its bytes.
func (c *call) filesBelow(roots []trees.PageID, files []largefiles.LargeFile) (func(trees.PageID) *big.Int, error) {
	type page struct {
		files    big.Int
		children []trees.PageID // those that are not yet counted in files
	}
	bits, pages := map[catalog.SHA256]int{}, map[trees.PageID]*page{}
	for i, f := range files {
		bits[f.SHA256] = i
	}
	err := c.walkPages(roots, false, func(id trees.PageID, contents purging.PageContents) error {
		p := &page{children: contents.Pages}
		for _, sum := range contents.Files {
			if bit, wanted := bits[sum]; wanted {
				p.files.SetBit(&p.files, bit, 1)
			}
		}
		for _, sum := range contents.Regular {
			if bit, wanted := bits[sum]; wanted {
				p.files.SetBit(&p.files, len(files)+bit, 1)
			}
		}
		pages[id] = p
		return nil
	})
	var below func(trees.PageID) *big.Int
	below = func(id trees.PageID) *big.Int {
		p := pages[id]
		for _, child := range p.children {
			p.files.Or(&p.files, below(child))
		}
		p.children = nil
		return &p.files
	}
	return below, err
}

// walkPages visits every page of some trees once.
func (c *call) walkPages(roots []trees.PageID, onlyPurged bool, visit func(trees.PageID, purging.PageContents) error) error {
	read := api.Forever[[]purging.PageContents]
	if onlyPurged {
		read = api.Read
	}
	var queue []trees.PageID
	seen := map[trees.PageID]bool{}
	add := func(ids []trees.PageID) {
		for _, id := range ids {
			if !seen[id] {
				queue, seen[id] = append(queue, id), true
			}
		}
	}
	var charged int64
	defer func() { memory.Done(c.Request.Context(), charged) }()
	for add(roots); len(queue) > 0; {
		more := walkedPageMemory*int64(len(seen)) - charged
		if err := memory.Begin(c.Request.Context(), more); err != nil {
			return err
		}
		charged += more
		batch := queue[:min(len(queue), purging.MaxPageBatch)]
		queue = queue[len(batch):]
		found, err := read(c.Lookup, purging.ReadPages{Repo: c.repo.ID, Pages: batch, OnlyPurged: onlyPurged})
		if err != nil {
			return staleIfRemoved(err)
		}
		for i, contents := range found {
			if err := visit(batch[i], contents); err != nil {
				return err
			}
			add(contents.Pages)
		}
	}
	return nil
}

// untilCurrent runs a check and its command again while the catalog finds the check out of date.
func untilCurrent(checkAndDo func() error) error {
	const tries = 10
	for try := 1; ; try++ {
		if err := checkAndDo(); catalog.CodeOf(err) != repos.StaleCheck {
			return err
		} else if try == tries {
			return api.Errorf(http.StatusServiceUnavailable, "%v", err)
		}
	}
}

// refusePurge says what protects a file, and what the user can do about it.
func refusePurge(f largefiles.LargeFile, h holders) error {
	protector := h.protector
	why := fmt.Sprintf("the open pull request %s adds it. Close or merge that first", protector)
	if h.byPattern {
		why = fmt.Sprintf("the protected branch %s has it in its history. Ask an admin to lift the protection", shortRef(protector))
	} else if h.asRegular {
		why = "a regular file has, or had, the same bytes. Delete both files and squash the history"
	} else if tag, ok := strings.CutPrefix(protector, refnames.TagPrefix); ok {
		why = fmt.Sprintf("the tag %s has it. Delete the tag first", tag)
	} else if branch, ok := strings.CutPrefix(protector, refnames.BranchPrefix); ok {
		why = fmt.Sprintf("it was pushed to %s, and the branch %s has it. Delete it from that branch first", shortRef(f.Ref), branch)
	}
	return api.Errorf(http.StatusConflict, "%s (SHA-256 %s) cannot be deleted: %s, or leave out the files that list_lfs_files gives as protected", f.Path, f.SHA256, why)
}

// shortRef gives a branch by its name alone, and other refs in full.
func shortRef(ref string) string { return strings.TrimPrefix(ref, refnames.BranchPrefix) }
