package repos

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/format/gitobj"
)

// Difference is one file before and after. The side that lacks it has kind NoEntry.
type Difference struct {
	Path     string
	Old, New TreeEntry
}

func init() {
	catalog.RegisterCommand(catalog.V1, "Merge", Merge{})
	catalog.RegisterQuery(catalog.V1, "Diff", Diff{})
}

// diff appends the files that differ between two folders, until there are more
// than MaxChanges. It reads only the pages that the two do not share.
func (f *forest) diff(out []Difference, prefix string, from, to PageID) []Difference {
	before, after := f.leaves(nil, from), f.leaves(nil, to)
	f.v.Charge(catalog.GlancePrice * (len(before) + len(after)))
	old, now := f.entriesOnlyIn(before, after), f.entriesOnlyIn(after, before)
	both := maps.Clone(old)
	maps.Copy(both, now)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		switch a, b := old[name], now[name]; {
		case tooManyDiffs(f.v, out):
			return out
		case a.Page == b.Page && sameFile(a, b):
		case both[name].Kind == Folder:
			out = f.diff(out, prefix+name, a.Page, b.Page)
		default:
			out = append(out, Difference{prefix + name, a, b})
		}
	}
	return out
}

// sameFile compares contents. Git's id is not enough, since a large file shares it with the text of its pointer.
func sameFile(a, b TreeEntry) bool { return a.Oid == b.Oid && a.SHA256 == b.SHA256 }

func (f *forest) entriesOnlyIn(these, others []PageID) map[string]TreeEntry {
	shared, out := map[PageID]bool{}, map[string]TreeEntry{}
	for _, id := range others {
		shared[id] = true
	}
	for _, id := range these {
		if !shared[id] {
			for _, e := range f.page(id).Entries {
				f.v.Charge(2 * catalog.GlancePrice) // many folders can share one page, which is read only once
				out[e.Name] = e
			}
		}
	}
	return out
}

// Diff lists what a commit changed, cut off after MaxChanges. It may be cached for ever.
type Diff struct {
	Repo   catalog.RepoID
	Commit gitobj.Oid
}

// Run implements Query.
func (q Diff) Run(v *catalog.View) ([]Difference, error) {
	c, ok := commitByID(v, q.Repo, q.Commit)
	if !ok || !repoRows.Has(v, catalog.IDKey(q.Repo)) {
		return nil, noRevision(q.Commit.String())
	}
	parent, _ := commitByID(v, q.Repo, c.Parent)
	return newForest(v, q.Repo).diff(nil, "", parent.Root, c.Root), nil
}

// file is stat for files only: a folder at the path counts as no entry.
func (f *forest) file(root PageID, path string) TreeEntry {
	if e := f.stat(root, path); e.IsFile() {
		return e
	}
	return TreeEntry{}
}

// proposedChanges is what a pull request changes, and the paths among those that its
// target has since changed in another way.
func proposedChanges(v *catalog.View, repo catalog.RepoID, d Discussion) (changes []Difference, conflicts []string) {
	head, err := Resolve{repo, PullRef(d.Num)}.Run(v)
	if err != nil {
		return nil, nil
	}
	base, _ := commitByID(v, repo, d.Base)
	f := newForest(v, repo)
	changes = f.diff(nil, "", base.Root, head.Root)
	if target, err := resolve(v, repo, d.Target); err == nil && d.Status != Merged {
		for _, c := range changes {
			if now := f.file(target.Root, c.Path); !sameFile(now, c.Old) && !sameFile(now, c.New) && !f.rulesMerge(c, now) {
				conflicts = append(conflicts, c.Path)
			}
		}
	}
	return changes, conflicts
}

// commitProposed is commitChanges for what a pull request proposes.
func commitProposed(tx *catalog.Tx, repo *Repo, user catalog.UserID, ref string, head, next Commit, num int, diffs []Difference, cover *covering) (Commit, error) {
	var deletions, additions []Change
	f := newForest(tx.View, repo.ID)
	for _, diff := range diffs {
		if e := diff.New; e.Kind != NoEntry {
			additions = append(additions, Change{Path: diff.Path, Kind: e.Kind, SHA256: e.SHA256, Oid: e.Oid, Size: -1})
		} else if f.file(head.Root, diff.Path).Kind != NoEntry {
			deletions = append(deletions, Change{Path: diff.Path})
		}
		if diff.Path == CardPath {
			pull, _ := resolve(tx.View, repo.ID, PullRef(num))
			next.Card = pull.Card
		}
	}
	return commitChanges(tx, repo, user, ref, head, next, append(deletions, additions...), nil, cover)
}

