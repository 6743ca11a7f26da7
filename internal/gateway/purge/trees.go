package purge

import (
	"math/big"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// historyRoots lists the trees of a commit and its ancestors, or none for the zero id.
func historyRoots(repo reporead.Reader, from gitobj.Oid) (roots []trees.PageID, _ error) {
	for from != (gitobj.Oid{}) {
		page, err := api.Forever(repo.Lookup, purging.HistoryRoots{Repo: repo.Repo, From: from})
		if err == nil {
			err = memory.Use(repo.Request.Context(), int64(len(page.Roots))*4*int64(len(trees.PageID{})))
		}
		if err != nil {
			return nil, staleIfRemoved(err)
		}
		roots, from = append(roots, page.Roots...), page.Next
	}
	return roots, nil
}

// filesBelow reads the trees under the roots, and returns a function that gives the set of files in any one of them.
// Bit i of a set stands for files[i], and bit len(files)+i for a regular file that has the same bytes.
func filesBelow(repo reporead.Reader, roots []trees.PageID, files []largefiles.LargeFile) (func(trees.PageID) *big.Int, error) {
	type page struct {
		files    big.Int
		children []trees.PageID // the child pages whose sets have not been merged into files yet
	}
	bits, pages := map[catalog.SHA256]int{}, map[trees.PageID]*page{}
	for i, f := range files {
		bits[f.SHA256] = i
	}
	err := walkPages(repo, roots, false, func(id trees.PageID, contents purging.PageContents) error {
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

// walkedPageMemory is what a walk keeps in memory for each page that it has seen.
const walkedPageMemory = 512

// walkPages visits every page of some trees once. With onlyPurged, the contents list only the files that have been
// purged. That can change, so those answers are not taken from the cache.
func walkPages(repo reporead.Reader, roots []trees.PageID, onlyPurged bool, visit func(trees.PageID, purging.PageContents) error) error {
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
	defer func() { memory.Done(repo.Request.Context(), charged) }()
	for add(roots); len(queue) > 0; {
		more := walkedPageMemory*int64(len(seen)) - charged
		if err := memory.Begin(repo.Request.Context(), more); err != nil {
			return err
		}
		charged += more
		batch := queue[:min(len(queue), purging.MaxPageBatch)]
		queue = queue[len(batch):]
		found, err := read(repo.Lookup, purging.ReadPages{Repo: repo.Repo, Pages: batch, OnlyPurged: onlyPurged})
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
