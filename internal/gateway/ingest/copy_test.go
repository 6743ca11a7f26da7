package ingest_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	. "granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

func TestFindRecordsAWriterWhoNeedNotUpload(t *testing.T) {
	r := New(t)
	ann, bob, admin := r.User("ann"), r.User("bob"), Get(r, accounts.GetAccount{Name: "admin"}).ID
	Do(r, accounts.AddAccount{By: admin, Name: "lab", Kind: accounts.Organisation})
	for _, name := range []string{"ann", "bob"} {
		Do(r, accounts.SetMember{By: admin, Org: "lab", User: name, Access: accounts.Write})
	}
	ann.Repo = Do(r, lifecycle.CreateRepo{User: ann.User, Type: repos.Model, Name: "lab/model"}).ID
	bob.Repo = ann.Repo
	q := repos.FindFiles{User: bob.User, Repo: bob.Repo, SHA256s: []catalog.SHA256{r.Push(ann, Noise(1, 300_000)).SHA256}}
	if !Get(r, q)[0].Unheld {
		t.Fatal("bob holds a file that he has never pushed")
	}
	must.Get(r.Find(t.Context(), bob, q.SHA256s))
	if Get(r, q)[0].Unheld {
		t.Error("bob was told that the hub has the file, and that was not recorded")
	}
}
