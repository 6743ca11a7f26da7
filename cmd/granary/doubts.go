package main

import (
	"cmp"
	"fmt"
	"slices"

	"granary/internal/control/leaderapi"
)

// printDoubts says where retention keeps more than --last asks for, the most first, and what a job can do about it.
func printDoubts(t *table, doubts []leaderapi.Doubt) {
	const most = 10
	if len(doubts) == 0 {
		return
	}
	doubts = slices.SortedStableFunc(slices.Values(doubts), func(a, b leaderapi.Doubt) int { return cmp.Compare(b.Uploads, a.Uploads) })
	for _, d := range doubts[:min(len(doubts), most)] {
		why := "too few later ones have the same files"
		if d.InPieces {
			why = "its checkpoints seem to come in pieces, and the hub cannot tell which are whole"
		}
		t.row(fmt.Sprintf("%s keeps %s on %q beyond --last: %s.", d.Repo, count(d.Uploads, "upload"), d.Branch, why))
	}
	if more := len(doubts) - most; more > 0 {
		t.row(fmt.Sprintf("... and %d more, which --json lists.", more))
	}
	t.row("To let them go, tag each whole checkpoint, or move one tag along. A job that sends each in one commit or one `hf upload` needs no more tags after that.")
}
