package discussions_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

// A replica that needed a larger allowance would refuse an entry that one of the earlier release applies.
func TestAMergeAtVersion5NeedsAnUnchangedAllowance(t *testing.T) {
	const want = 129 // as measured with release d8ac3a65
	r := catalogtest.NewAt(t, catalog.V5)
	repo := r.NewRepo("admin/model")
	pull := catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "change", NewPull: true,
		Changes: []trees.Change{r.Put(repo, "a", trees.Inline, "1")}}).Pull
	e := catalog.Entry{Request: catalog.NewRequest(discussions.Merge{User: r.Admin, Repo: repo, Num: pull}), Time: r.Now}
	for enough := false; !enough; {
		e.Allowance++
		b := r.DB.NewIndexedBatch()
		var reply catalog.Reply
		must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(e)), &reply))
		must.Do(b.Close())
		if enough = reply.Err == nil; !enough && reply.Err.Code != catalog.OverAllowance {
			t.Fatal(reply.Err)
		}
	}
	if e.Allowance != want {
		t.Errorf("it needs %d, and not %d", e.Allowance, want)
	}
}
