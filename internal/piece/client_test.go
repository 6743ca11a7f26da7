package piece

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"granary/internal/must"
	"granary/internal/rpc"
)

func serve(t *testing.T, h http.Handler) (Client, rpc.Peer) {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return Client{RPC: rpc.NewClient(rpc.NewSecret(), "test")}, rpc.Peer{Name: "host-0", URL: server.URL}
}

func serveStore(t *testing.T, capacity int64) (*Store, Client, rpc.Peer) {
	s, mux := must.Get(Open(t.TempDir(), capacity)), http.NewServeMux()
	s.Register(mux)
	c, peer := serve(t, mux)
	return s, c, peer
}

func awaitUsed(t *testing.T, s *Store, want int64) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); must.Get(s.Health()).Used != want; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d bytes are used, want %d", must.Get(s.Health()).Used, want)
		}
	}
}

func writeAll(b []byte) func(io.Writer) error {
	return func(w io.Writer) error { _, err := w.Write(b); return err }
}

func TestPutGetDelete(t *testing.T) {
	_, c, peer := serveStore(t, 0)
	ctx, name, data := t.Context(), Name{1, 2, 3}, make([]byte, 3<<20)
	rand.NewChaCha8([32]byte{}).Read(data)
	reports := 0
	receipt := must.Get(c.Put(ctx, peer, Put{Name: name, Len: 3 << 20}, writeAll(data), func(int64) { reports++ }))
	if receipt.Boot != must.Get(c.Probe(ctx, peer)).Boot || reports == 0 {
		t.Fatalf("receipt %v after %d reports", receipt, reports)
	}
	if got := must.Get(io.ReadAll(must.Get(c.Get(ctx, peer, name, 5, 2<<20)))); !bytes.Equal(got, data[5:][:2<<20]) {
		t.Fatal("wrong bytes")
	}
	for _, off := range []int64{3<<20 - 1, 4 << 20} {
		if _, err := c.Get(ctx, peer, name, off, 2); !errors.Is(err, ErrShort) {
			t.Fatalf("at %d: got %v", off, err)
		}
	}
	must.Do(c.Delete(ctx, peer, []Name{name}))
	if _, err := c.Get(ctx, peer, name, 0, 1); !errors.Is(err, ErrNotFound) {
		t.Fatalf("got %v", err)
	}
}

func TestUploadHoldsItsRoomUntilItEnds(t *testing.T) {
	s, c, peer := serveStore(t, 8<<20)
	p := Put{Name: Name{Index: Copy}, Len: 4 << 20, AtMost: true}
	u := must.Get(c.Create(t.Context(), peer, p, nil))
	if _, err := c.Create(t.Context(), peer, p, nil); !errors.Is(err, ErrFull) {
		t.Fatalf("got %v", err)
	}
	must.Get(u.Write([]byte("given up")))
	u.Abort()
	awaitUsed(t, s, 0)

	u = must.Get(c.Create(t.Context(), peer, p, nil))
	must.Get(u.Write([]byte("kept")))
	must.Get(u.Commit())
	u.Abort()
	if page := must.Get(s.List(everything)); !slices.Equal(page.Pieces, []Info{{p.Name, 4}}) || must.Get(s.Health()).Used != diskBlock {
		t.Fatalf("got %v", page)
	}
}

func TestStalledUploadExpires(t *testing.T) {
	s, mux := must.Get(Open(t.TempDir(), 0)), http.NewServeMux()
	s.idle = time.Second
	s.Register(mux)
	c, peer := serve(t, mux)
	u := must.Get(c.Create(t.Context(), peer, Put{Len: 100, AtMost: true}, nil))
	awaitUsed(t, s, 0)
	if _, err := u.Commit(); err == nil {
		t.Fatal("an expired upload got a receipt")
	}
}

