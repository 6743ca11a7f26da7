package swarm

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"granary/internal/client/hubcall"
	"granary/internal/format/peering"
	"granary/internal/format/recipe"
)

func TestAServerThatListensOnOneAddressShowsItsPasses(t *testing.T) {
	squashed := strings.Repeat("a", 64)
	pass := recipe.PassPrefix(squashed) + "signed"
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(recipe.PassesHeader, pass)
		if r.Method == http.MethodPost && r.URL.Query().Get(recipe.PassesParameter) != pass {
			w.WriteHeader(http.StatusGone)
		}
		_, _ = w.Write([]byte("{}"))
	}))
	defer server.Close()
	hub := &hubcall.Client{Endpoint: server.URL, Token: func() string { return "" }, Type: "model", Repo: "a/b", HTTP: server.Client()}
	bound, _ := announcer(hub, server.Listener.Addr().(*net.TCPAddr))
	if _, err := hub.Recipes(t.Context(), recipe.Request{}); err != nil {
		t.Fatal(err)
	}
	if _, err := bound.Announce(t.Context(), peering.Announce{Files: []string{squashed}}); err != nil {
		t.Errorf("an announce that names a squashed base was refused: %v", err)
	}
}
