package buckets_test

import (
	"testing"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/committing"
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
