package repowrite

// This file lets the stock client send a folder of more files than a commit can change, if few of them differ.
//
// The unchanged files are left out of the command, which then names the head that they were compared with as its
// parent. So the commit has every file that it was given, or is refused because the branch has moved.

import (
	"slices"
	"strings"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
)

// shedUnchanged takes out of the command's changes, from the given one on, each file that head has already and that
// no earlier change touches. It makes those files durable, as the command would have.
func (w Writer) shedUnchanged(cmd *committing.MakeCommit, head revisions.Commit, from int) (err error) {
	if _, python := api.Stock(w.Request); !python {
		// A later line may delete a file that was left out, and settleClashes must see both lines.
		cmd.Changes, err = w.settleClashes(cmd.Changes)
		return err
	}
	if !strings.HasPrefix(head.ID.String(), strings.ToLower(cmd.Parent)) {
		return nil
	}
	if cmd.Parent == "" {
		cmd.Compared = true
	}
	cmd.Parent = head.ID.String()
	// The command does more with these two files than store them.
	touched := map[string]bool{repos.CardPath: true, trees.AttributesPath: true}
	for _, c := range cmd.Changes[:from] {
		touched[strings.TrimSuffix(c.Path, "/")] = true
	}
	kept := cmd.Changes[:from]
	for some := range slices.Chunk(cmd.Changes[from:], pathsPerLookup) {
		present, err := w.entriesOf(head, some)
		if err != nil {
			return err
		}
		var shed []trees.Change
		for i, c := range some {
			if leavesAsItIs(c, present[i]) && !isAtOrBelow(c.Path, touched) {
				c.Kind, c.SHA256 = present[i].Entry.Kind, present[i].Entry.SHA256
				shed = append(shed, c)
			} else {
				kept, touched[strings.TrimSuffix(c.Path, "/")] = append(kept, c), true
			}
		}
		if err := w.Store.MakeDurable(w.Request.Context(), w.Target(), sumsOf(shed, isInBundles)); err != nil {
			return err
		}
	}
	cmd.Changes = kept
	return nil
}

// entriesOf finds what head has at the path of each change. The answer is soon dropped, so it is not charged to the request's memory.
func (w Writer) entriesOf(head revisions.Commit, changes []trees.Change) ([]browsing.PathInfo, error) {
	q := browsing.GetPaths{Repo: w.Repo, Rev: head.ID.String()}
	for _, c := range changes {
		q.Paths = append(q.Paths, c.Path)
	}
	ctx, cancel := api.LimitWait(w.Request)
	defer cancel()
	return remote.Read(ctx, w.Cluster, q)
}

// leavesAsItIs reports whether the change writes the very file that is there, and that can be served.
func leavesAsItIs(c trees.Change, there browsing.PathInfo) bool {
	e, large := there.Entry, c.Kind == trees.Large
	return e.IsFile() && !there.Purged && e.SHA256 == c.ContentSum() && large == (e.Kind == trees.Large) && (!large || c.Size == e.Size)
}

func isAtOrBelow(path string, paths map[string]bool) bool {
	for !paths[path] {
		slash := strings.LastIndexByte(path, '/')
		if slash < 0 {
			return false
		}
		path = path[:slash]
	}
	return true
}
