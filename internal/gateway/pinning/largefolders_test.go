package pinning_test

import (
	"strings"
	"testing"

	"granary/internal/catalog/repos/committing"
	"granary/internal/gateway/hub/hubtest"
)

// group is a commit of upload_large_folder. Its workers of 0.36 do not share their cookies, so it comes with none.
func (r *rig) group(lines string) {
	r.T.Helper()
	r.newUploader().post(200, "/commit/main", header(committing.LargeFolderSummary, "")+lines)
}

func TestALargeFoldersRepeatUndoesNothing(t *testing.T) {
	for name, change := range map[string]func(r *rig){
		"another client":    func(r *rig) { r.CommitLines(writing("B", "w")) },
		"its user's upload": func(r *rig) { r.newUploader().upload("B", "w") },
		"the same upload twice": func(r *rig) {
			r.newUploader().upload("B", "w")
			r.newUploader().upload("B", "w")
		},
		"another large folder": func(r *rig) {
			r.newUploader().begin("w")
			r.group(writing("B", "w"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			u := r.newUploader()
			u.begin("w", "deleted", "same", "new")
			r.group(writing("A", "w", "deleted", "same"))
			change(r)
			r.CommitLines(deletion("deleted"))
			head := r.Head()
			r.group(writing("A", "w"))
			if r.Head() != head {
				t.Error("a repeat alone made a commit")
			}
			r.group(writing("A", "new", "w", "deleted", "same"))
			u.has("B", "w")
			u.has("A", "new")
			u.has("A", "same")
			r.Want(404, "ann", "GET /ann/model/resolve/main/deleted", "")
		})
	}
}

func TestAFreshLargeFolderAlwaysLands(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	for _, content := range []string{"A", "B", "A", "A", "B"} {
		u.begin("w")
		r.newUploader().upload("meanwhile", "w")
		r.group(writing(content, "w"))
		u.has(content, "w")
	}

	// An upload that resumes has asked about its files long before, and perhaps for another branch.
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/other", "{}")
	r.newUploader().post(200, "/commit/other", header(committing.LargeFolderSummary, "")+writing("A", "w"))
	if got := r.Want(200, "ann", "GET /ann/model/resolve/other/w", "").Body; got != "A" {
		t.Errorf("the other branch has %s", got)
	}
	r.group(writing("C", "w"))
	u.has("C", "w")
}

func TestAnAbandonedPreuploadLetsNoRepeatThrough(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	r.group(writing("old", "w"))
	u.begin("w")
	u.begin("w")
	r.group(writing("A", "w"))
	r.CommitLines(writing("B", "w"))
	r.group(writing("A", "w"))
	u.has("B", "w")
}

func TestAFileThatWasLeftOutCanBeSentOnPurpose(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	r.group(writing("A", "w"))
	r.CommitLines(writing("B", "w"))
	r.group(writing("A", "w", "new"))
	u.has("B", "w")
	u.begin("w", "new")
	r.group(writing("A", "w", "new"))
	u.has("A", "w")
}

func TestAResumedLargeFolderLandsAfterAnotherOne(t *testing.T) {
	r := newRig(t)
	u := r.newUploader()
	r.group(writing("A", "w"))
	u.begin("w") // This upload is interrupted.
	r.newUploader().begin("w")
	r.group(writing("B", "w"))
	r.group(writing("A", "w"))
	u.has("A", "w")
	r.group(writing("B", "w")) // This one has landed already.
	u.has("A", "w")
}

func TestAResumedLargeFolderLandsAfterACopy(t *testing.T) {
	r := newRig(t)
	u, source := r.newUploader(), r.setLarge(1, "source")
	r.group(writing("A", "w"))
	u.begin("w") // This upload is interrupted.
	r.newUploader().post(200, "/commit/main", hubtest.Header+hubtest.Line("lfsFile", map[string]any{"path": "w", "oid": source.SHA256.String(), "algo": "sha256"}))
	r.group(writing("A", "w"))
	u.has("A", "w")
}

func TestADeletionIsNoLargeFoldersRepeat(t *testing.T) {
	r := newRig(t)
	for range 2 {
		r.CommitLines(writing("A", "w"))
		r.group(deletion("w"))
		r.Want(404, "ann", "GET /ann/model/resolve/main/w", "")
	}
}

func (u uploader) lookUp(path string) { u.hear(u.post(200, "/paths-info/main", "paths="+path)) }

func TestAResumedLargeFolderLandsAfterACopyOfASmallFile(t *testing.T) {
	r := newRig(t)
	for path, content := range map[string]string{"tiny": "B", "stored": strings.Repeat("B", 10_000)} {
		copier := r.newUploader()
		copier.upload("earlier", path)
		r.CommitLines(writing(content, "source"))
		r.group(writing("A", path))
		r.newUploader().begin(path) // This upload is interrupted.
		copier.lookUp("source")
		copier.lookUp(path)
		copier.send(200, content, path)
		r.group(writing("A", path))
		copier.has("A", path)
	}
}

func TestAnUploadAfterALookUpIsNoCopy(t *testing.T) {
	for name, prepare := range map[string]func(u uploader){
		"a worker has asked about it": func(u uploader) { u.newUploader().begin("w"); u.lookUp("w") },
		"another path has its bytes":  func(u uploader) { u.lookUp("source"); u.begin("w") },
	} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).newUploader()
			u.CommitLines(writing("B", "source"))
			u.group(writing("A", "w"))
			prepare(u)
			u.send(200, "B", "w")
			u.group(writing("A", "w"))
			u.has("B", "w")
		})
	}
}
