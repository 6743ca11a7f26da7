package parts

// This file keeps a step that is run again from being committed again, which would take its branch back.

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// madeBy has the commit of every step. Unlike a step's other rows, it lasts as long as the repository.
var madeBy = catalog.NewTable[madeCommit](0x76).AddedIn(catalog.V7).ByRepo() // repository, digest of the step and its parts

// madeCommit is a step's commit, and the command that brought its last part.
type madeCommit struct {
	Commit  gitobj.Oid
	Command uint64
	Seq     uint64 // the commit's, or zero if that had gone when this was recorded
}

// noteMade records the commit of the step with this madeByKey.
func noteMade(tx *catalog.Tx, key catalog.Key, id gitobj.Oid, command uint64) {
	if tx.Has(catalog.StepsLandOnce) {
		made, _ := revisions.CommitByID(tx.View, catalog.RepoID(key.U64At(0)), id)
		madeBy.Put(tx, key, madeCommit{id, command, made.Seq})
	}
}

// earlierCommit returns the commit that an equal step has made on this branch. One does not count that left with a deletion or
// a reset of the branch, since that was somebody's decision to start again. One that a squash may have taken in does count.
func (s *step) earlierCommit(v *catalog.View, repo catalog.RepoID) (_ gitobj.Oid, found bool) {
	made, found := madeBy.Get(v, s.madeByKey(v))
	return made.Commit, found && s.hasBranch() &&
		(!freshness.RefMayBeReassignedSince(v, repo, s.ref, made.Command) || s.hasHad(v, repo, made.Commit) ||
			revisions.MayHaveSquashed(v, repo, s.ref, made.Seq))
}

// madeByKey is equal for complete steps with the same name, files and patterns.
func (s *step) madeByKey(v *catalog.View) catalog.Key {
	sum := sha256.New()
	sum.Write(s.key.U64(uint64(len(s.Stages))))
	for part := range s.Stages {
		row, _ := partRows.Get(v, s.partKey(part))
		sum.Write(row.Files[:])
	}
	for _, pattern := range s.Delete {
		sum.Write([]byte(pattern + "\x00"))
	}
	return catalog.IDKey(s.key.U64At(0)).Bytes(sum.Sum(nil))
}

// keepMadeBy is called before a step forgets its commit. One that was made below version 7 is not in madeBy yet.
func (s *step) keepMadeBy(tx *catalog.Tx) {
	if !s.isCommitted() || !tx.Has(catalog.StepsLandOnce) {
		return
	}
	if key := s.madeByKey(tx.View); !madeBy.Has(tx.View, key) {
		noteMade(tx, key, s.Commit, s.LastSend)
	}
}

// asRepeat returns the outcome of a part with which the name's last commit was made. Such a part need not wait for the others,
// unless that commit has lost files, or is another attempt's. Only all the parts together can then tell a rerun
// from a new step with an unchanged part.
func (c Send) asRepeat(v *catalog.View, s *step) (_ outcome, isRepeat bool) {
	row, _ := partRows.Get(v, s.partKey(c.Part))
	if c.isOfAnotherAttempt(s) || !c.agreesWith(s) || row.Files != c.Contents.digest() {
		return outcome{}, false
	}
	o := s.repeatOf(v, c.Repo, s.Commit, c.Contents.Changes)
	return o, o.isCommit()
}

// repeatOf is the outcome of files that come again after the commit was made with them. It is a refusal if that commit can
// no longer give them, or has left the branch's history, since success would say that they are saved there.
func (s *step) repeatOf(v *catalog.View, repo catalog.RepoID, commit gitobj.Oid, changes []trees.Change) outcome {
	isOnBranch := !v.Has(catalog.StepsMakeTheirBranch) || s.hasHad(v, repo, commit)
	if isOnBranch && revisions.HasCommit(v, repo, commit) && !slices.ContainsFunc(changes, func(change trees.Change) bool {
		return change.Kind.InBundles() && !files.IsCommitted(v, repo, change.SHA256)
	}) {
		return outcome{Commit: commit, Repeated: true}
	}
	return outcome{Refusal: refusal(fmt.Sprintf("this step was committed as %s, and that commit or some of its files have since been removed from the branch. "+
		"It was not committed again, since that would take the branch back. If you mean to, give it another --step", commit))}
}
