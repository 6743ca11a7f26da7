package hub_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestADownloadLearnsItsRevisionWithoutTheListOfFiles(t *testing.T) {
	r := newRig(t)
	r.CommitLines(hubtest.File("labels.csv", []byte("a")))
	const lookup = "GET /api/models/ann/model/revision/main"
	if body := r.Want(200, "ann", lookup, "", hubtest.WithXetOff...).Body; strings.Contains(body, "siblings") || !strings.Contains(body, `"sha"`) {
		t.Errorf("a download got %s", body)
	}
	if body := r.Want(200, "ann", lookup, "", "User-Agent", "hf_hub/0.36.2").Body; !strings.Contains(body, "labels.csv") {
		t.Errorf("a client that downloads by that list got %s", body)
	}
}

func TestARequestForALargeFilesDescriptionDoesNotGetTheFile(t *testing.T) {
	r := newRig(t)
	r.Push(r.Ann, ingesttest.Noise(1, 300_000))
	const file, accept = " /ann/model/resolve/main/file-0", "application/vnd.xet-fileinfo+json"
	r.Want(406, "ann", "GET"+file, "", "Accept", accept)
	r.Want(206, "ann", "GET"+file, "", "Accept", accept+", */*", "Range", "bytes=0-0")
	r.Want(200, "ann", "HEAD"+file, "", "Accept", accept)
}