func tooManyDiffs(v *catalog.View, diffs []Difference) bool {
	return overMaxChanges(v, diffs, func(d Difference) string { return d.Path })
}

var errTooManyChanges = catalog.Refuse(catalog.Invalid, "a pull request can change at most %d files", MaxChanges)

// squashPull replaces a pull request's own commits with one. The history that it started from stays, so it can still be merged.
func squashPull(tx *catalog.Tx, repo *Repo, user catalog.UserID, ref, summary string) (gitobj.Oid, error) {
	d, _ := pullByRef(tx.View, repo.ID, ref)
	diffs, _ := proposedChanges(tx.View, repo.ID, d)
	if tooManyDiffs(tx.View, diffs) {
		return gitobj.Oid{}, errTooManyChanges
	}
	base, _ := commitByID(tx.View, repo.ID, d.Base)
	next, err := commitProposed(tx, repo, user, ref, base, Commit{Summary: summary, Card: base.Card}, d.Num, diffs, nil)
	if err != nil {
		return gitobj.Oid{}, err
	} else if next.ID == base.ID {
		setRef(tx, repo.ID, Ref{Name: ref, Commit: base.ID})
		return base.ID, nil
	}
	return next.ID, notePullCommit(tx, repo.ID, ref, next)
}

// Merge applies a pull request's changes to its target as one commit.
type Merge struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Num     int
	Comment string
	// Seen is as in Discuss. Head, if set, is the commit that the user reviewed, and no other is merged.
	Seen int        `cbor:",omitzero" since:"2"`
	Head gitobj.Oid `cbor:",omitzero" since:"2"`
	// AddRules is as in MakeCommit.
	AddRules bool `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c Merge) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	d, err := discussionByNum(tx.View, c.Repo, c.Num)
	if err != nil {
		return gitobj.Oid{}, err
	}
	author := accounts.IdentityOf(tx.View, c.User).Name
	merged := Event{Type: StatusChanged, Author: author, Text: string(Merged)}
	if _, ok := madeSince(tx.View, c.Repo, c.Num, c.Seen, merged); ok {
		return d.Merge, nil
	}
	if d.Target == "" || d.Status != Open {
		return gitobj.Oid{}, catalog.Refuse(catalog.Invalid, "discussion %d is not an open pull request", c.Num)
	}
	repo, ref, err := commitTarget(tx.View, c.User, c.Repo, d.Target, false)
	if err != nil {
		return gitobj.Oid{}, err
	}
	if c.Head != (gitobj.Oid{}) {
		if pull, _ := findRef(tx.View, c.Repo, PullRef(d.Num)); pull.Commit != c.Head {
			return gitobj.Oid{}, catalog.Refuse(StaleParent, "pull request %d has changed since you saw it: review it again", d.Num)
		}
	}
	diffs, conflicts := proposedChanges(tx.View, c.Repo, d)
	if tooManyDiffs(tx.View, diffs) {
		return gitobj.Oid{}, errTooManyChanges
	} else if len(conflicts) > 0 {
		return gitobj.Oid{}, catalog.Refuse(catalog.Exists, "cannot merge: the branch has also changed %.1000s", strings.Join(conflicts, ", "))
	}
	if err := acceptProposal(tx, repo, d); err != nil {
		return gitobj.Oid{}, err
	}
	head, _ := commitByID(tx.View, c.Repo, ref.Commit)
	summary, description := fmt.Sprintf("%s (#%d)", d.Title, d.Num), "Proposed by "+d.Author+"."
	next := Commit{Summary: summary, Description: description, Card: head.Card}
	var cover *covering
	if c.AddRules {
		cover = &covering{head: head}
	}
	diffs = newForest(tx.View, c.Repo).keepTargetsRules(diffs, head)
	if next, err = commitProposed(tx, &repo, c.User, ref.Name, head, next, d.Num, diffs, cover); err != nil {
		return gitobj.Oid{}, err
	}
	if next.ID == head.ID && tx.Version() >= catalog.V3 {
		// A merge that changes nothing gets a commit all the same, or it would be named by somebody else's.
		next = head.sameFiles(summary)
		next.Description, next.Parent, next.FirstSeq, next.Depth = description, head.ID, head.FirstSeq, head.Depth
		next = addCommit(tx, &repo, c.User, ref.Name, next)
	}
	d.Status, d.Merge = Merged, next.ID
	if c.Comment != "" {
		if _, err := addEvent(tx, c.Repo, &d, Event{Type: Commented, Author: author, Text: c.Comment}); err != nil {
			return gitobj.Oid{}, err
		}
	}
	_, err = addEvent(tx, c.Repo, &d, merged)
	return next.ID, err
}
