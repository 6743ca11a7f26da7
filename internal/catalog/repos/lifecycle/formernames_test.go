package lifecycle_test

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
)

// live runs a history of admin/a, in which "private" and "public" create it. It returns the last repository that was created.
func live(r *catalogtest.Rig, kind repos.RepoType, history string) (id catalog.RepoID) {
	for step := range strings.FieldsSeq(history) {
		switch step {
		case "private", "public":
			id = catalogtest.Do(r, lifecycle.CreateRepo{User: r.Admin, Type: kind, Name: "admin/a", Private: step == "private"}).ID
		case "hide", "publish":
			catalogtest.Do(r, repos.SetPrivate{User: r.Admin, Repo: id, Private: step == "hide"})
		case "delete":
			catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: id})
		default:
			catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: id, To: step})
		}
	}
	return id
}

func TestOnlyAPrivateNameOfAPublicRepositoryTakesNoChanges(t *testing.T) {
	for history, want := range map[string]catalog.Code{
		"private admin/b publish":                      lifecycle.PrivateName,
		"private admin/b publish admin/c":              lifecycle.PrivateName,
		"public admin/b hide publish":                  lifecycle.PrivateName,
		"private admin/b":                              "",
		"private admin/b publish hide":                 "",
		"private admin/b admin/a publish":              "",
		"private publish":                              "",
		"private publish admin/b":                      "",
		"public admin/b":                               "",
		"public admin/b publish":                       "",
		"private admin/b publish hide admin/a publish": "",
	} {
		r := catalogtest.New(t)
		_, err := lifecycle.CheckNaming{Repo: live(r, repos.Model, history), Name: "Admin/A"}.Run(r.View())
		if catalog.CodeOf(err) != want {
			t.Errorf("after %q a change gives %v", history, err)
		}
	}
}

func TestANameIsJudgedAcrossBothTypes(t *testing.T) {
	for _, c := range []struct {
		other, own string
		private    bool
	}{
		{"private", "", true},
		{"private delete", "", true},
		{"private admin/b publish", "", true},
		{"private", "public delete", true},
		{"public", "private delete", true},
		{"private", "public", false},
		{"private publish", "", false},
		{"public delete", "", false},
	} {
		for own, other := range map[repos.RepoType]repos.RepoType{repos.Model: repos.Dataset, repos.Dataset: repos.Model} {
			r := catalogtest.New(t)
			live(r, other, c.other)
			live(r, own, c.own)
			if got := catalogtest.Ask(r, lifecycle.IsPrivateName{Type: own, Name: "admin/a"}); got != c.private {
				t.Errorf("%+v: private is %v for a %s", c, got, own)
			}
		}
	}
}

func TestNoPublicModelMovesToTheNameOfAPrivateDataset(t *testing.T) {
	r := catalogtest.New(t)
	model := live(r, repos.Model, "public")
	live(r, repos.Dataset, "private admin/rows")
	catalogtest.Refuses(r, catalog.Invalid, lifecycle.MoveRepo{User: r.Admin, Repo: model, To: "admin/rows"})
	catalogtest.Do(r, lifecycle.MoveRepo{User: r.Admin, Repo: model, To: "admin/A"})
}
