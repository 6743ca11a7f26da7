package repos

import (
	"fmt"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
)

// Removal says why a file that commits still list cannot be read. It is zero for a file that the first release purged.
type Removal struct {
	Time time.Time
	Path string // where the file was first pushed
	By   string // who purged it, or "" if Rule took it
	Rule Rule
}

// A row stays for as long as any page names the file. It means nothing while the file is committed.
var removals = catalog.NewTable[Removal](0xb0).AddedIn(catalog.V2).ByRepo() // repository, SHA-256

func init() {
	catalog.RegisterQuery(catalog.V2, "GetRemovals", GetRemovals{})
	catalog.RegisterQuery(catalog.V2, "FirstRemoved", FirstRemoved{})
}

// Explain is the sentence that a caller gets in place of the file.
func (r Removal) Explain(name string) string {
	why, day := "it was permanently deleted", r.Time.UTC().Format(time.DateOnly)
	if r.By != "" {
		why = fmt.Sprintf("%s permanently deleted it on %s", r.By, day)
	} else if r.Rule != (Rule{}) {
		why = fmt.Sprintf("the retention rule, which keeps %s, permanently deleted it on %s", r.Rule, day)
	}
	return name + " was removed: " + why
}

// removeLarge purges a large file from under the commits that list it, and notes why.
func removeLarge(tx *catalog.Tx, repo catalog.RepoID, sum catalog.SHA256, why Removal) Freed {
	f, large := largeFiles.Get(tx.View, files.Key(repo, sum))
	if !large {
		return Freed{}
	}
	freed := purgeFile(tx, repo, sum)
	if freed.Files > 0 && tx.Version() >= catalog.V2 {
		why.Time, why.Path = tx.Now, f.Path
		removals.Put(tx, files.Key(repo, sum), why)
	}
	return freed
}

// GetRemovals asks about files that commits list. It may be cached by Versions.Names.
type GetRemovals struct {
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
}

// Run answers with those that cannot be read.
func (q GetRemovals) Run(v *catalog.View) (map[catalog.SHA256]Removal, error) {
	out := map[catalog.SHA256]Removal{}
	for _, sum := range q.SHA256s {
		if !files.IsCommitted(v, q.Repo, sum) {
			out[sum], _ = removals.Get(v, files.Key(q.Repo, sum))
		}
	}
	return out, nil
}

// FirstRemoved looks for a removed file among a revision's first MaxTreePage entries. It may be cached by Versions.Names.
type FirstRemoved struct {
	Repo catalog.RepoID
	Rev  string
}

// Gaps says what a revision has lost.
type Gaps struct {
	Why string // the first removed file's explanation, or "" if there is none
	All bool   // none of its large files is left
}

// Run implements Query.
func (q FirstRemoved) Run(v *catalog.View) (out Gaps, _ error) {
	c, err := Resolve(q).Run(v)
	if err != nil {
		return out, err
	}
	list, err := ListTree{Repo: q.Repo, Root: c.Root, Recursive: true}.Run(v)
	someLeft := list.Next != ""
	for _, e := range list.Entries {
		switch {
		case e.Kind != Large:
		case files.IsCommitted(v, q.Repo, e.SHA256):
			someLeft = true
		case out.Why == "":
			why, _ := removals.Get(v, files.Key(q.Repo, e.SHA256))
			out.Why = why.Explain(e.Name)
		}
	}
	out.All = out.Why != "" && !someLeft
	return out, err
}
