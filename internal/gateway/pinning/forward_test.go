package pinning_test

import (
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestADownloadResumesAfterItsBranchMovedForwardUnlessItsFileChanged(t *testing.T) {
	r := newRig(t)
	move := func(from string) {
		r.Want(200, "ann", "POST "+hubtest.Model+"/branch/live", `{"overwrite":true,"startingPoint":"`+from+`"}`)
	}
	resume := func(status int, file string) {
		t.Helper()
		r.Want(status, "ann", "GET /ann/model/resolve/live/"+file, "", "Range", "bytes=1-")
	}
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/live", "{}")
	r.setLarge(1, "kept", "replaced")
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/first", "{}")
	move("main")
	resume(206, "replaced")

	r.setLarge(2, "replaced")
	move("main")
	resume(206, "kept")
	resume(412, "replaced")

	// After a move back, the history no longer shows the second version, nor does it after the next move to where the branch is.
	for range 2 {
		move("first")
		resume(412, "replaced")
	}
}
