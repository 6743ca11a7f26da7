package bulksend

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
	"granary/internal/must"
)

func serve(t *testing.T, secure bool, h http.HandlerFunc) *httptest.Server {
	s := httptest.NewUnstartedServer(h)
	s.Listener, s.Config.ConnContext = Listener{s.Listener}, ConnContext
	t.Cleanup(s.Close)
	if secure {
		s.StartTLS()
	} else {
		s.Start()
	}
	return s
}

func get(s *httptest.Server, query string) *http.Response {
	return must.Get(s.Client().Do(must.Get(http.NewRequest(http.MethodGet, s.URL+"?"+query, nil))))
}

func TestSendKeepsEveryByteInOrder(t *testing.T) {
	data, path := make([]byte, 12<<20), filepath.Join(t.TempDir(), "data")
	must.Get(rand.NewChaCha8([32]byte{}).Read(data))
	must.Do(os.WriteFile(path, data, 0o600))
	file := must.Get(os.Open(path))
	defer file.Close()
	for _, secure := range []bool{false, true} {
		s := serve(t, secure, func(w http.ResponseWriter, r *http.Request) {
			seed := must.Get(strconv.ParseUint(r.URL.RawQuery, 10, 64))
			if seed%2 == 0 {
				w.Header().Set("Content-Length", strconv.Itoa(len(data)))
			}
			for off, rng := 0, rand.New(rand.NewPCG(seed, 0)); off < len(data); {
				p := data[off:min(off+1+rng.IntN(2<<20)>>rng.IntN(16), len(data))]
				switch rng.IntN(3) {
				case 0:
					must.Get(w.Write(p))
				case 1:
					must.Do(Send(r.Context(), w, p, Extent{}))
				default:
					must.Do(Send(r.Context(), w, p, Extent{int(file.Fd()), int64(off)}))
				}
				off += len(p)
			}
		})
		for seed := range 6 {
			resp := get(s, fmt.Sprint(seed))
			if !bytes.Equal(must.Get(io.ReadAll(resp.Body)), data) {
				t.Errorf("seed %d, TLS %v: wrong bytes", seed, secure)
			}
			resp.Body.Close()
		}
	}
}

func TestStuckClientsHoldNoTurnAndMeetTheDeadline(t *testing.T) {
	for _, secure := range []bool{false, true} {
		var stuck sync.WaitGroup
		var controls sync.Map
		page := make([]byte, 1<<20)
		s := serve(t, secure, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "brief" {
				must.Do(Send(r.Context(), w, page, Extent{}))
				return
			}
			defer stuck.Done()
			controls.Store(http.NewResponseController(w), true)
			for Send(r.Context(), w, page, Extent{}) == nil {
				continue
			}
		})
		var open []*http.Response
		for range cap(turns()) + 1 {
			stuck.Add(1)
			open = append(open, get(s, "endless")) //nolint:bodyclose // closed below
		}
		resp := get(s, "brief")
		if n := must.Get(io.Copy(io.Discard, resp.Body)); n != int64(len(page)) {
			t.Errorf("got %d bytes", n)
		}
		for control := range controls.Range {
			must.Do(control.(*http.ResponseController).SetWriteDeadline(time.Now()))
		}
		stuck.Wait()
		for _, resp := range append(open, resp) {
			resp.Body.Close()
		}
	}
}

func TestBulkPriorityLastsUntilTheNextRequest(t *testing.T) {
	for _, secure := range []bool{false, true} {
		s := serve(t, secure, func(w http.ResponseWriter, r *http.Request) {
			if r.URL.RawQuery == "bulk" {
				must.Do(Send(r.Context(), w, []byte("sent "), Extent{}))
			}
			must.Do(r.Context().Value(connKey{}).(*conn).raw.Control(func(socket uintptr) {
				fmt.Fprint(w, must.Get(unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, linux.SocketPriority)))
			}))
		})
		for _, c := range [][2]string{{"", "0"}, {"bulk", "sent 2"}, {"", "0"}, {"bulk", "sent 2"}} {
			resp := get(s, c[0])
			if got := string(must.Get(io.ReadAll(resp.Body))); got != c[1] {
				t.Errorf("with TLS %v, the request %q got %q", secure, c[0], got)
			}
			resp.Body.Close()
		}
	}
}
