package freshness_test

import (
	"testing"

	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/freshness"
)

func TestAnEntryFromBeforeTheFirstCommitHasReplacedNothing(t *testing.T) {
	r := catalogtest.New(t)
	got := catalogtest.Ask(r, freshness.GetReplaced{Repo: r.NewRepo("admin/model"), FirstSeq: 1, Seq: 0, Path: "a", All: true})
	if len(got.Earlier) > 0 || !got.Time.IsZero() {
		t.Errorf("got %+v", got)
	}
}
