package purge

// This file completes an earlier purge. Deleting commits that do not fit into BeginPurge are sent after it, so a gateway that
// dies in between leaves branches which list purged files.

import (
	"maps"
	"math/big"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
)

// dropGone deletes from all branches the job's files that were purged already. Undoing the purge that took a file puts it back there.
func (j *job) dropGone() error {
	branches, listed, err := j.findGone()
	if err != nil {
		return err
	}
	byUndo := map[uint64][]catalog.SHA256{}
	for _, sum := range listed {
		undo, err := api.Read(j.Lookup, trash.FindUndo{Repo: j.Repo, SHA256: sum})
		if err != nil {
			return err
		}
		byUndo[undo] = append(byUndo[undo], sum)
	}
	for _, undo := range slices.Sorted(maps.Keys(byUndo)) {
		drops, err := j.findPaths(branches, byUndo[undo])
		if err != nil {
			return staleIfRemoved(err)
		}
		for _, drop := range drops {
			_, err := api.Do(j.Lookup, purging.DropFiles{User: j.user, Repo: j.Repo, Branch: drop.Branch, Files: drop.Files, Gone: true, Undo: undo})
			if err != nil && catalog.CodeOf(err) != trees.RevisionNotFound {
				return err
			}
		}
	}
	return nil
}

// findGone returns the branches whose heads list any of the files that were purged already, and those files.
func (j *job) findGone() (branches []string, listed []catalog.SHA256, _ error) {
	heads, _, err := listHeads(j.Reader, api.Read)
	if err != nil {
		return nil, nil, err
	}
	heads = slices.DeleteFunc(heads, func(h purging.Head) bool { return !strings.HasPrefix(h.Ref, refname.BranchPrefix) })
	var roots []trees.PageID
	for _, head := range heads {
		roots = append(roots, head.Root)
	}
	files := make([]largefiles.LargeFile, len(j.gone))
	for i, sum := range j.gone {
		files[i].SHA256 = sum
	}
	below, err := filesBelow(j.Reader, roots, files)
	if err != nil {
		return nil, nil, err
	}
	anywhere := new(big.Int)
	for _, head := range heads {
		if has := below(head.Root); has.BitLen() > 0 {
			branches = append(branches, head.Ref)
			anywhere.Or(anywhere, has)
		}
	}
	for i, sum := range j.gone {
		if anywhere.Bit(i) == 1 {
			listed = append(listed, sum)
		}
	}
	return branches, listed, nil
}
