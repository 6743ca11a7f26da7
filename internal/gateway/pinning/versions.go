package pinning

// This file says whether a URL has meant another file since some moment. Every rule about reads rests on that.

import (
	"cmp"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

// justReplaced is how long after a file was replaced the readers of the old version are taken to be still at work.
const justReplaced = 15 * time.Minute

func isRecent(t time.Time) bool { return clock.Now().Sub(t) < justReplaced }

// ever is the sighting of a reader that may have begun at any time.
var ever freshness.Sighting

// version is the file that the request's URL means now. Its methods ask the catalog only when they must. Once that has
// failed their answers mean nothing, and err has the reason.
type version struct {
	Process
	at  revisions.Commit
	e   trees.TreeEntry
	err error
}

// lastReassigned says when the repository's or the revision's name last came to mean something else. A listing from
// before then says nothing about the present files.
func (p Process) lastReassigned() (freshness.Reassigned, error) {
	name := p.askedName()
	if m := api.MirroredOf(p.Request); m != nil { // The catalog knows a mirror only by its stored name.
		name = m.Stored
	}
	last, err := api.Fresh(p.Lookup, freshness.LastReassigned{Repo: p.Repo.ID, Type: p.Repo.Type, Name: name, Rev: p.rev()})
	if err != nil || !last.HidesNothing() {
		return last, err
	}
	mirrored, err := p.wasMirrored()
	if mirrored { // The catalog does not know at which command that ended, so it counts only against readers that may have begun at any time.
		last = freshness.Reassigned{Time: cmp.Or(last.Time, p.Repo.Created), Command: max(last.Command, 1)}
	}
	return last, err
}

// wasMirrored reports whether the repository's name has meant one of the upstream hub's, of which there is or was a copy.
func (p Process) wasMirrored() (bool, error) {
	stored, err := api.FormerCopyOf(p.Request)
	if stored == "" {
		return false, err
	}
	if _, err := api.Fresh(p.Lookup, repos.GetRepo{Type: p.Repo.Type, Name: stored}); catalog.CodeOf(err) != repos.RepoNotFound {
		return err == nil, err
	}
	deleted, err := api.Fresh(p.Lookup, freshness.LastReassigned{Type: p.Repo.Type, Name: stored})
	return deleted.Command != 0, err
}

func (v *version) names() (names freshness.Reassigned) {
	if v.err == nil {
		names, v.err = v.lastReassigned()
	}
	return names
}

// replaced describes the other files that the path has had in the revision's history.
func (v *version) replaced() (r freshness.Replaced) {
	q := freshness.GetReplaced{Repo: v.Repo.ID, FirstSeq: v.at.FirstSeq, Path: v.e.Name, Seq: v.e.Seq, SHA256: v.e.SHA256, All: true}
	if v.err == nil && v.Repo.Type == repos.Bucket {
		r, v.err = v.replacedInBucket()
	} else if v.err == nil {
		r, v.err = api.Forever(v.Lookup, q)
	}
	return r
}

// isIn reports whether the sighting was of this version.
func (v *version) isIn(seen freshness.Sighting) bool { return seen.Includes(v.e.Seq, v.names()) }

// changedSince reports whether the URL may have meant another file at the sighting, or at any time after it.
func (v *version) changedSince(seen freshness.Sighting) bool {
	// A branch that has only moved forward has all its files in its history, and any other there counts against a reader of any age.
	return !v.isIn(seen) && (v.names().Command > seen.Command && (seen != ever || !v.names().OnlyForward) ||
		slices.ContainsFunc(v.replaced().Earlier, func(old freshness.Earlier) bool { return old.Until > seen.Seq }))
}

// lastChange is the latest time at which the URL may have meant another file.
func (v *version) lastChange() time.Time {
	last := v.names().Time
	if earlier := v.replaced().Earlier; len(earlier) > 0 && earlier[0].Time.After(last) {
		return earlier[0].Time
	}
	return last
}
