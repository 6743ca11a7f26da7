package catalog

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"strings"
)

// Ref is a branch, a tag or a pull request's head.
type Ref struct {
	Name    string // in full
	Commit  Oid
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
const RevisionNotFound Code = "RevisionNotFound"

var refs = newNamesTable[Ref](0x4a) // repository, name

func init() {
	registerCommand(V1, "CreateRef", CreateRef{})
	registerCommand(V1, "DeleteRef", DeleteRef{})
	registerCommand(V2, "SetBranch", SetBranch{})
	registerQuery(V1, "ListRefs", ListRefs{})
	registerQuery(V1, "Resolve", Resolve{})
	registerQuery(V1, "MayCommit", MayCommit{})
}

func noRevision(rev string) error {
	return refuse(RevisionNotFound, "there is no revision %.255q", rev)
}

func (v *View) ref(repo RepoID, rev string) (Ref, bool) {
	if rev == "" || rev == "HEAD" {
		rev = MainRef
	}
	for _, prefix := range []string{BranchPrefix, TagPrefix, ""} {
		if ref, ok := refs.get(v, idKey(repo).str(prefix+rev)); ok {
			return ref, true
		}
	}
	return Ref{}, false
}

var hexPattern = regexp.MustCompile(`^[0-9a-fA-F]{5,40}$`)

// resolve takes a ref, or a commit id that may be shortened.
func (v *View) resolve(repo RepoID, rev string) (found Commit, _ error) {
	if ref, ok := v.ref(repo, rev); ok {
		found, _ = v.commit(repo, ref.Commit)
		return found, nil
	}
	if hexPattern.MatchString(rev) {
		prefix, _ := hex.DecodeString(rev[:len(rev)&^1])
		for _, c := range commits.scan(v, idKey(repo).bytes(prefix), nil) {
			if !strings.HasPrefix(c.ID.String(), strings.ToLower(rev)) {
				continue
			}
			if found.Seq != 0 {
				return found, refuse(RevisionNotFound, "more than one commit starts with %s", rev)
			}
			found = c
		}
	}
	if found.Seq == 0 {
		return found, noRevision(rev)
	}
	return found, nil
}

// target checks that the user may commit to rev, or open a pull request against it.
func (v *View) target(user UserID, id RepoID, rev string, newPull bool) (Repo, Ref, error) {
	repo, err := v.open(user, id, Read)
	if err != nil {
		return repo, Ref{}, err
	}
	ref, ok := v.ref(id, rev)
	switch {
	case user == 0:
		err = refuse(Forbidden, "this needs a token")
	case !ok:
		err = refuse(RevisionNotFound, "there is no branch %.255q", rev)
	case strings.HasPrefix(ref.Name, BranchPrefix):
		if !newPull && v.identity(user).AccessTo(repo) < Write {
			err = refuse(Forbidden, "you need write access to %s; without it, open a pull request with create_pr", repo.Name)
		}
	case newPull || !strings.HasPrefix(ref.Name, PullPrefix):
		err = refuse(Invalid, "%s is not a branch", ref.Name)
	default:
		d, _ := v.pull(id, ref.Name)
		if err = v.mayManage(user, repo, d.Author); err == nil && d.Status != Open {
			err = refuse(Invalid, "pull request %d is %s", d.Num, d.Status)
		}
	}
	return repo, ref, err
}

func (tx *Tx) setRef(repo RepoID, ref Ref) {
	k := idKey(repo).str(ref.Name)
	tx.hold(repo, ref.Commit.object())
	if old, ok := refs.get(tx.View, k); ok {
		tx.release(repo, old.Commit.object())
	}
	refs.put(tx, k, ref)
}

// addRef and dropRef leave it to the caller to store the repository's row.
func (tx *Tx) addRef(repo *Repo, ref Ref) error {
	if repo.Refs++; repo.Refs > maxRefs {
		return refuse(Invalid, "a repository can have at most %d branches, tags and pull requests", maxRefs)
	}
	tx.setRef(repo.ID, ref)
	return nil
}

func (tx *Tx) dropRef(repo *Repo, ref Ref) {
	repo.Refs--
	refs.delete(tx, idKey(repo.ID).str(ref.Name))
	tx.release(repo.ID, ref.Commit.object())
}

// badRefName is git's rule, and also keeps out names that would read as another revision.
var badRefName = regexp.MustCompile(`[\x00-\x20\x7f~^:?*\[\\\x{FFFD}]|\.\.|@\{|//|(^|/)\.|\.lock(/|$)|^[/-]|[/.]$|^refs/|^(|@|HEAD|[0-9a-fA-F]{40})$`)

func refName(name string, tag bool) (own, twin string) {
	if tag {
		return TagPrefix + name, BranchPrefix + name
	}
	return BranchPrefix + name, TagPrefix + name
}

// CreateRef makes a branch or a tag at the revision From.
type CreateRef struct {
	User          UserID
	Repo          RepoID
	Tag           bool
	Name          string
	From, Message string
	// Purges is Repo.Purges as it was when the caller found no purged file in a tag's revision.
	Purges int `cbor:",omitzero" since:"2"`
}

// Apply implements Command.
func (c CreateRef) Apply(tx *Tx) (Oid, error) {
	repo, err := tx.open(c.User, c.Repo, Write)
	if err != nil {
		return Oid{}, err
	}
	from, err := tx.resolve(c.Repo, c.From)
	switch own, twin := refName(c.Name, c.Tag); {
	case len(c.Name) > maxPathPart || badRefName.MatchString(c.Name):
		err = refuse(Invalid, "%.255q is not a valid name for a branch or tag", c.Name)
	case len(c.Message) > MaxMessage:
		err = refuse(Invalid, "a message can have at most %d bytes", MaxMessage)
	case refs.has(tx.View, idKey(c.Repo).str(own)):
		err = refuse(Exists, "%s already exists", own)
	case refs.has(tx.View, idKey(c.Repo).str(twin)):
		err = refuse(Invalid, "%s exists, and a branch and a tag cannot share a name", twin)
	case err != nil:
	case c.Tag && c.Purges != repo.Purges && tx.Version() >= V2:
		err = errStaleCheck
	default:
		if tx.Version() >= V2 {
			repo.RefsStep = tx.meta.Step
		}
		err = tx.addRef(&repo, Ref{own, from.ID, c.Message})
		repos.put(tx, idKey(c.Repo), repo)
	}
	return from.ID, err
}

// SetBranch is CreateRef for a branch that starts with no files and no history, or
// that may exist already. With neither From nor Empty, one that exists stays as it is.
type SetBranch struct {
	User             UserID
	Repo             RepoID
	Name, From       string
	Empty, Overwrite bool
}

// Apply returns the branch's head.
func (c SetBranch) Apply(tx *Tx) (Oid, error) {
	if c.Empty && c.From != "" {
		return Oid{}, refuse(Invalid, "an empty branch cannot have a starting point")
	}
	ref := BranchPrefix + c.Name
	if !c.Overwrite || !refs.has(tx.View, idKey(c.Repo).str(ref)) {
		if id, err := (CreateRef{User: c.User, Repo: c.Repo, Name: c.Name, From: c.From}).Apply(tx); err != nil || !c.Empty {
			return id, err
		}
	}
	repo, err := tx.open(c.User, c.Repo, Write)
	if err != nil {
		return Oid{}, err
	}
	if c.Empty {
		return tx.addCommit(&repo, c.User, ref, emptyCommit()).ID, nil
	}
	head, err := tx.resolve(c.Repo, cmp.Or(c.From, ref))
	if err != nil || c.From == "" {
		return head.ID, err
	}
	tx.setRef(c.Repo, Ref{Name: ref, Commit: head.ID})
	if repo.Modified, repo.RefsStep = tx.Now, tx.meta.Step; ref == MainRef {
		repo.Head, repo.Card = head.ID, head.Card
	}
	repos.put(tx, idKey(c.Repo), repo)
	return head.ID, nil
}

// DeleteRef removes a branch or a tag. Commits that only it held go at the next cleanup pass.
type DeleteRef struct {
	User UserID
	Repo RepoID
	Tag  bool
	Name string
}

// Apply implements Command.
func (c DeleteRef) Apply(tx *Tx) (none struct{}, _ error) {
	repo, err := tx.open(c.User, c.Repo, Write)
	if err != nil {
		return none, err
	}
	name, _ := refName(c.Name, c.Tag)
	ref, ok := refs.get(tx.View, idKey(c.Repo).str(name))
	if !ok {
		return none, noRevision(name)
	} else if name == MainRef {
		return none, refuse(Forbidden, "the main branch cannot be deleted")
	}
	tx.dropRef(&repo, ref)
	repos.put(tx, idKey(c.Repo), repo)
	return none, nil
}

// ListRefs lists refs by name, without their messages. Like every query about
// one repository, it leaves access to the caller. It may be cached by Versions.Names.
type ListRefs struct{ Repo RepoID }

// Run implements Query.
func (q ListRefs) Run(v *View) (out []Ref, _ error) {
	for _, ref := range refs.scan(v, idKey(q.Repo), nil) {
		out = append(out, Ref{Name: ref.Name, Commit: ref.Commit})
	}
	return out, nil
}

// Resolve finds a revision's commit; "" is main. It may be cached by Versions.Names.
type Resolve struct {
	Repo RepoID
	Rev  string
}

// Run implements Query.
func (q Resolve) Run(v *View) (Commit, error) {
	if !repos.has(v, idKey(q.Repo)) {
		return Commit{}, ErrNoRepo
	}
	return v.resolve(q.Repo, q.Rev)
}

// MayCommit makes MakeCommit's checks of the caller and the branch, so that a
// doomed upload fails before its bytes are sent. It may be cached by Versions.Names.
type MayCommit struct {
	User    UserID
	Repo    RepoID
	Rev     string
	NewPull bool
}

// Run returns the branch's head.
func (q MayCommit) Run(v *View) (Commit, error) {
	_, ref, err := v.target(q.User, q.Repo, q.Rev, q.NewPull)
	head, _ := v.commit(q.Repo, ref.Commit)
	return head, err
}
