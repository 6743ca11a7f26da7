package hub_test

import (
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestACommitOfABrokenCardIsRefused(t *testing.T) {
	r := newRig(t)
	head := r.CommitLines(hubtest.File("README.md", []byte("---\nlicense: mit\n---\n")))
	for card, why := range map[string]string{
		"---\nlicense: mit\ntitle: a: b\n---\n":             "line 3",
		"\r\n---\r\nlicense: mit\r\ntitle: a: b\r\n---\r\n": "line 4",
		"---\n- a list\n---\n":                              "mapping",
		"\xff\xfe-\x00-\x00-\x00\n\x00":                     "UTF-8",
		"---\nauthor: Ren\xe9\n---\n":                       "UTF-8",
	} {
		got := r.Want(400, "ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+hubtest.File("README.md", []byte(card))).Body
		if !strings.Contains(got, "README.md") || !strings.Contains(got, why) {
			t.Errorf("%q was refused with %s", card, got)
		}
	}
	if r.Head() != head {
		t.Error("a refused card was committed")
	}
	r.Want(400, "ann", "POST /api/repos/create", `{"name": "new", "files": [{"path": "README.md", "content": "---\na: [\n---\n"}]}`)
	r.Want(404, "ann", "GET /api/models/ann/new", "")
}

func TestAnImportedCardMayBeBroken(t *testing.T) {
	r := newRig(t)
	r.commitVerbatim(hubtest.File("README.md", []byte("---\na: [\n---\n")))
	r.CommitLines(hubtest.File("other", nil))
}
