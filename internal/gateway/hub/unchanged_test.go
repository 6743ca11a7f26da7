package hub_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

// The stock client leaves a file out of its commit if the preupload gives that file's id.
func TestPreuploadLetsNoClientLeaveOutAnUnchangedFile(t *testing.T) {
	r := newRig(t)
	r.CommitLines(hubtest.File("config.json", []byte("{}")))
	r.PutLarge("main", "w.bin", r.Upload("weights"))
	for _, rev := range []string{"main", "main?create_pr=1"} {
		a := r.Want(200, "ann", "POST "+hubtest.Model+"/preupload/"+rev, `{"files":[{"path":"config.json","size":2},{"path":"w.bin","size":7}]}`)
		if strings.Contains(a.Body, `"oid"`) || strings.Count(a.Body, `"uploadMode"`) != 2 {
			t.Errorf("the answer for %s is %s", rev, a.Body)
		}
	}
}