func TestListPagesThroughARange(t *testing.T) {
	s, c, peer := serveStore(t, 0)
	rng := rand.New(rand.NewPCG(3, 4))
	var all []Info
	for i := range 60 {
		n := Name{Gen: rng.Uint64N(12) << (bucketBits - 2), Attempt: rng.Uint64N(3), Index: uint8(i)}
		must.Do(put(s, n))
		all = append(all, Info{n, int64(len(content(n)))})
	}
	slices.SortFunc(all, func(a, b Info) int { return a.Name.Compare(b.Name) })
	for range 50 {
		r := Range{FromGen: rng.Uint64N(6) << (bucketBits - 2), ToGen: rng.Uint64N(14) << (bucketBits - 2), Limit: rng.IntN(8)}
		want := slices.DeleteFunc(slices.Clone(all), func(p Info) bool { return p.Name.Gen < r.FromGen || p.Name.Gen >= r.ToGen })
		var got []Info
		for {
			page := must.Get(c.List(t.Context(), peer, r))
			got = append(got, page.Pieces...)
			if !page.More {
				break
			}
			r.After = &got[len(got)-1].Name
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%+v: got %v, want %v", r, got, want)
		}
	}
}

func TestClientRefusesLies(t *testing.T) {
	answering := func(v any) (Client, rpc.Peer) {
		return serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { cbor.NewEncoder(w).Encode(v) }))
	}
	a, b := Info{Name: Name{Gen: 1}}, Info{Name: Name{Gen: 2}}
	for what, page := range map[string]any{
		"out of order": ListPage{Pieces: []Info{b, a}},
		"repeated":     ListPage{Pieces: []Info{a, a}},
		"out of range": ListPage{Pieces: []Info{{Name: Name{Gen: 9}}}},
		"endless":      ListPage{More: true},
		"huge":         map[string]any{"padding": make([]byte, maxPageReply)},
	} {
		c, peer := answering(page)
		if _, err := c.List(t.Context(), peer, Range{ToGen: 5}); err == nil {
			t.Errorf("took a list that is %s", what)
		}
	}
	c, peer := answering(rpc.Health{Used: -1})
	if _, err := c.Probe(t.Context(), peer); err == nil {
		t.Error("took a negative use")
	}
	if _, err := c.Get(t.Context(), peer, Name{}, 0, 5); err == nil {
		t.Error("took an answer that is not the range")
	}
	c, peer = answering(Receipt{Boot: 1})
	if _, err := c.Put(t.Context(), peer, Put{Len: 64 << 20}, writeAll(make([]byte, 64<<20)), nil); err == nil {
		t.Error("took a receipt for a piece that was not read")
	}
}

func TestEveryWatcherHearsOfArrivingBytes(t *testing.T) {
	_, c, peer := serveStore(t, 0)
	name, data := Name{1, 2, 3}, make([]byte, 1000)
	must.Get(c.Put(t.Context(), peer, Put{Name: name, Len: 1000}, writeAll(data), nil))
	var outer, inner int
	ctx := WithProgress(t.Context(), func(n int) { outer += n })
	body := must.Get(c.Get(WithProgress(ctx, func(n int) { inner += n }), peer, name, 0, 1000))
	defer body.Close()
	must.Get(io.ReadFull(body, data[:10]))
	if outer != 10 || inner != 10 {
		t.Errorf("after 10 bytes, the watchers have heard of %d and %d", outer, inner)
	}
}

// shortPackets stands for a route that loses long packets in one direction.
type shortPackets struct {
	net.Conn
	inward bool
}

var errLongPacket = errors.New("the packet is too long for the route")

func (c shortPackets) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.inward && n > 1500 {
		c.Close()
		return 0, errLongPacket
	}
	return n, err
}

func (c shortPackets) Write(p []byte) (int, error) {
	if !c.inward && len(p) > 1500 {
		c.Close()
		return 0, errLongPacket
	}
	return c.Conn.Write(p)
}

type shortRoute struct {
	net.Listener
	inward bool
}

func (l shortRoute) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return shortPackets{conn, l.inward}, err
}

func TestAPingFailsOnARouteThatLosesLongPackets(t *testing.T) {
	s, c, peer := serveStore(t, 0)
	if !c.Answers(t.Context(), peer) {
		t.Error("no answer on a sound route")
	}
	mux := http.NewServeMux()
	s.Register(mux)
	for _, inward := range []bool{true, false} {
		server := httptest.NewUnstartedServer(mux)
		server.Listener = shortRoute{server.Listener, inward}
		server.Start()
		if c.Answers(t.Context(), rpc.Peer{Name: "host-1", URL: server.URL}) {
			t.Errorf("an answer, with long packets lost on the way in: %v", inward)
		}
		server.Close()
	}
}
