package control

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/parts"
)

func TestEachCommandOfAStepWakesOnlyThoseWhoWaitForThatStep(t *testing.T) {
	var all topics
	step := parts.Step{User: 1, Repo: 2, Rev: "main", Name: "100"}
	next, sender := step, parts.Sender{Step: step, Part: 3}
	next.Name, sender.Rev = "101", "refs/heads/main"
	news, stop := all.follow(catalog.NewRequest(parts.GetCall{Step: step}).Decoded().(catalog.Topical).Topic())
	otherNews, stopOther := all.follow(parts.GetCall{Step: next}.Topic())
	answer := parts.Confirm{Sender: sender}
	for _, command := range []any{parts.Send{Sender: sender}, parts.Withdraw{Sender: sender}, parts.Commit{Confirm: answer}, parts.Fail{Confirm: answer}} {
		all.tell(catalog.NewRequest(command).Decoded())
		if len(news) != 1 || len(otherNews) != 0 {
			t.Fatalf("%T woke %d of its step and %d of another", command, len(news), len(otherNews))
		}
		<-news
	}
	stop()
	stopOther()
	if len(all.waiting) > 0 {
		t.Error("topics stay that nobody follows")
	}
}
