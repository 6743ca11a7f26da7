package main

import (
	"cmp"
	"fmt"
	"slices"

	"granary/internal/control/leaderapi"
)

// printDoubts says where retention keeps more than --last asks for, the most first, and why.
func printDoubts(t *table, doubts []leaderapi.Doubt) {
	const most = 10
	if len(doubts) == 0 {
		return
	}
	doubts = slices.SortedStableFunc(slices.Values(doubts), func(a, b leaderapi.Doubt) int { return cmp.Compare(b.Uploads, a.Uploads) })
	for _, d := range doubts[:min(len(doubts), most)] {
		why := cmp.Or(d.Why, "too few later ones are known to be whole")
		t.row(fmt.Sprintf("%s keeps %s on %q beyond --last: %s.", d.Repo, count(d.Uploads, "upload"), d.Branch, why))
	}
	if more := len(doubts) - most; more > 0 {
		t.row(fmt.Sprintf("... and %d more, which --json lists.", more))
	}
}
