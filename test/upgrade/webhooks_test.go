package upgrade

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestWebhooksWaitForTheUpgradeAndThenCoverOldRepositories(t *testing.T) {
	var called atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { called.Store(true) }))
	t.Cleanup(receiver.Close)
	in := start(t, fifthRelease, "--hosts=30")
	in.push("admin/model", in.randomFile())
	old := in.upgradeAllButOneGateway()
	in.awaitVersion(fifthRelease.version)

	add := []string{"webhook", "add", "admin/model", receiver.URL}
	if _, err := in.Granary(add...); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Fatalf("beside an old node, adding a webhook gives %v", err)
	}
	in.restart(append(in.Nodes("host"), old)...)
	in.awaitVersion(latest)
	in.granary(add...)
	in.push("admin/model", in.randomFile())
	in.eventually("the commit's event", called.Load)
}
