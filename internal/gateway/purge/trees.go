package purge

import (
	"math/big"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/reporead"
)

// historyRoots lists the trees of a commit and its ancestors, or none for the zero id.
func historyRoots(repo reporead.Reader, from gitobj.Oid) (roots []repos.PageID, _ error) {
	for from != (gitobj.Oid{}) {
		page, err := api.Forever(repo.Lookup, repos.HistoryRoots{Repo: repo.Repo, From: from})
		if err == nil {
			err = memory.Use(repo.Request.Context(), int64(len(page.Roots))*4*int64(len(repos.PageID{})))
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
func filesBelow(repo reporead.Reader, roots []repos.PageID, files []repos.LargeFile) (func(repos.PageID) *big.Int, error) {
	type page struct {
		files    big.Int
		children []repos.PageID // those that are not yet counted in files
	}
	bits, pages := map[catalog.SHA256]int{}, map[repos.PageID]*page{}
	for i, f := range files {
		bits[f.SHA256] = i
	}
	err := walkPages(repo, roots, false, func(id repos.PageID, contents repos.PageContents) error {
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
	var below func(repos.PageID) *big.Int
	below = func(id repos.PageID) *big.Int {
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
func walkPages(repo reporead.Reader, roots []repos.PageID, onlyPurged bool, visit func(repos.PageID, repos.PageContents) error) error {
	read := api.Forever[[]repos.PageContents]
	if onlyPurged {
		read = api.Read
	}
	var queue []repos.PageID
	seen := map[repos.PageID]bool{}
	add := func(ids []repos.PageID) {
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
		batch := queue[:min(len(queue), repos.MaxPageBatch)]
		queue = queue[len(batch):]
		found, err := read(repo.Lookup, repos.ReadPages{Repo: repo.Repo, Pages: batch, OnlyPurged: onlyPurged})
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
