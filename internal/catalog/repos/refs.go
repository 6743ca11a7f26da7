package repos

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/format/gitobj"
)

// Ref is a branch, a tag or a pull request's head.
type Ref struct {
	Name    string // in full
	Commit  gitobj.Oid
	Message string `cbor:",omitempty"` // of a tag
}

// The names of refs.
const (
	BranchPrefix = "refs/heads/"
	TagPrefix    = "refs/tags/"
	PullPrefix   = "refs/pr/"
	MainRef      = BranchPrefix + "main"
)

const maxRefs = 50_000 // in one repository

// RevisionNotFound refuses a revision that names no commit.
const RevisionNotFound catalog.Code = "RevisionNotFound"

var refs = catalog.NewNamesTable[Ref](0x4a).ByRepo() // repository, name

func init() {
	catalog.RegisterCommand(catalog.V1, "CreateRef", CreateRef{})
	catalog.RegisterCommand(catalog.V1, "DeleteRef", DeleteRef{})
	catalog.RegisterCommand(catalog.V2, "SetBranch", SetBranch{})
	catalog.RegisterQuery(catalog.V1, "ListRefs", ListRefs{})
	catalog.RegisterQuery(catalog.V1, "Resolve", Resolve{})
	catalog.RegisterQuery(catalog.V1, "MayCommit", MayCommit{})
}

func refKey(repo catalog.RepoID, name string) catalog.Key { return catalog.IDKey(repo).Str(name) }

var errRevisionRemoved = catalog.Refuse(RevisionNotFound, "the revision has been removed")

func noRevision(rev string) error {
	return catalog.Refuse(RevisionNotFound, "there is no revision %.255q", rev)
}

// findRef finds a ref by its short or full name. As in git, a short name means the tag if there is a branch too.
// So nobody can change what a tag's name gives by making a branch.
func findRef(v *catalog.View, repo catalog.RepoID, rev string) (Ref, bool) {
	if rev == "" || rev == "HEAD" {
		rev = MainRef
	}
	for _, prefix := range []string{BranchPrefix, TagPrefix, ""} {
		if ref, ok := refs.Get(v, refKey(repo, prefix+rev)); ok {
			if prefix == BranchPrefix && ref.Name != MainRef && v.Version() >= catalog.V2 {
				if tag, ok := refs.Get(v, refKey(repo, TagPrefix+rev)); ok {
					return tag, true
				}
			}
			return ref, true
		}
	}
	return Ref{}, false
}

var hexPattern = regexp.MustCompile(`^[0-9a-fA-F]{5,40}$`)

// gitsShortID is how many digits git shows. A shorter name, such as a step's number, starts some commit's id too often to refuse it.
const gitsShortID = 7

// resolve finds the commit named by a ref, or by a commit id that may be shortened.
func resolve(v *catalog.View, repo catalog.RepoID, rev string) (found Commit, _ error) {
	ref, isRef := findRef(v, repo, rev)
	if isRef {
		found, _ = commitByID(v, repo, ref.Commit)
		if len(rev) < gitsShortID || v.Version() < catalog.V2 {
			return found, nil
		}
	}
	if hexPattern.MatchString(rev) {
		prefix, _ := hex.DecodeString(rev[:len(rev)&^1])
		for _, c := range commits.Scan(v, catalog.IDKey(repo).Bytes(prefix), nil) {
			switch {
			case !strings.HasPrefix(c.ID.String(), strings.ToLower(rev)) || c.ID == found.ID:
			case isRef:
				return found, catalog.Refuse(RevisionNotFound, "%s starts the id of one commit, and names another: use %s or %s", rev, c.ID, ref.Name)
			case found.Seq != 0:
				return found, catalog.Refuse(RevisionNotFound, "more than one commit starts with %s", rev)
			default:
				found = c
			}
		}
	}
	if found.Seq == 0 && IsCommitID(rev) && v.Version() >= catalog.V2 {
		ref, _ := findRef(v, repo, TagPrefix+ImportedTag(rev))
		found, _ = commitByID(v, repo, ref.Commit)
	}
	if found.Seq == 0 {
		return found, noRevision(rev)
	}
	if id, redefined := otherMeaning(v, repo, rev, found); redefined {
		return found, catalog.Refuse(RevisionNotFound, "%s once meant the commit %s, whose files are not those of %s", rev, id, found.ID)
	}
	if meantOtherFilesBefore(v, repo, rev, found) {
		return found, catalog.Refuse(RevisionNotFound, "%s starts like a commit id that had other files, in a repository that had this name or that "+
			"this one was copied from: use %s", rev, found.ID)
	}
	return found, nil
}

