package hub_test

import (
	"net/url"
	"testing"

	"granary/internal/gateway/hub/hubtest"
)

func TestBrowsersAreToldNotToDecodeAFilesName(t *testing.T) {
	r := newRig(t)
	for name, want := range map[string]string{
		"plain.txt":   `attachment; filename=plain.txt`,
		"a 50%25.txt": `attachment; filename="a 50%25.txt"; filename*=utf-8''a%2050%2525.txt`,
		"é%.txt":      `attachment; filename*=utf-8''%C3%A9%25.txt`,
	} {
		r.CommitLines(hubtest.File(name, []byte("text")))
		if got := r.Want(200, "ann", "GET /ann/model/resolve/main/"+url.PathEscape(name), "").Header.Get("Content-Disposition"); got != want {
			t.Errorf("%s is sent as %s", name, got)
		}
	}
}
