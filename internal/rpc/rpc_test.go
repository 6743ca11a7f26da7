package rpc

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"
)

const echo Method[string, string] = "/echo"

func serveTLS(t *testing.T, id Identity) string {
	var g Gate
	g.Set(id)
	return serveGate(t, &g)
}

func serveGate(t *testing.T, g *Gate) string {
	mux := http.NewServeMux()
	echo.Handle(mux, func(_ context.Context, s string) (string, error) {
		if s == "" {
			return "", Errorf(http.StatusTeapot, "nothing to echo")
		}
		return s, nil
	})
	server := httptest.NewUnstartedServer(g.Guard(mux))
	server.TLS, server.Config.ErrorLog = g.TLS(), log.New(io.Discard, "", 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.URL
}

func TestCallAndRefusal(t *testing.T) {
	secret := NewSecret()
	c, peer := NewClient(secret, "stager-0"), Peer{Name: "host-0", URL: serveTLS(t, secret.Identity("host-0"))}
	if got, err := echo.Call(t.Context(), c, peer, "hello"); got != "hello" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	if _, err := echo.Call(t.Context(), c, peer, ""); Status(err) != http.StatusTeapot {
		t.Errorf("got %v", err)
	}
}

func TestAPeerCannotHoldACallBySwitchingProtocols(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\n\r\n")
		conn.SetReadDeadline(time.Now().Add(30 * time.Second))
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Error("the caller went on waiting")
		}
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := echo.Call(ctx, NewClient(NewSecret(), "stager-0"), Peer{Name: "host-0", URL: server.URL}, "hello"); err == nil {
		t.Error("the call succeeded")
	}
}

func TestNodeCannotPoseAsAnother(t *testing.T) {
	secret := NewSecret()
	c := NewClient(secret, "stager-0")
	for name, id := range map[string]Identity{"another node": secret.Identity("host-1"), "another cluster": NewSecret().Identity("host-0")} {
		if _, err := echo.Call(t.Context(), c, Peer{Name: "host-0", URL: serveTLS(t, id)}, "hello"); err == nil || Status(err) != 0 {
			t.Errorf("%s: the handshake should fail, got %v", name, err)
		}
	}
}

func TestHostTokenOpensOnlyThatHost(t *testing.T) {
	secret := NewSecret()
	req := httptest.NewRequest(http.MethodGet, "/", nil)
	req.Header.Set("Authorization", "Bearer "+secret.Identity("host-0").Token)
	for name, want := range map[string]int{"host-0": 404, "host-1": 401, "control-0": 401} {
		w := httptest.NewRecorder()
		secret.Identity(name).Guard(http.NotFoundHandler()).ServeHTTP(w, req)
		if w.Code != want {
			t.Errorf("%s answered %d, want %d", name, w.Code, want)
		}
	}
}