// commitTarget checks that the user may commit to rev, or open a pull request against it.
func commitTarget(v *catalog.View, user catalog.UserID, id catalog.RepoID, rev string, newPull bool) (Repo, Ref, error) {
	repo, err := openRepo(v, user, id, accounts.Read)
	if err != nil {
		return repo, Ref{}, err
	}
	ref, ok := findRef(v, id, rev)
	switch {
	case user == 0:
		err = catalog.Refuse(catalog.Forbidden, "this needs a token")
	case !ok:
		err = catalog.Refuse(RevisionNotFound, "there is no branch %.255q", rev)
	case strings.HasPrefix(ref.Name, BranchPrefix):
		if !newPull && AccessOf(accounts.IdentityOf(v, user), repo) < accounts.Write {
			err = catalog.Refuse(catalog.Forbidden, "you need write access to %s; without it, open a pull request with create_pr", repo.Name)
		}
	case v.Version() >= catalog.V2 && refs.Has(v, refKey(id, BranchPrefix+rev)):
		err = catalog.Refuse(catalog.Invalid, "%s means the tag of that name: for the branch, give the revision %s", rev, BranchPrefix+rev)
	case newPull || !strings.HasPrefix(ref.Name, PullPrefix):
		err = catalog.Refuse(catalog.Invalid, "%s is not a branch", ref.Name)
	default:
		d, _ := pullByRef(v, id, ref.Name)
		if err = mayManage(v, user, repo, d.Author); err == nil && d.Status != Open {
			err = catalog.Refuse(catalog.Invalid, "pull request %d is %s", d.Num, d.Status)
		}
	}
	return repo, ref, err
}

func setRef(tx *catalog.Tx, repo catalog.RepoID, ref Ref) {
	k := refKey(repo, ref.Name)
	hold(tx, repo, commitObjectOf(ref.Commit))
	if old, ok := refs.Get(tx.View, k); ok {
		release(tx, repo, commitObjectOf(old.Commit))
	}
	refs.Put(tx, k, ref)
}

// noteMoved updates what a repository's row says of its newest commit. The caller stores the row.
func noteMoved(tx *catalog.Tx, repo *Repo, ref string, head Commit) {
	repo.Modified = tx.Now
	if ref == MainRef {
		repo.Head, repo.Card = head.ID, head.Card
	}
}

// addRef and dropRef leave it to the caller to store the repository's row.
func addRef(tx *catalog.Tx, repo *Repo, ref Ref) error {
	repo.Refs++
	if repo.Refs > maxRefs {
		return catalog.Refuse(catalog.Invalid, "a repository can have at most %d branches, tags and pull requests", maxRefs)
	}
	setRef(tx, repo.ID, ref)
	return admitName(tx, *repo, ref)
}

func dropRef(tx *catalog.Tx, repo *Repo, ref Ref) {
	repo.Refs--
	refs.Delete(tx, refKey(repo.ID, ref.Name))
	release(tx, repo.ID, commitObjectOf(ref.Commit))
}

