package upgrade

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestWebhooksCoverReleasedRepositories(t *testing.T) {
	var called atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { called.Store(true) }))
	t.Cleanup(receiver.Close)
	in := start(t, fifthRelease, "--hosts=30")
	in.push("admin/model", in.randomFile())
	in.stopAndReplace()
	in.granary("webhook", "add", "admin/model", receiver.URL)
	in.push("admin/model", in.randomFile())
	in.eventually("the commit's event", called.Load)
}
