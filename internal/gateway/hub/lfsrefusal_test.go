package hub_test

import (
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestAnLFSBatchWithNoTokenIsRefusedAsItsSpecificationSays(t *testing.T) {
	a := newRig(t).Want(401, "", "POST /ann/model.git/info/lfs/objects/batch", `{"operation":"download","objects":[]}`)
	if hubtest.Decode[struct{ Message string }](a).Message == "" || a.Header.Get("LFS-Authenticate") == "" {
		t.Errorf("got %v and %s", a.Header, a.Body)
	}
}
