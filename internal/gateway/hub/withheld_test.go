package hub_test

import (
	"testing"

	"granary/internal/catalog/repos"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestAWithheldRepositoryStaysPrivateOnceAnUploadHasAskedForThat(t *testing.T) {
	r := newRig(t)
	for _, name := range []string{"asked", "silent"} {
		r.Want(200, "ann", "POST /api/repos/create", `{"name":"`+name+`"}`)
	}
	ingesttest.Do(r.Rig, repos.Withhold{})
	r.Want(409, "ann", "POST /api/repos/create", `{"name":"asked","private":true}`)
	r.Want(409, "ann", "POST /api/repos/create", `{"name":"silent"}`)
	ingesttest.Do(r.Rig, repos.Republish{By: r.Ann.User, Owner: "ann"})
	for name, private := range map[string]bool{"ann/asked": true, "ann/silent": false} {
		if repo := ingesttest.Get(r.Rig, repos.GetRepo{Type: repos.Model, Name: name}); repo.Private != private {
			t.Errorf("%s is private: %t", name, repo.Private)
		}
	}
}

func TestAWithheldDatasetStaysPrivateOnceAPushHasBegun(t *testing.T) {
	r := newRig(t)
	agents := map[string]string{"pushed": "datasets/5.2.0", "loaded": "datasets/5.2.0; pyarrow/22.0.0"}
	for name := range agents {
		r.Want(200, "ann", "POST /api/repos/create", `{"type":"dataset","name":"`+name+`"}`)
	}
	ingesttest.Do(r.Rig, repos.Withhold{})
	for name, agent := range agents {
		r.Want(200, "ann", "GET /api/datasets/ann/"+name, "", "User-Agent", agent)
	}
	ingesttest.Do(r.Rig, repos.Republish{By: r.Ann.User, Owner: "ann"})
	for name := range agents {
		if repo := ingesttest.Get(r.Rig, repos.GetRepo{Type: repos.Dataset, Name: "ann/" + name}); repo.Private != (name == "pushed") {
			t.Errorf("%s is private: %t", name, repo.Private)
		}
	}
}
