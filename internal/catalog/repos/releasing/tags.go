package releasing

// This file has what is stored about a released tag, and the queries that read it.

import (
	"regexp"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// answersKept is how many of a tag's last requests get their first answer again. An older one is refused as overtaken.
const answersKept = 16

var none gitobj.Oid

// Record is what releases have done to a tag. It belongs to the name, and outlasts the tag's deletion.
type Record struct {
	Serial   uint64     // the last command that released or prepared something
	Prepared gitobj.Oid // zero if nothing is being prepared
	// Advanced is the last command that released a newer commit than the tag had. Course is the tag's Head.Course as of then.
	Advanced, Course uint64
	Answers          []Released // the newest first
	// These are the last commits that a release has found some, and all, of the followers running. Retention keeps them.
	LoadedBySome gitobj.Oid `cbor:",omitzero" since:"7"`
	LoadedByAll  gitobj.Oid `cbor:",omitzero" since:"7"`
}

var records = catalog.NewNamesTable[Record](0xaa).AddedIn(catalog.V6).ByRepo() // repository, short name

func init() {
	catalog.RegisterQuery(catalog.V6, "GetTag", GetTag{})
	catalog.RegisterQuery(catalog.V6, "GetHead", GetHead{})
}

// Tag is the state of a tag. Commit is zero if it does not exist.
type Tag struct {
	Record
	Commit gitobj.Oid
	Before gitobj.Oid // the release that a rollback would return to, or zero
}

func readTag(v *catalog.View, repo catalog.RepoID, name string) (t Tag) {
	t.Record, _ = records.Get(v, catalog.IDKey(repo).Str(name))
	ref, _ := revisions.RefByName(v, repo, refname.TagPrefix+name)
	t.Commit = ref.Commit
	if earlier := revisions.EarlierCommits(v, repo, ref.Name); len(earlier) > 0 {
		t.Before = earlier[0]
	}
	// Deleting the second tag ends a preparation, and making one by hand begins none.
	if second, _ := revisions.RefByName(v, repo, refname.TagPrefix+refname.PreparedTag(name)); second.Commit != t.Prepared {
		t.Prepared = none
	}
	return t
}

// AnswerTo returns the answer that a request has had, and whether it has had one.
func (r Record) AnswerTo(request uint64) (Released, bool) {
	for _, answer := range r.Answers {
		if request != 0 && answer.Request == request {
			return answer, true
		}
	}
	return Released{}, false
}

// remember stores the record, with one more answer.
func (r Record) remember(tx *catalog.Tx, repo catalog.RepoID, name string, answer Released) {
	r.Answers = append([]Released{answer}, r.Answers[:min(len(r.Answers), answersKept-1)]...)
	records.Put(tx, catalog.IDKey(repo).Str(name), r)
}

// Erase deletes the records of a repository that is gone for good. It returns true if the step was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) { return records.EraseRepo(tx, repo) }

// GetTag reads a tag by its short name. It may be cached by Versions.Names.
type GetTag struct {
	Repo catalog.RepoID
	Name string
}

// Run implements Query.
func (q GetTag) Run(v *catalog.View) (Tag, error) { return readTag(v, q.Repo, q.Name), nil }

// GetHead tells a follower what a revision names. It may be cached by Versions.Names.
type GetHead struct {
	Repo catalog.RepoID
	Rev  string
}

// Head is the result of GetHead.
type Head struct {
	Commit     gitobj.Oid
	Unfinished string // the Path of a revisions.Unfinished, if the commit has one
	// Course is the last command that moved the ref other than by a commit, a squash, or the release of a newer commit.
	Course   uint64
	IsTag    bool
	Prepared gitobj.Oid // these two are as in Record
	Serial   uint64
	Step     string `cbor:",omitzero" since:"8"` // the number of the training step that the commit's title gives, as in "Step 500"
}

var stepInTitle = regexp.MustCompile(`(?:^|[^A-Za-z])[Ss]tep[-_=: ]{0,2}([0-9]{1,18})\b`)

// Run implements Query.
func (q GetHead) Run(v *catalog.View) (h Head, _ error) {
	at, err := revisions.Resolve(q).Run(v)
	if err != nil {
		return h, err
	}
	upload, _ := revisions.UnfinishedAt(v, q.Repo, at.ID)
	h.Commit, h.Unfinished = at.ID, upload.Path()
	if match := stepInTitle.FindStringSubmatch(at.Summary); match != nil && v.Has(catalog.HeadsHaveSteps) {
		h.Step = match[1]
	}
	ref, _ := revisions.FindRef(v, q.Repo, q.Rev)
	var tag Tag
	if name, isTag := strings.CutPrefix(ref.Name, refname.TagPrefix); isTag {
		tag = readTag(v, q.Repo, name)
		h.IsTag, h.Prepared, h.Serial = true, tag.Prepared, tag.Serial
	}
	last, err := freshness.LastReassigned{Repo: q.Repo, Rev: q.Rev}.Run(v)
	h.Course = last.Command
	if last.Command == tag.Advanced {
		h.Course = tag.Course
	}
	return h, err
}
