package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Difference is one file before and after. The side that lacks it has kind NoEntry.
type Difference struct {
	Path     string
	Old, New TreeEntry
}

func init() {
	registerCommand(V1, "Merge", Merge{})
	registerQuery(V1, "Diff", Diff{})
}

// diff appends the files that differ between two folders, until there are more
// than MaxChanges. It reads only the pages that the two do not share.
func (f *forest) diff(out []Difference, prefix string, from, to PageID) []Difference {
	before, after := f.leaves(nil, from), f.leaves(nil, to)
	f.v.charge(glancePrice * (len(before) + len(after)))
	old, now := f.entriesOnlyIn(before, after), f.entriesOnlyIn(after, before)
	both := maps.Clone(old)
	maps.Copy(both, now)
	for _, name := range slices.Sorted(maps.Keys(both)) {
		switch a, b := old[name], now[name]; {
		case len(out) > MaxChanges:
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

// sameFile does not go by git's id alone, which a large file shares with the text of its pointer.
func sameFile(a, b TreeEntry) bool { return a.Oid == b.Oid && a.SHA256 == b.SHA256 }

func (f *forest) entriesOnlyIn(these, others []PageID) map[string]TreeEntry {
	shared, out := map[PageID]bool{}, map[string]TreeEntry{}
	for _, id := range others {
		shared[id] = true
	}
	for _, id := range these {
		if !shared[id] {
			for _, e := range f.page(id).Entries {
				f.v.charge(2 * glancePrice) // many folders can share one page, which is read only once
				out[e.Name] = e
			}
		}
	}
	return out
}

// Diff lists what a commit changed, cut off after MaxChanges. It may be cached for ever.
type Diff struct {
	Repo   RepoID
	Commit Oid
}

// Run implements Query.
func (q Diff) Run(v *View) ([]Difference, error) {
	c, ok := v.commit(q.Repo, q.Commit)
	if !ok || !repos.has(v, idKey(q.Repo)) {
		return nil, noRevision(q.Commit.String())
	}
	parent, _ := v.commit(q.Repo, c.Parent)
	return v.forest(q.Repo).diff(nil, "", parent.Root, c.Root), nil
}

// file is the file at a path: a folder there counts as none.
func (f *forest) file(root PageID, path string) TreeEntry {
	if e := f.stat(root, path); e.IsFile() {
		return e
	}
	return TreeEntry{}
}

// proposed is what a pull request changes, and the paths among those that its
// target has since changed in another way.
func (v *View) proposed(repo RepoID, d Discussion) (changes []Difference, conflicts []string) {
	head, err := Resolve{repo, PullRef(d.Num)}.Run(v)
	if err != nil {
		return nil, nil
	}
	base, _ := v.commit(repo, d.Base)
	f := v.forest(repo)
	changes = f.diff(nil, "", base.Root, head.Root)
	if target, err := v.resolve(repo, d.Target); err == nil && d.Status != Merged {
		for _, c := range changes {
			if now := f.file(target.Root, c.Path); !sameFile(now, c.Old) && !sameFile(now, c.New) {
				conflicts = append(conflicts, c.Path)
			}
		}
	}
	return changes, conflicts
}

// Merge applies a pull request's changes to its target as one commit.
type Merge struct {
	User    UserID
	Repo    RepoID
	Num     int
	Comment string
}

// Apply implements Command.
func (c Merge) Apply(tx *Tx) (Oid, error) {
	d, err := tx.discussion(c.Repo, c.Num)
	if err != nil {
		return Oid{}, err
	}
	if d.Target == "" || d.Status != Open {
		return Oid{}, refuse(Invalid, "discussion %d is not an open pull request", c.Num)
	}
	repo, ref, err := tx.target(c.User, c.Repo, d.Target, false)
	if err != nil {
		return Oid{}, err
	}
	diffs, conflicts := tx.proposed(c.Repo, d)
	if len(diffs) > MaxChanges {
		return Oid{}, refuse(Invalid, "a pull request can change at most %d files", MaxChanges)
	} else if len(conflicts) > 0 {
		return Oid{}, refuse(Exists, "cannot merge: the branch has also changed %.1000s", strings.Join(conflicts, ", "))
	}
	head, _ := tx.commit(c.Repo, ref.Commit)
	next := Commit{Summary: fmt.Sprintf("%s (#%d)", d.Title, d.Num), Description: "Proposed by " + d.Author + ".", Card: head.Card}
	var deletions, additions []Change
	f := tx.forest(c.Repo)
	for _, diff := range diffs {
		if e := diff.New; e.Kind != NoEntry {
			additions = append(additions, Change{Path: diff.Path, Kind: e.Kind, SHA256: e.SHA256, Oid: e.Oid, Size: e.Size})
		} else if f.file(head.Root, diff.Path).Kind != NoEntry {
			deletions = append(deletions, Change{Path: diff.Path})
		}
		if diff.Path == CardPath {
			pull, _ := tx.resolve(c.Repo, PullRef(d.Num))
			next.Card = pull.Card
		}
	}
	if next, err = tx.commitChanges(&repo, c.User, ref.Name, head, next, append(deletions, additions...), nil); err != nil {
		return Oid{}, err
	}
	d.Status, d.Merge = Merged, next.ID
	author := tx.identity(c.User).Name
	if c.Comment != "" {
		if _, err := tx.addEvent(c.Repo, &d, Event{Type: Commented, Author: author, Text: c.Comment}); err != nil {
			return Oid{}, err
		}
	}
	_, err = tx.addEvent(c.Repo, &d, Event{Type: StatusChanged, Author: author, Text: string(Merged)})
	return next.ID, err
}
