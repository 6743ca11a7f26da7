package discussions

import (
	"fmt"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/format/xet"
)

func init() { catalog.RegisterCommand(catalog.V1, "Merge", Merge{}) }

// Merge applies a pull request's changes to its target branch, as one commit.
type Merge struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Num     int
	Comment string
	// Seen is as in Discuss. Head, if set, is the commit that the user reviewed, and no other is merged.
	Seen int        `cbor:",omitzero" since:"2"`
	Head gitobj.Oid `cbor:",omitzero" since:"2"`
	// AddRules is as in committing.MakeCommit.
	AddRules bool `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c Merge) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	d, err := threads.ByNum(tx.View, c.Repo, c.Num)
	if err != nil {
		return gitobj.Oid{}, err
	}
	author := accounts.IdentityOf(tx.View, c.User).Name
	merged := threads.Event{Type: threads.StatusChanged, Author: author, Text: string(threads.Merged)}
	if _, ok := threads.FindResent(tx.View, c.Repo, c.Num, c.Seen, merged); ok {
		return d.Merge, nil
	}
	if d.Target == "" || d.Status != threads.Open {
		return gitobj.Oid{}, catalog.Refuse(catalog.Invalid, "discussion %d is not an open pull request", c.Num)
	}
	repo, ref, err := committing.Target(tx.View, c.User, c.Repo, d.Target, false)
	if err != nil {
		return gitobj.Oid{}, err
	}
	if c.Head != (gitobj.Oid{}) {
		if pull, _ := revisions.FindRef(tx.View, c.Repo, refname.PullRef(d.Num)); pull.Commit != c.Head {
			return gitobj.Oid{}, catalog.Refuse(committing.StaleParent, "pull request %d has changed since you saw it: review it again", d.Num)
		}
	}
	diffs, conflicts := proposedChanges(tx.View, c.Repo, d)
	if trees.TooManyToCommit(tx.View, diffs) {
		return gitobj.Oid{}, errTooManyChanges
	} else if len(conflicts) > 0 {
		return gitobj.Oid{}, catalog.Refuse(catalog.Exists, "cannot merge: the branch has also changed %.1000s", strings.Join(conflicts, ", "))
	}
	if tx.Has(catalog.MergesNeedTheirBase) {
		target, _ := revisions.CommitByID(tx.View, c.Repo, ref.Commit)
		if err := checkBaseHasArrived(tx.View, c.Repo, d, target, diffs); err != nil {
			return gitobj.Oid{}, err
		}
	}
	if err := quotas.Accept(tx, repo.ForQuota(), d); err != nil {
		return gitobj.Oid{}, err
	}
	head, _ := revisions.CommitByID(tx.View, c.Repo, ref.Commit)
	summary, description := fmt.Sprintf("%s (#%d)", d.Title, d.Num), "Proposed by "+d.Author+"."
	next := revisions.Commit{Summary: summary, Description: description, Card: head.Card}
	f := trees.NewForest(tx.View, c.Repo)
	draft := committing.Draft{User: c.User, Ref: ref.Name, Parent: head, Next: next, AddRules: c.AddRules, Changes: f.JoinRules(diffs, head.Root)}
	diffs = f.KeepTargetsRules(diffs, head.Root)
	if next, err = commitProposed(tx, &repo, draft, d.Num, diffs); err != nil {
		return gitobj.Oid{}, err
	}
	if next.ID == head.ID && tx.Has(catalog.EmptyMergesGetACommit) {
		// A merge that changes nothing gets a commit all the same, or the pull request would name the branch's old head as
		// the commit that merged it.
		next = head.WithSameFiles(summary)
		next.Description, next.Parent, next.FirstSeq, next.Depth = description, head.ID, head.FirstSeq, head.Depth
		next = committing.Append(tx, &repo, c.User, ref.Name, next)
	}
	committing.KeepReceipt(tx, c.User, c.Repo, ref.Name, next.ID, changedPaths(diffs))
	d.Status, d.Merge = threads.Merged, next.ID
	if tx.Has(catalog.MergesNeedTheirBase) {
		d.MergeSeq = next.Seq
	}
	if c.Comment != "" {
		if _, err := threads.AddEvent(tx, c.Repo, &d, threads.Event{Type: threads.Commented, Author: author, Text: c.Comment}); err != nil {
			return gitobj.Oid{}, err
		}
	}
	_, err = threads.AddEvent(tx, c.Repo, &d, merged)
	return next.ID, err
}

// Audit implements catalog.Audited.
func (c Merge) Audit(tx *catalog.Tx, head gitobj.Oid) {
	repos.RecordRoutine(tx, c.User, c.Repo, "pull.merge", "#%d as %s", c.Num, head)
}

// RestsOn implements recovery.Resting. It lists the bundles of the files that the merge would put on the branch.
func (c Merge) RestsOn(v *catalog.View) []xet.Hash {
	d, err := threads.ByNum(v, c.Repo, c.Num)
	if err == nil {
		_, _, err = committing.Target(v, c.User, c.Repo, d.Target, false)
	}
	if err != nil {
		return nil
	}
	return ProposedBundles(v, c.Repo, d)
}

// ProposedBundles lists the bundles of the files that merging or squashing a pull request would commit.
func ProposedBundles(v *catalog.View, repo catalog.RepoID, d threads.Discussion) []xet.Hash {
	commit := committing.MakeCommit{Repo: repo}
	diffs, _ := proposedChanges(v, repo, d)
	for _, diff := range diffs {
		commit.Changes = append(commit.Changes, trees.Change{Kind: diff.New.Kind, SHA256: diff.New.SHA256})
	}
	return commit.RestsOn(v)
}

// proposedChanges lists what a pull request changes. conflicts has those of the paths that its target has
// changed in another way since.
func proposedChanges(v *catalog.View, repo catalog.RepoID, d threads.Discussion) (changes []trees.Difference, conflicts []string) {
	head, err := revisions.Resolve{Repo: repo, Rev: refname.PullRef(d.Num)}.Run(v)
	if err != nil {
		return nil, nil
	}
	base, _ := revisions.CommitByID(v, repo, d.Base)
	f := trees.NewForest(v, repo)
	changes = f.Diff(base.Root, head.Root)
	if target, err := revisions.FindCommit(v, repo, d.Target); err == nil && d.Status != threads.Merged {
		for _, c := range changes {
			if now := f.File(target.Root, c.Path); !trees.SameFile(now, c.Old) && !trees.SameFile(now, c.New) && !f.AttributesMerge(c, now) {
				conflicts = append(conflicts, c.Path)
			}
		}
		if v.Has(catalog.FilesConflictWithFolders) {
			conflicts = slices.Compact(slices.Sorted(slices.Values(append(conflicts, f.Clashes(changes, target.Root)...))))
		}
	}
	return changes, conflicts
}

func changedPaths(diffs []trees.Difference) (changes []trees.Change) {
	for _, diff := range diffs {
		changes = append(changes, trees.Change{Path: diff.Path})
	}
	return changes
}

var errTooManyChanges = catalog.Refuse(catalog.Invalid, "a pull request can change at most %d files", trees.MaxChanges)

// commitProposed adds the changes of pull request num to a draft, before those that it has, and writes it.
func commitProposed(tx *catalog.Tx, repo *repos.Repo, draft committing.Draft, num int, diffs []trees.Difference) (revisions.Commit, error) {
	var deletions, additions []trees.Change
	f := trees.NewForest(tx.View, repo.ID)
	for _, diff := range diffs {
		if e := diff.New; e.Kind != trees.NoEntry {
			additions = append(additions, trees.Change{Path: diff.Path, Kind: e.Kind, SHA256: e.SHA256, Oid: e.Oid, Size: -1})
		} else if f.File(draft.Parent.Root, diff.Path).Kind != trees.NoEntry {
			deletions = append(deletions, trees.Change{Path: diff.Path})
		}
		if diff.Path == repos.CardPath {
			pull, _ := revisions.FindCommit(tx.View, repo.ID, refname.PullRef(num))
			draft.Next.Card = pull.Card
		}
	}
	draft.Changes = slices.Concat(deletions, additions, draft.Changes)
	if tx.Has(catalog.UploadsEndVisibly) {
		thread, _ := threads.ByNum(tx.View, repo.ID, num)
		pull, _ := revisions.FindRef(tx.View, repo.ID, refname.PullRef(num))
		inherited, _ := revisions.UnfinishedAt(tx.View, repo.ID, thread.Base)
		proposed, _ := revisions.UnfinishedAt(tx.View, repo.ID, pull.Commit)
		draft.Brings, draft.Ends = proposed.Without(inherited), inherited.Without(proposed)
	}
	return draft.Write(tx, repo)
}

// SquashPull replaces a pull request's own commits with one. The history that it started from stays, so that it can still be merged.
func SquashPull(tx *catalog.Tx, repo *repos.Repo, user catalog.UserID, ref, summary string) (gitobj.Oid, error) {
	d, _ := threads.ByRef(tx.View, repo.ID, ref)
	diffs, _ := proposedChanges(tx.View, repo.ID, d)
	if trees.TooManyToCommit(tx.View, diffs) {
		return gitobj.Oid{}, errTooManyChanges
	}
	base, _ := revisions.CommitByID(tx.View, repo.ID, d.Base)
	draft := committing.Draft{User: user, Ref: ref, Parent: base, Next: revisions.Commit{Summary: summary, Card: base.Card}, Restores: true}
	next, err := commitProposed(tx, repo, draft, d.Num, diffs)
	if err != nil {
		return gitobj.Oid{}, err
	} else if next.ID == base.ID {
		revisions.SetRef(tx, repo.ID, revisions.Ref{Name: ref, Commit: base.ID})
		return base.ID, nil
	}
	return next.ID, committing.NotePullCommit(tx, repo.ID, ref, next)
}
