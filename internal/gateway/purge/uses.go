package purge

import (
	"cmp"
	"math/big"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

// Use says which refs use one large file.
type Use struct {
	// Refs has tags, then branches, then pull requests, up to maxRefsNamed in all.
	Refs []string
	// Protector is a ref for whose sake the file must be spared, or "" if the file can be purged. Usually it is the
	// first of Refs that is not the branch to which the file was pushed.
	Protector string
	// AsRegular is set if the protector is that very branch, because a regular file there has the same bytes.
	AsRegular bool
	// inProtectedHistory is set if the protector is a protected branch, which has the file in some commit.
	inProtectedHistory bool
}

const maxRefsNamed = 100

// Report says which refs use some files.
type Report struct {
	Uses []Use           // in the order of the files
	Refs map[string]bool // all branches and open pull requests, and all tags that hold commits
	asOf uint64          // the report shows the catalog after this command, or after later ones
}

// FindUses reports which refs use each of the files, at some time since the request arrived.
func FindUses(repo reporead.Reader, files []largefiles.LargeFile) (found Report, _ error) {
	read := api.Fresh[purging.Heads]
	err := untilCurrent(func() (err error) {
		found, err = findUses(repo, read, files)
		// A try fails if a revision has gone since the request arrived, so the next must read the present state.
		read = api.Read
		return err
	})
	return found, err
}

// A headReader is api.Read, or api.Fresh if the state at the request's arrival is new enough.
type headReader func(api.Lookup, catalog.Query[purging.Heads]) (purging.Heads, error)

// findUses finds the refs that use each file. It reads each page of a tree once, however many refs share it.
func findUses(repo reporead.Reader, read headReader, files []largefiles.LargeFile) (Report, error) {
	heads, asOf, err := listHeads(repo, read)
	if err != nil {
		return Report{}, err
	}
	out := Report{make([]Use, len(files)), map[string]bool{}, asOf}
	var roots []trees.PageID
	histories := map[string][]trees.PageID{} // for each protected branch, the trees of all its commits
	for _, head := range heads {
		if histories[head.Ref], err = historyRoots(repo, head.Protected); err != nil {
			return Report{}, err
		}
		roots = append(append(append(roots, head.Root, head.Base), head.Earlier...), histories[head.Ref]...)
		out.Refs[head.Ref] = true
	}
	below, err := filesBelow(repo, roots, files)
	if err != nil {
		return Report{}, err
	}
	for _, head := range heads {
		used, err := usedBy(repo, head, files, below)
		if err != nil {
			return Report{}, err
		}
		for i := range min(used.BitLen(), len(files)) {
			if used.Bit(i) == 1 {
				out.Uses[i].add(head.Ref, files[i].Ref, used.Bit(len(files)+i) == 1)
			}
		}
		ever := new(big.Int)
		for _, root := range histories[head.Ref] {
			ever.Or(ever, below(root))
		}
		for i := range min(ever.BitLen(), len(files)) {
			if ever.Bit(i) == 1 {
				u := &out.Uses[i]
				u.Protector, u.AsRegular, u.inProtectedHistory = head.Ref, false, true
			}
		}
	}
	for i, f := range files {
		if u := &out.Uses[i]; f.Regular && u.Protector == "" {
			u.Protector, u.AsRegular = f.Ref, true
		}
	}
	return out, nil
}

// add records that ref uses the file, which was pushed to pushedTo. asRegular says that ref has a regular file with the
// same bytes.
func (u *Use) add(ref, pushedTo string, asRegular bool) {
	if len(u.Refs) < maxRefsNamed {
		u.Refs = append(u.Refs, ref)
	}
	if ref != pushedTo || !strings.HasPrefix(ref, refname.BranchPrefix) {
		u.Protector = cmp.Or(u.Protector, ref)
	} else if u.Protector == "" && asRegular {
		u.Protector, u.AsRegular = ref, true
	}
}

// usedBy says which of the files a ref uses, as a set of bits like those of filesBelow. For a pull request, head.Base
// is the tree that it started from.
func usedBy(repo reporead.Reader, head purging.Head, files []largefiles.LargeFile, below func(trees.PageID) *big.Int) (*big.Int, error) {
	has := below(head.Root)
	for _, root := range head.Earlier {
		has = new(big.Int).Or(has, below(root))
	}
	used := new(big.Int).AndNot(has, below(head.Base))
	if used.Cmp(has) == 0 {
		return used, nil
	}
	// A pull request may have renamed or copied a file that it started with.
	added, err := api.Forever(repo.Lookup, purging.AddedFiles{Repo: repo.Repo, Base: head.Base, Root: head.Root})
	if catalog.CodeOf(err) == catalog.TooLarge {
		return has, nil
	}
	isAdded := map[catalog.SHA256]bool{}
	for _, sum := range added {
		isAdded[sum] = true
	}
	for i, f := range files {
		if isAdded[f.SHA256] {
			used.SetBit(used, i, 1)
		}
	}
	return used, staleIfRemoved(err)
}

// listHeads lists tags, then branches, then open pull requests. It also returns the catalog's LastCommand
// when the listing began.
func listHeads(repo reporead.Reader, read headReader) (all []purging.Head, asOf uint64, _ error) {
	for q, more := (purging.ListHeads{Repo: repo.Repo}), true; more; {
		page, err := read(repo.Lookup, q)
		if err != nil {
			return nil, 0, err
		}
		all, asOf = append(all, page.Heads...), cmp.Or(asOf, page.LastCommand)
		q.From, more = page.Next, page.Next != ""
	}
	// The catalog lists refs in order of name, which puts the tags last, so they are moved to the front.
	if i := slices.IndexFunc(all, func(h purging.Head) bool { return strings.HasPrefix(h.Ref, refname.TagPrefix) }); i >= 0 {
		all = slices.Concat(all[i:], all[:i])
	}
	return all, asOf, nil
}
