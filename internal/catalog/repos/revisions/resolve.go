package revisions

import (
	"encoding/hex"
	"regexp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/frozen"
)

func init() { catalog.RegisterQuery(catalog.V1, "Resolve", Resolve{}) }

// Resolve finds the commit that a revision names. The revision "" means main. It may be cached by Versions.Names.
type Resolve struct {
	Repo catalog.RepoID
	Rev  string
}

// Run implements Query.
func (q Resolve) Run(v *catalog.View) (Commit, error) {
	switch repo, exists := repos.ByID(v, q.Repo); {
	case !exists:
		return Commit{}, repos.ErrNoRepo
	case repo.Type == repos.Bucket:
		return Commit{}, repo.HasNoHistory()
	}
	return FindCommit(v, q.Repo, q.Rev)
}

// NoRevision is the refusal of a revision that names no commit.
func NoRevision(rev string) error {
	return catalog.Refuse(trees.RevisionNotFound, "there is no revision %.255q", rev)
}

// FindRef finds a ref by its short or full name. As in git, a short name means the tag if there is a branch of that
// name too, so nobody can change what a tag's name gives by making a branch. The name "main" always means the branch.
func FindRef(v *catalog.View, repo catalog.RepoID, rev string) (Ref, bool) {
	if rev == "" || rev == "HEAD" {
		rev = refname.MainRef
	}
	for _, prefix := range []string{refname.BranchPrefix, refname.TagPrefix, ""} {
		if ref, ok := RefByName(v, repo, prefix+rev); ok {
			if prefix == refname.BranchPrefix && ref.Name != refname.MainRef && v.Has(catalog.TagWinsOverBranch) {
				if tag, ok := RefByName(v, repo, refname.TagPrefix+rev); ok {
					return tag, true
				}
			}
			return ref, true
		}
	}
	return Ref{}, false
}

// hexPattern matches what may be a commit id, or the start of one.
var hexPattern = regexp.MustCompile(`^[0-9a-fA-F]{5,40}$`)

// gitsShortID is how many digits of an id git shows. A ref with a shorter name is not compared with commit ids when it is
// looked up, because a name such as a training step's number is too often the start of some id by chance. admitName may refuse
// such a name when the ref is made.
const gitsShortID = 7

// IsShortID reports whether a revision is the start of an id, with enough digits that it can never mean other files.
func IsShortID(rev string, id gitobj.Oid) bool {
	return len(rev) >= gitsShortID && strings.HasPrefix(id.String(), frozen.ToLower(rev))
}

// FindCommit finds the commit that a revision names: a ref, a commit id that may be shortened, or an imported id.
// It refuses a revision that could mean two commits, or that has meant other files before.
func FindCommit(v *catalog.View, repo catalog.RepoID, rev string) (found Commit, _ error) {
	ref, isRef := FindRef(v, repo, rev)
	if isRef {
		found, _ = CommitByID(v, repo, ref.Commit)
		if len(rev) < gitsShortID || !v.Has(catalog.RevisionsAreComparedWithIDs) {
			return found, nil
		}
	}
	if hexPattern.MatchString(rev) {
		prefix, _ := hex.DecodeString(rev[:len(rev)&^1])
		for _, c := range commits.Scan(v, catalog.IDKey(repo).Bytes(prefix), nil) {
			switch {
			case !strings.HasPrefix(c.ID.String(), frozen.ToLower(rev)) || c.ID == found.ID:
			case isRef:
				return found, catalog.Refuse(trees.RevisionNotFound, "%s starts the id of one commit, and names another: use %s or %s", rev, c.ID, ref.Name)
			case found.Seq != 0:
				return found, catalog.Refuse(trees.RevisionNotFound, "more than one commit starts with %s", rev)
			default:
				found = c
			}
		}
	}
	if found.Seq == 0 && gitobj.IsOid(rev) && v.Has(catalog.RevisionsAreComparedWithIDs) {
		ref, _ := FindRef(v, repo, refname.TagPrefix+refname.ImportedTag(rev))
		found, _ = CommitByID(v, repo, ref.Commit)
	}
	if found.Seq == 0 {
		return found, NoRevision(rev)
	}
	if id, redefined := otherMeaning(v, repo, rev, found); redefined {
		return found, catalog.Refuse(trees.RevisionNotFound, "%s once meant the commit %s, whose files are not those of %s", rev, id, found.ID)
	}
	if meantOtherFilesBefore(v, repo, rev, found) {
		return found, catalog.Refuse(trees.RevisionNotFound, "%s starts like a commit id that had other files, in a repository that had this name or that "+
			"this one was copied from: use %s", rev, found.ID)
	}
	return found, nil
}
