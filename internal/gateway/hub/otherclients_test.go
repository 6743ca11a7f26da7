package hub_test

import (
	"fmt"
	"strings"
	"testing"

	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/hub/hubtest"
)

func TestARustReaderMayUploadForAPullRequest(t *testing.T) {
	r := newRig(t)
	r.User("bob")
	r.Want(200, "ann", "PUT "+hubtest.Model+"/settings", `{"private": false}`)
	asking, rust := `{"files":[{"path":"w.bin","size":5}]}`, []string{"User-Agent", "hf-hub/1.0.0"}
	r.Want(403, "bob", "POST "+hubtest.Model+"/preupload/main", asking)
	r.Want(200, "bob", "POST "+hubtest.Model+"/preupload/main", asking, rust...)
	r.Want(200, "bob", "GET "+hubtest.Model+"/xet-write-token/main", "", rust...)
	r.Want(403, "bob", "POST "+hubtest.Model+"/commit/main", hubtest.Header+hubtest.File("a", nil), rust...)
}

func TestOnePreuploadTakesAFolderOfThousandsOfFiles(t *testing.T) {
	var files []string
	for i := range trees.MaxChanges {
		files = append(files, fmt.Sprintf(`{"path":"data/train/%d.json","size":600,"sample":"%s"}`, i, strings.Repeat("YWJj", 171)))
	}
	newRig(t).Want(200, "ann", "POST "+hubtest.Model+"/preupload/main", `{"files":[`+strings.Join(files, ",")+`]}`)
}
