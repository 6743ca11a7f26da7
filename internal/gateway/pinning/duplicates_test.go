package pinning_test

import (
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func (u uploader) duplicate(from, to string) {
	u.Want(200, "ann", "POST /api/models/ann/"+from+"/duplicate", `{"repository": "ann/`+to+`"}`)
}

func (u uploader) move(from, to string) {
	u.Want(200, "ann", "POST /api/repos/move", `{"fromRepo": "ann/`+from+`", "toRepo": "ann/`+to+`"}`)
}

func (u uploader) deleteRepo() { u.Want(200, "ann", "DELETE /api/repos/delete", `{"name": "model"}`) }

func TestARepeatedCommitUndoesNothingAfterItsNameHasPassedOn(t *testing.T) {
	pass := func(u uploader) { u.move("model", "old"); u.duplicate("old", "model") }
	for name, c := range map[string]struct {
		between func(u uploader)
		status  int
	}{
		"to a duplicate":       {pass, 200},
		"twice":                {func(u uploader) { pass(u); u.move("model", "older"); u.duplicate("older", "model") }, 200},
		"after a deletion":     {func(u uploader) { u.duplicate("model", "copy"); u.deleteRepo(); u.move("copy", "model") }, 200},
		"and a thread uploads": {func(u uploader) { pass(u); u.upload("C", "w"); u.CommitLines(writing("B", "w")) }, 200},
		"after a squash":       {func(u uploader) { u.post(200, "/super-squash/main", "{}"); pass(u) }, 412},
	} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).newUploader()
			lost := u.overtaken("w")
			c.between(u)
			if again := u.hear(u.send(c.status, "A", "w")); c.status == 200 && again.Body != lost.Body {
				t.Errorf("the repeat got %s, and the commit %s", again.Body, lost.Body)
			}
			u.has("B", "w")
			u.upload("A", "w")
			u.has("A", "w")
		})
	}
}

func TestARepositoryThatIsMadeAgainTakesTheSameCommitsAgain(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	u.overtaken("w")
	for _, upload := range []func(){
		// The datasets library asks about its files in other processes than the one that commits them.
		func() { r.newUploader().send(200, "A", "w") },
		func() { u.upload("A", "w") },
		func() { r.newUploader().upload("A", "w") },
	} {
		u.deleteRepo()
		r.Want(200, "ann", "POST /api/repos/create", `{"name": "model"}`)
		r.Want(404, "ann", "GET "+hubtest.Model+"/tree/main/w", "")
		upload()
		u.has("A", "w")
	}
}
