package pushedblocks

import (
	"fmt"
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
	"granary/internal/format/pushed"
	"granary/internal/stager/feed"
)

func TestOnlyBlocksThatPatchOneFileInPlaceAreEarly(t *testing.T) {
	block := func(file uint64, base string, offset, baseOffset int64) pushed.Block {
		return pushed.Block{File: file, Request: patch.Request{{Offset: offset, Len: 10, Base: base, BaseOffset: baseOffset}}}
	}
	notices := noticesOf(Notice{}, pushed.Bundle{block(1, "a", 0, 0), block(1, "", 10, 0), block(1, "a", 50, 50), // with a gap
		block(1, "a", 60, 0), block(2, "", 0, 0), block(3, "b", 0, 0), block(3, "c", 10, 10)})
	var got []string
	for _, n := range notices {
		got = append(got, fmt.Sprint(n.Base(), n.First, n.Count))
		parsed, err := pullpatch.ParseEarly(pullpatch.AppendEarly(nil, 1, n.Request), []string{"other", n.Base()})
		if err != nil || !slices.Equal(parsed[0], n.Request) {
			t.Errorf("%v travels as %v (%v)", n.Request, parsed, err)
		}
	}
	if want := []string{"a0 3", "b5 1", "c6 1"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestTheAttemptThatBeganLastCountsAndMemoryIsBounded(t *testing.T) {
	notice := func(repo catalog.RepoID, attempt string, slot int64) Notice {
		at := slot * pullpatch.EarlySlotLen
		return Notice{Branch: "main", Attempt: attempt, Record: feed.Key{Repo: repo}, Request: patch.Request{{Offset: at, Len: 1, Base: "a", BaseOffset: at}}}
	}
	all := newNotices(nil, 20*notice(1, "", 0).memory())
	all.add([]Notice{notice(1, "dead", 0), notice(1, "live", 0), notice(1, "dead", 1), notice(1, "live", 0), notice(1, "live", 2)})
	if got, _ := all.Latest(1, "main"); len(got) != 2 || got[0].Attempt != "live" {
		t.Errorf("the latest attempt has %v", got)
	}
	for i := range 100 {
		all.add([]Notice{notice(catalog.RepoID(2+i), "other", 0)})
	}
	if got, _ := all.Latest(101, "main"); len(got) != 1 || len(all.attempts) != 20 {
		t.Errorf("%d repositories have attempts, and the last has %v", len(all.attempts), got)
	}
}
