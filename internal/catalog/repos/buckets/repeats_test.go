package buckets_test

import (
	"testing"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
)

// The gateway dies before it answers, and the client drops its cookies when its next connection is refused.
func TestARepeatWithoutCookiesIsRefusedUntilAnAnswerHasLeft(t *testing.T) {
	r := newRig(t)
	deletion := r.batch(buckets.Change{Path: "last"})
	send := func() committing.Outcome {
		deletion.Sender = &committing.Sender{Seen: r.View().Meta().LastCommand}
		return catalogtest.Do(r.Rig, deletion)
	}
	r.apply(r.put("last", "older"))
	first := send()
	if harmless := send(); !first.Lands() || harmless != first {
		t.Fatalf("the batch got %+v, and a repeat that changes nothing %+v", first, harmless)
	}
	r.apply(r.put("last", "newer"))
	if repeat := send(); !repeat.Refused || repeat.Receipt != first.Receipt || len(r.list(buckets.List{})) != 1 {
		t.Fatalf("a repeat after another's change got %+v", repeat)
	}
	catalogtest.Do(r.Rig, committing.NoteAnswered{User: r.Admin, Repo: r.id, Receipt: first.Receipt})
	if meant := send(); !meant.Lands() || len(r.list(buckets.List{})) != 0 {
		t.Fatalf("a new batch after the refusal got %+v", meant)
	}
}

// The changes are another user's, so the sender's receipts say nothing of them.
func TestAFirstTryUndoesNoChangeFromAfterItMayHaveBeenSent(t *testing.T) {
	r := newRig(t)
	ann := r.NewUser("ann")
	catalogtest.Do(r.Rig, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	catalogtest.Do(r.Rig, accounts.SetMember{By: r.Admin, Org: "lab", User: "ann", Access: accounts.Write})
	r.id = catalogtest.Do(r.Rig, lifecycle.CreateBucket{User: r.Admin, Name: "lab/runs", Private: true}).ID
	stored := func(content string) buckets.Change {
		r.apply(r.put("copy of "+content, content))
		return r.put("last", content)
	}
	try := func(what string, lands bool, seen uint64, change buckets.Change) {
		t.Helper()
		out := catalogtest.Do(r.Rig, buckets.Batch{User: ann, Repo: r.id, Changes: []buckets.Change{change},
			Sender: &committing.Sender{Seen: seen}, FirstTry: &buckets.FirstTry{Uploaded: change.SHA256}})
		if out.Lands() != lands || out.Refused {
			t.Fatalf("%s got %+v", what, out)
		}
		catalogtest.Do(r.Rig, committing.NoteAnswered{User: ann, Repo: r.id, Receipt: out.Receipt})
	}
	older, deletion := stored("older"), buckets.Change{Path: "last"}
	r.apply(r.put("last", "newer"))
	try("an addition over a newer file", false, 0, older)
	try("a deletion of a newer file", false, 0, deletion)
	r.apply(deletion)
	try("an addition after a deletion", false, 0, older)
	r.Now = r.Now.Add(buckets.HoldFor)
	r.endOldHolds()
	try("an addition after a deletion that is forgotten", false, 0, older)

	try("an addition that was uploaded since", true, 0, stored("newest"))
	r.apply(r.put("last", "another"))
	try("a deletion by a process that was seen since", true, r.View().Meta().LastCommand, deletion)
	r.apply(r.put("last", "yet another"))
	listed := r.View().Meta().LastCommand
	r.apply(r.put("last", "yet another"))
	try("a deletion of a file that was saved again with the same bytes", false, listed, deletion)
	try("an addition over such a file", false, listed, older)
	listed = r.View().Meta().LastCommand
	r.apply(r.put("other", "new"))
	try("a deletion by a process that was seen after that", true, listed, deletion)
	r.apply(r.put("last", "the last"))
	r.Now = r.Now.Add(25 * time.Hour)
	try("a deletion of an old file", true, 0, deletion)
}
