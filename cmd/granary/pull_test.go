package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAFollowerThatIsStoppedInItsFirstPullSucceeds(t *testing.T) {
	for _, follow := range []bool{true, false} {
		ctx, stop := context.WithCancel(t.Context())
		hub := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			stop()
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
		t.Setenv("HF_ENDPOINT", hub.URL)
		t.Setenv("HF_TOKEN", "token")
		cmd := &pullCmd{Follow: follow, LocalDir: t.TempDir(), Peers: peerFlags{NoPeers: true}}
		cmd.Repo, cmd.Revision = "a/b", "main"
		if err := cmd.Run(ctx); (err == nil) != follow || ctx.Err() == nil {
			t.Errorf("following %t, the pull gave %v", follow, err)
		}
		hub.Close()
	}
}
