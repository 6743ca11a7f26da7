package revisions

// This file fills the histories of taghistory.go with where tags were before version 4, which only the audit trail tells.
//
// That is too much work for the command that raises the version, so it is done in steps by lifecycle.Release, which releases
// nothing until this is finished. It goes back in time, so what it learns comes after whatever a history has already.

import (
	"encoding/hex"
	"iter"
	"regexp"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
)

// oldTagsBefore has one row until the work is done. The audit entries with lower numbers have yet to be read.
var oldTagsBefore = catalog.NewTable[uint64](0xa6).AddedIn(catalog.V4)

func init() {
	catalog.OnReaching(catalog.V4, func(tx *catalog.Tx) {
		if last := tx.Meta().LastAct; last > 0 {
			oldTagsBefore.Put(tx, nil, last+1)
		}
	})
}

// LearnOldTags does one step of the work, if any is left, and reports whether it has spent the step.
func LearnOldTags(tx *catalog.Tx) (spent bool) {
	before, learning := oldTagsBefore.Get(tx.View, nil)
	if !learning {
		return false
	}
	for act := range actsBefore(tx.View, before) {
		if tag, id, ok := tagInAct(act); ok && HasCommit(tx.View, act.Repo, id) {
			h, _ := tagHistories.Get(tx.View, refKey(act.Repo, tag))
			if present, exists := RefByName(tx.View, act.Repo, tag); present.Commit != id {
				putHistory(tx, act.Repo, tag, append(h.Earlier, id), h.Held || exists)
				noteLeftAt(tx, act.Repo, id, act.Time)
			}
		}
		if tx.Spent() {
			oldTagsBefore.Put(tx, nil, act.Number)
			return true
		}
	}
	oldTagsBefore.Delete(tx, nil)
	return false
}

// UnlearntCommits yields every commit that the audit trail says a tag of the repository was at, for as long as the histories may
// lack some: that is, until the cluster has reached version 4 and LearnOldTags is done. It is too slow for a command.
func UnlearntCommits(v *catalog.View, repo catalog.RepoID) iter.Seq[gitobj.Oid] {
	return func(yield func(gitobj.Oid) bool) {
		if v.Has(catalog.TagsHoldTheirLastCommits) && !oldTagsBefore.Has(v, nil) {
			return
		}
		for act := range actsBefore(v, 0, catalog.OfRepo(repo)) {
			if _, id, ok := tagInAct(act); ok && !yield(id) {
				return
			}
		}
	}
}

// actsBefore is catalog.Acts with no limit.
func actsBefore(v *catalog.View, before uint64, subjects ...catalog.Subject) iter.Seq[catalog.Act] {
	const page = 64
	return func(yield func(catalog.Act) bool) {
		for acts := catalog.Acts(v, before, page, subjects...); len(acts) > 0; acts = catalog.Acts(v, before, page, subjects...) {
			for _, act := range acts {
				if !yield(act) {
					return
				}
				before = act.Number
			}
		}
	}
}

// tagDetails matches the details that versions 2 and 3 wrote for each action that says where a tag is or was.
var tagDetails = map[string]*regexp.Regexp{
	"tag.create":      regexp.MustCompile(`^([^ ]+) at ([0-9a-f]{40})$`),
	"tag.delete":      regexp.MustCompile(`^([^ ]+), was at ([0-9a-f]{40})$`),
	"undo.tag.delete": undoneTag,
	"undo.tag.move":   undoneTag,
}

var undoneTag = regexp.MustCompile(`^the tag ([^ ]+) is at ([0-9a-f]{40})$`)

// tagInAct returns the full name of the tag that an entry is about, and the commit that the tag was at then.
func tagInAct(act catalog.Act) (tag string, id gitobj.Oid, ok bool) {
	if detail := tagDetails[act.Action]; detail != nil {
		if found := detail.FindStringSubmatch(act.Detail); found != nil {
			_, err := hex.Decode(id[:], []byte(found[2]))
			return refname.TagPrefix + found[1], id, err == nil
		}
	}
	return "", id, false
}

// noteLeftAt sets a commit's Left, unless that is later already.
func noteLeftAt(tx *catalog.Tx, repo catalog.RepoID, id gitobj.Oid, at time.Time) {
	if c, _ := CommitByID(tx.View, repo, id); at.After(c.Left) {
		c.Left = at
		commits.Put(tx, idKey(repo, id), c)
	}
}
