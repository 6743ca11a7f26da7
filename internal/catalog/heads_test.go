package catalog

import "testing"

func TestAPurgeIsRefusedIfItsCheckIsOutOfDate(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/model")
	weights := r.put(repo, "w.bin", Large, "weights")
	old := r.commit(repo, weights).String()
	r.commit(repo, Change{Path: "w.bin"})
	hubDo(r, CreateRef{User: r.admin, Repo: repo, Name: "side"})
	check := func() PurgeChecked {
		return PurgeChecked{Purge{r.admin, repo, []SHA256{weights.SHA256}}, hubAsk(r, ListHeads{Repo: repo}).Step}
	}
	commitAs := func(kind EntryKind, path string) {
		c := weights
		c.Kind, c.Path = kind, path
		hubDo(r, MakeCommit{User: r.admin, Repo: repo, Rev: "side", Summary: "copy", Changes: []Change{c}})
	}
	for _, meanwhile := range []func(){
		func() { hubDo(r, CreateRef{User: r.admin, Repo: repo, Tag: true, Name: "v1", From: old}) },
		func() { hubDo(r, CreateRef{User: r.admin, Repo: repo, Name: "stable", From: old}) },
		func() { hubDo(r, SetBranch{User: r.admin, Repo: repo, Name: "side", From: old, Overwrite: true}) },
		func() { commitAs(Large, "large") },
		func() { commitAs(Stored, "regular") },
	} {
		purge := check()
		meanwhile()
		hubRefuses(r, StaleCheck, purge)
	}
	hubRefuses(r, StaleCheck, check().Purge) // from a gateway that has yet to hear of version 2

	purge := check()
	r.commit(repo, r.put(repo, "w.bin", Large, "next"))
	if hubDo(r, purge).Files != 1 {
		t.Error("nothing was purged")
	}
	hubRefuses(r, StaleCheck, CreateRef{User: r.admin, Repo: repo, Tag: true, Name: "v2", From: old})
}