// CreateRef makes a branch or a tag at the revision From.
type CreateRef struct {
	User          catalog.UserID
	Repo          catalog.RepoID
	Tag           bool
	Name          string
	From, Message string
	// Purges is Repo.Purges as it was when the caller found no purged file in a tag's revision.
	Purges int `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c CreateRef) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return gitobj.Oid{}, err
	}
	from, err := resolve(tx.View, c.Repo, c.From)
	switch own, twin := refName(c.Name, c.Tag); {
	case !isValidRefName(c.Name):
		err = invalidRefName(c.Name)
	case len(c.Message) > MaxMessage:
		err = catalog.Refuse(catalog.Invalid, "a message can have at most %d bytes", MaxMessage)
	case refs.Has(tx.View, refKey(c.Repo, own)):
		err = catalog.Refuse(catalog.Exists, "%s already exists", own)
	case tx.Version() < catalog.V2 && refs.Has(tx.View, refKey(c.Repo, twin)):
		err = catalog.Refuse(catalog.Invalid, "%s exists, and a branch and a tag cannot share a name", twin)
	case tx.Version() >= catalog.V2 && c.Tag && refs.Has(tx.View, refKey(c.Repo, twin)):
		err = catalog.Refuse(catalog.Invalid, "%s exists, and a tag of the same name would hide it", twin)
	case err != nil:
	case c.Tag && c.Purges != repo.Purges && tx.Version() >= catalog.V2:
		err = errStaleCheck
	default:
		noteRefsChanged(tx, &repo)
		err = cmp.Or(checkUsable(tx.View, c.Repo, c.Name), addRef(tx, &repo, Ref{own, from.ID, c.Message}), acceptHistory(tx, repo, from))
		putRepo(tx, repo)
	}
	return from.ID, err
}

// SetBranch is CreateRef for a branch that starts with no files and no history, or
// that may exist already. With neither From nor Empty, one that exists stays as it is.
type SetBranch struct {
	User             catalog.UserID
	Repo             catalog.RepoID
	Name, From       string
	Empty, Overwrite bool
	// Expected, if set, is the id of the commit at which the branch must be.
	Expected string `cbor:",omitzero" since:"3"`
}

// Apply returns the branch's head.
func (c SetBranch) Apply(tx *catalog.Tx) (gitobj.Oid, error) {
	head, err := c.set(tx)
	return head, cmp.Or(err, settleRefs(tx, c.User, c.Repo, "move"))
}

func (c SetBranch) set(tx *catalog.Tx) (gitobj.Oid, error) {
	if c.Empty && c.From != "" {
		return gitobj.Oid{}, catalog.Refuse(catalog.Invalid, "an empty branch cannot have a starting point")
	}
	if err := c.checkExpected(tx.View); err != nil {
		return gitobj.Oid{}, err
	}
	ref := BranchPrefix + c.Name
	if !c.Overwrite || !refs.Has(tx.View, refKey(c.Repo, ref)) {
		if id, err := (CreateRef{User: c.User, Repo: c.Repo, Name: c.Name, From: c.From}).Apply(tx); err != nil || !c.Empty {
			return id, err
		}
	} else if c.Empty || c.From != "" {
		noteReassigned(tx, refKey(c.Repo, ref))
	}
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return gitobj.Oid{}, err
	}
	if c.Empty {
		return addCommit(tx, &repo, c.User, ref, emptyCommit()).ID, nil
	}
	head, err := resolve(tx.View, c.Repo, cmp.Or(c.From, ref))
	if err != nil || c.From == "" {
		return head.ID, err
	}
	if err := acceptHistory(tx, repo, head); err != nil {
		return head.ID, err
	}
	setRef(tx, c.Repo, Ref{Name: ref, Commit: head.ID})
	noteMoved(tx, &repo, ref, head)
	repo.RefsChanged = tx.Meta().LastCommand
	putRepo(tx, repo)
	return head.ID, nil
}

func (c SetBranch) checkExpected(v *catalog.View) error {
	if c.Expected == "" {
		return nil
	}
	if _, err := openRepo(v, c.User, c.Repo, accounts.Write); err != nil {
		return err
	}
	if ref, ok := refs.Get(v, refKey(c.Repo, BranchPrefix+c.Name)); !ok || ref.Commit.String() != c.Expected {
		return catalog.Refuse(StaleParent, "the branch %.255s is not at %.40s", c.Name, c.Expected)
	}
	return nil
}

// DeleteRef removes a branch or a tag. Commits that only it held go at the next cleanup pass.
type DeleteRef struct {
	User catalog.UserID
	Repo catalog.RepoID
	Tag  bool
	Name string
}

// Apply implements Command.
func (c DeleteRef) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	repo, err := openRepo(tx.View, c.User, c.Repo, accounts.Write)
	if err != nil {
		return none, err
	}
	name, twin := refName(c.Name, c.Tag)
	ref, ok := refs.Get(tx.View, refKey(c.Repo, name))
	if !ok {
		return none, noRevision(name)
	} else if name == MainRef {
		return none, catalog.Refuse(catalog.Forbidden, "the main branch cannot be deleted")
	} else if c.Tag && tx.Version() >= catalog.V2 && refs.Has(tx.View, refKey(c.Repo, twin)) {
		return none, catalog.Refuse(catalog.Invalid, "whoever uses the tag %s would then get the branch of that name: delete the branch first", c.Name)
	}
	dropRef(tx, &repo, ref)
	noteReassigned(tx, refKey(c.Repo, name))
	putRepo(tx, repo)
	return none, settleRefs(tx, c.User, c.Repo, "")
}

// ListRefs lists refs by name, without their messages. It may be cached by Versions.Names.
type ListRefs struct{ Repo catalog.RepoID }

// Run implements Query.
func (q ListRefs) Run(v *catalog.View) (out []Ref, _ error) {
	for _, ref := range refs.Scan(v, catalog.IDKey(q.Repo), nil) {
		out = append(out, Ref{Name: ref.Name, Commit: ref.Commit})
	}
	return out, nil
}

// Resolve finds a revision's commit; "" is main. It may be cached by Versions.Names.
type Resolve struct {
	Repo catalog.RepoID
	Rev  string
}

// Run implements Query.
func (q Resolve) Run(v *catalog.View) (Commit, error) {
	if !repoRows.Has(v, catalog.IDKey(q.Repo)) {
		return Commit{}, ErrNoRepo
	}
	return resolve(v, q.Repo, q.Rev)
}

// MayCommit makes MakeCommit's checks of the caller and the branch, so that a
// doomed upload fails before its bytes are sent. It may be cached by Versions.Names.
type MayCommit struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Rev     string
	NewPull bool
}

// Run returns the branch's head.
func (q MayCommit) Run(v *catalog.View) (Commit, error) {
	_, ref, err := commitTarget(v, q.User, q.Repo, q.Rev, q.NewPull)
	head, _ := commitByID(v, q.Repo, ref.Commit)
	return head, err
}
