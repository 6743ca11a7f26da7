package hub_test

import (
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

const markedRules = "\ufeff*.csv filter=lfs -text\r\n"

// withMarkedRules is a hub at version 3, whose repository has a .gitattributes that starts with a byte order mark.
func withMarkedRules(t *testing.T) *rig {
	t.Parallel()
	r := serve(ingesttest.NewAt(t, catalog.V3))
	r.Ann = r.User("ann")
	r.CommitLines(hubtest.File(".gitattributes", []byte(markedRules)), hubtest.File("a.csv", []byte("a,b\n")))
	return r
}

func (r *rig) rules() string {
	return r.Want(200, "ann", "GET /ann/model/resolve/main/.gitattributes", "").Body
}

func TestPreuploadFollowsARuleAfterAByteOrderMark(t *testing.T) {
	r := withMarkedRules(t)
	if got := r.Want(200, "ann", "POST "+hubtest.Model+"/preupload/main", `{"files": [{"path": "b.csv", "size": 4}]}`).Body; !strings.Contains(got, `"lfs"`) {
		t.Errorf("the advice is %s", got)
	}
}

func TestTheFirstCommitAtVersion4DropsAByteOrderMark(t *testing.T) {
	c := newCloner(withMarkedRules(t))
	if got := c.rules(); got != markedRules {
		t.Errorf("version 3 made the rules %q", got)
	}
	if _, err := c.clone(); err == nil || !strings.Contains(err.Error(), `"a.csv" is a regular file`) {
		t.Errorf("the clone gave %v", err)
	}
	ingesttest.Do(c.Rig, catalog.RaiseVersion{To: catalog.V4})
	c.CommitLines(hubtest.File("other", nil))
	must.Do(c.judge(must.Get(c.clone())))
}

func TestDroppingAByteOrderMarkIsNoConflict(t *testing.T) {
	r := withMarkedRules(t)
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1", hubtest.Header+hubtest.File(".gitattributes", []byte(markedRules+"*.x filter=lfs\r\n")))
	ingesttest.Do(r.Rig, catalog.RaiseVersion{To: catalog.V4})
	r.CommitLines(hubtest.File("other", nil))
	r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/1/merge", "{}")
	if got := r.rules(); !strings.HasPrefix(got, "*.csv filter=lfs -text\r\n*.x ") {
		t.Errorf("the merged rules are %q", got)
	}
}
