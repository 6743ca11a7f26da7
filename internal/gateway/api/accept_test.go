package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/gateway/memory"
)

// onePipe is a listener with one connection, which unlike a socket follows a test's simulated clock.
type onePipe struct {
	net.Listener
	conns chan net.Conn
	close func()
}

func (l onePipe) Accept() (net.Conn, error) {
	if conn, ok := <-l.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l onePipe) Close() error { l.close(); return nil }

func dial(t *testing.T, budget *memory.Budget, route Handler) net.Conn {
	client, server := net.Pipe()
	conns := make(chan net.Conn, 1)
	conns <- server
	srv := &http.Server{Handler: Accept(budget, route)}
	go func() { _ = srv.Serve(onePipe{conns: conns, close: sync.OnceFunc(func() { close(conns) })}) }()
	t.Cleanup(func() {
		client.Close()
		srv.Close()
		time.Sleep(time.Second) // the server lingers on a connection with an unread body, and must end within the simulated time
	})
	return client
}

func TestBodiesMustKeepMovingButMayBeHeld(t *testing.T) {
	const length = 4 * bodyStretch
	for name, c := range map[string]struct {
		token       bool
		hold, pause time.Duration // by the handler, before and after it reads; by the client, between pieces
		piece       int
		status      int
		within      time.Duration
	}{
		"a steady client":          {token: true, pause: 25 * time.Second, piece: bodyStretch / 2, status: 200, within: 200 * time.Second},
		"an upload that is slowed": {token: true, hold: 20 * time.Minute, piece: length, status: 200, within: 40 * time.Minute},
		"a trickle":                {token: true, pause: time.Second, piece: 1, status: 408, within: withToken.stretch},
		"a trickle with no token":  {pause: time.Second, piece: 1, status: 408, within: withoutToken.stretch},
		"a stall after a good run": {token: true, pause: time.Hour, piece: 3 * bodyStretch, status: 408, within: withToken.stretch},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				conn := dial(t, memory.NewBudget(0), func(w http.ResponseWriter, r *http.Request) error {
					if c.token {
						noteUser(r.Context(), 1)
					}
					time.Sleep(c.hold)
					if _, err := io.Copy(io.Discard, r.Body); err != nil {
						return BadBody(err)
					}
					time.Sleep(c.hold)
					return r.Context().Err()
				})
				go func() {
					_, err := fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: hub\r\nContent-Length: %d\r\n\r\n", length)
					for sent := 0; err == nil && sent < length; sent += c.piece {
						_, err = conn.Write(make([]byte, c.piece))
						select {
						case <-time.After(c.pause):
						case <-t.Context().Done():
							return
						}
					}
				}()
				start := time.Now()
				resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
				if err != nil {
					t.Fatal(err)
				}
				defer resp.Body.Close()
				if resp.StatusCode != c.status || time.Since(start) > c.within {
					t.Errorf("got %s after %v", resp.Status, time.Since(start))
				}
			})
		})
	}
}

func TestAClientThatTakesNoAnswerGivesItsMemoryBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := memory.NewBudget(8 << 20)
		conn := dial(t, budget, func(w http.ResponseWriter, r *http.Request) error {
			if err := memory.Use(r.Context(), 4<<20); err != nil {
				return err
			}
			return JSON(w, http.StatusOK, strings.Repeat("x", 1<<20))
		})
		fmt.Fprint(conn, "GET / HTTP/1.1\r\nHost: hub\r\n\r\n")
		synctest.Wait()
		if budget.TryAcquire(1, 7<<20) {
			t.Fatal("the answer holds no memory")
		}
		time.Sleep(stallLimit + time.Second)
		if !budget.TryAcquire(1, 8<<20) {
			t.Error("the answer still holds memory")
		}
	})
}

func TestALookupWaitsForMemoryNoLongerThanItsTurn(t *testing.T) {
	for _, request := range []string{"GET /api/models/a/b/tree/main", "POST /api/models/a/b/paths-info/main", "HEAD /a/b/resolve/main/f"} {
		synctest.Test(t, func(t *testing.T) {
			budget := memory.NewBudget(8 << 20)
			budget.TryAcquire(1, 8<<20)
			method, path, _ := strings.Cut(request, " ")
			w, r, start := httptest.NewRecorder(), httptest.NewRequest(method, path, nil), time.Now()
			r.Header.Set("User-Agent", "hf_hub/2.9.0")
			Accept(budget, Handler(func(_ http.ResponseWriter, r *http.Request) error { return memory.Use(r.Context(), 4<<20) })).ServeHTTP(w, r)
			if w.Code != http.StatusTemporaryRedirect || time.Since(start) > turnTime {
				t.Errorf("%s got %d after %v", request, w.Code, time.Since(start))
			}
		})
	}
}

func TestJSONIsBoundedByItsValuesAndDepth(t *testing.T) {
	for body, status := range map[string]int{
		"": 0, `{"a":"` + strings.Repeat(`,[{\"`, maxValues) + `"}`: 0,
		"[" + strings.Repeat("{},", maxValues/2) + "0]":                   413,
		strings.Repeat("[", maxDepth) + strings.Repeat("]", maxDepth):     0,
		strings.Repeat("[", maxDepth+1) + strings.Repeat("]", maxDepth+1): 413,
		`"` + strings.Repeat("x", 1<<20) + `"`:                            413,
		`{"a":`:                                                           400,
	} {
		var v any
		err := ReadJSON(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), 1<<20, &v)
		if (err == nil) != (status == 0) || err != nil && Explain(err).Status != status {
			t.Errorf("%.40s gave %v, want status %d", body, err, status)
		}
	}
}
