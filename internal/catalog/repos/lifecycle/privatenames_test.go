package lifecycle_test

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/must"
)

// Each history starts with admin/a. The answer must not depend on how much of it ran before the upgrade.
func TestANameThatWasPrivateStaysSo(t *testing.T) {
	for history, want := range map[string]bool{
		"private delete":                         true,
		"private admin/b":                        true,
		"private lab/a":                          true,
		"private admin/b publish":                true,
		"private admin/b publish delete":         true,
		"private lab/a publish admin/c delete":   true,
		"public hide delete":                     true,
		"public admin/b hide":                    true,
		"public admin/b hide delete":             true,
		"public delete private delete":           true,
		"public admin/b private admin/c publish": true,
		"public delete":                          false,
		"public admin/b":                         false,
		"public lab/a delete":                    false,
		"private publish delete":                 false,
		"private publish admin/b":                false,
		"private delete public delete":           false,
		"private admin/b public admin/c":         false,
	} {
		steps := strings.Fields(history)
		for upgradeAt := range len(steps) + 1 {
			if got := isPrivateAfter(t, steps[:upgradeAt], steps[upgradeAt:]); got != want {
				t.Errorf("%q with the upgrade after step %d: private is %v", history, upgradeAt, got)
			}
		}
	}
}

func isPrivateAfter(t *testing.T, before, after []string) bool {
	ctx, c := t.Context(), remotetest.NewAt(t, catalog.V2).Client(t, "gateway-0")
	must.Get(remote.Do(ctx, c, accounts.Found{}))
	admin := must.Get(remote.Read(ctx, c, accounts.GetAccount{Name: "admin"})).ID
	must.Get(remote.Do(ctx, c, accounts.AddAccount{By: admin, Name: "lab", Kind: accounts.Organisation}))
	var id catalog.RepoID
	run := func(steps []string) {
		for _, step := range steps {
			switch step {
			case "private", "public":
				id = must.Get(remote.Do(ctx, c, lifecycle.CreateRepo{User: admin, Type: repos.Dataset, Name: "admin/a", Private: step == "private"})).ID
			case "hide", "publish":
				must.Get(remote.Do(ctx, c, repos.SetPrivate{User: admin, Repo: id, Private: step == "hide"}))
			case "delete":
				must.Get(remote.Do(ctx, c, lifecycle.DeleteRepo{User: admin, Repo: id}))
			default:
				must.Get(remote.Do(ctx, c, lifecycle.MoveRepo{User: admin, Repo: id, To: step}))
			}
		}
	}
	run(before)
	must.Get(remote.Do(ctx, c, catalog.RaiseVersion{To: catalog.V3}))
	run(after)
	if must.Get(remote.Read(ctx, c, lifecycle.IsPrivateName{Type: repos.Model, Name: "admin/a"})) {
		t.Error("a dataset has made a model's name private")
	}
	return must.Get(remote.Read(ctx, c, lifecycle.IsPrivateName{Type: repos.Dataset, Name: "Admin/A"}))
}

func TestNoPublicRepositoryTakesAPrivateName(t *testing.T) {
	r := catalogtest.New(t)
	ann := r.NewUser("ann")
	deleted := func(name string, private bool) catalog.RepoID {
		id := catalogtest.Do(r, lifecycle.CreateRepo{User: r.Admin, Type: repos.Model, Name: name, Private: private}).ID
		catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: id})
		return id
	}
	older := deleted("admin/run", false)
	undo := undoing.Undo{User: r.Admin, Repo: older, ID: r.View().Meta().LastID}
	deleted("admin/run", true)
	catalogtest.Refuses(r, catalog.Invalid, undo)
	undo.As = "admin/older"
	catalogtest.Do(r, undo)
	catalogtest.Refuses(r, catalog.Invalid, lifecycle.MoveRepo{User: r.Admin, Repo: older, To: "admin/RUN"})

	hers := catalogtest.Do(r, lifecycle.CreateRepo{User: ann, Type: repos.Model, Name: "ann/run"}).ID
	catalogtest.Do(r, accounts.SetDisabled{By: r.Admin, User: "ann", Disabled: true})
	if moved := catalogtest.Do(r, lifecycle.HandOver{By: r.Admin, Repo: hers, From: ann, To: r.Admin}); moved.Name != "admin/ann-run" || moved.Private {
		t.Errorf("handing over gave %+v", moved)
	}

	catalogtest.Do(r, repos.SetPrivate{User: r.Admin, Repo: older, Private: true})
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: older, To: "admin/run"})
}

func TestANameIsPrivateAcrossModelsDatasetsAndBuckets(t *testing.T) {
	types := []repos.RepoType{repos.Model, repos.Dataset, repos.Bucket}
	for _, hidden := range types {
		r := catalogtest.New(t)
		create := func(kind repos.RepoType, name string, private bool) catalog.RepoID {
			if kind == repos.Bucket {
				return catalogtest.Do(r, lifecycle.CreateBucket{User: r.Admin, Name: name, Private: private}).ID
			}
			return catalogtest.Do(r, lifecycle.CreateRepo{User: r.Admin, Type: kind, Name: name, Private: private}).ID
		}
		catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: create(hidden, "admin/run", true)})
		for _, kind := range types {
			catalogtest.Refuses(r, catalog.Invalid, lifecycle.MoveRepo{User: r.Admin, Repo: create(kind, "admin/open", false), To: "admin/run"})
		}
	}
}
