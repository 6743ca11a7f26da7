package tlsrecord

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/big"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"granary/internal/must"
)

// config serves both ends. It asks for session tickets, which package crypto/tls would seal with the key and the nonce
// of our first record.
var config = sync.OnceValue(func() *tls.Config {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{"node"}, NotAfter: time.Now().Add(24 * time.Hour)}
	der, roots := must.Get(x509.CreateCertificate(nil, template, template, key.Public(), key)), x509.NewCertPool()
	roots.AddCert(must.Get(x509.ParseCertificate(der)))
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}, RootCAs: roots, ServerName: "node",
		ClientSessionCache: tls.NewLRUClientSessionCache(1)}
})

// pair connects a client to a server. Either may be package crypto/tls, as a node of an earlier release is.
func pair(t testing.TB, ourClient, ourServer bool) (client, server net.Conn) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	raw := must.Get(net.Dial("tcp", l.Addr().String()))
	var handshake func() error
	if ourServer {
		server = must.Get(Listener{l, config()}.Accept())
		handshake = server.(*Conn).ready
	} else {
		server = must.Get(tls.NewListener(l, config()).Accept())
		handshake = server.(*tls.Conn).Handshake
	}
	var serving sync.WaitGroup
	serving.Go(func() { must.Do(handshake()) })
	defer serving.Wait()
	if ourClient {
		client = must.Get(Client(t.Context(), raw, config()))
	} else {
		client = tls.Client(raw, config())
		must.Do(client.(*tls.Conn).Handshake())
	}
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func eachPair(t *testing.T, test func(t *testing.T, client, server net.Conn)) {
	for _, ours := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprintf("our client %v, our server %v", ours[0], ours[1]), func(t *testing.T) {
			client, server := pair(t, ours[0], ours[1])
			test(t, client, server)
		})
	}
}

func random(seed byte, n int) []byte {
	b := make([]byte, n)
	must.Get(rand.NewChaCha8([32]byte{seed}).Read(b))
	clear(b[n/2:][:n/8]) // zeros at the end of a record must not be taken for padding
	return b
}

// exchange sends bytes both ways at once, in writes and reads of all sizes.
func exchange(t *testing.T, a, b net.Conn, n int) {
	var ends sync.WaitGroup
	for i, c := range [][2]net.Conn{{a, b}, {b, a}} {
		sent, size := random(byte(i), n), func(rng *rand.Rand) int { return 1 + rng.IntN(1<<rng.IntN(21)) }
		ends.Go(func() {
			for rest, rng := sent, rand.New(rand.NewPCG(1, uint64(i))); len(rest) > 0; {
				rest = rest[must.Get(c[0].Write(rest[:min(len(rest), size(rng))])):]
			}
		})
		ends.Go(func() {
			var got []byte
			for rng := rand.New(rand.NewPCG(2, uint64(i))); len(got) < n; {
				p := make([]byte, size(rng))
				got = append(got, p[:must.Get(c[1].Read(p))]...)
			}
			if !bytes.Equal(got, sent) {
				t.Error("other bytes arrived")
			}
		})
	}
	ends.Wait()
}

func TestEitherEndMayBeTheStandardLibrary(t *testing.T) {
	eachPair(t, func(t *testing.T, client, server net.Conn) {
		exchange(t, client, server, 8<<20)
		if c, ok := server.(*Conn); ok && c.standard != nil && c.in.raw.borrowed != nil {
			t.Error("it keeps a buffer besides that of package crypto/tls")
		}
		client.Close()
		if n, err := server.Read(make([]byte, 1)); n != 0 || !errors.Is(err, io.EOF) {
			t.Errorf("after a close: %d, %v", n, err)
		}
	})
}

func TestAProcessorWithoutAES(t *testing.T) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "EitherEnd|WithTheHandshake")
	cmd.Env = append(os.Environ(), "GODEBUG=cpu.aes=off")
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

// ours returns the end as a Conn, and skips the test on a processor for which the handshake chooses another cipher.
func ours(t testing.TB, end net.Conn) *Conn {
	c, _ := end.(*Conn)
	if c != nil && c.standard != nil {
		t.Skip("this processor has no AES instructions")
	}
	return c
}

func TestKeysChange(t *testing.T) {
	eachPair(t, func(t *testing.T, client, server net.Conn) {
		c, other := ours(t, client), server
		if c == nil {
			c, other = ours(t, server), client
		}
		ourFirst, theirFirst := c.out.secret, c.in.secret
		must.Get(c.Conn.Write(c.out.seal(nil, handshake, []byte(keyUpdateAndBack))))
		c.out.update()
		exchange(t, c, other, 1<<20)
		exchange(t, c, other, 1<<20)
		if bytes.Equal(c.out.secret, ourFirst) || bytes.Equal(c.in.secret, theirFirst) {
			t.Error("a key is still the first")
		}
	})
}

func TestAKeySealsNoMoreThanItsLimit(t *testing.T) {
	data := random(1, recordsPerWrite*maxContent)
	for left := uint64(1); left <= 2*recordsPerWrite+1; left++ {
		var wire bytes.Buffer
		c, w := detached(&wire)
		w.records, c.in.records = recordsPerKey-left, recordsPerKey-left
		for range 3 {
			wire.Write(w.sealBatch(nil, data))
			if w.records >= recordsPerKey { // the record that announces the next key needs this one too
				t.Fatalf("with %d records left, the key was not changed in time", left)
			}
		}
		if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, bytes.Repeat(data, 3)) {
			t.Fatalf("with %d records left, other bytes arrived, and %v", left, err)
		}
	}
}

// detached returns a Conn that reads from r, and the writer whose records it can open.
func detached(r io.Reader) (*Conn, *writer) {
	unused, _ := net.Pipe()
	c, w := &Conn{Conn: unused, ready: func() error { return nil }}, new(writer)
	c.in.raw.from = r
	c.in.set(make([]byte, 32))
	w.set(make([]byte, 32))
	return c, w
}

func TestNoChangeOnTheWireIsDelivered(t *testing.T) {
	contents := [][]byte{random(1, 3), random(2, 1500), random(3, 40)}
	_, w := detached(nil)
	var records [][]byte
	for _, content := range contents {
		records = append(records, w.seal(nil, applicationData, content))
	}
	wire := slices.Concat(records...)
	changed := [][]byte{slices.Concat(records[0], records[2]), slices.Concat(records[0], records[0]), wire[:len(wire)-1], wire[:len(records[0])+2]}
	for at := range wire {
		changed = append(changed, slices.Clone(wire))
		changed[len(changed)-1][at] ^= 1 << (at % 8)
	}
	for i, wire := range changed {
		c, _ := detached(bytes.NewReader(wire))
		got, err := io.ReadAll(c)
		if all := slices.Concat(contents...); err == nil || len(got) == len(all) || !bytes.HasPrefix(all, got) {
			t.Fatalf("change %d gave %d bytes, and %v", i, len(got), err)
		}
	}
}

// The HTTP server ends a Read by a deadline after every request, and then goes on reading.
func TestADeadlineInsideARecordLosesNothing(t *testing.T) {
	var wire bytes.Buffer
	c, w := detached(&stumbling{r: iotest.HalfReader(&wire), rng: rand.New(rand.NewPCG(1, 1))})
	sent, got := random(1, 1<<20), []byte{}
	for content := range slices.Chunk(sent, maxContent-7) {
		wire.Write(w.seal(nil, applicationData, content))
	}
	for i := 0; len(got) < len(sent); i++ {
		p := make([]byte, 1<<(i%19))
		n, err := c.Read(p)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
		got = append(got, p[:n]...)
	}
	if !bytes.Equal(got, sent) {
		t.Fatal("other bytes arrived")
	}
}

// stumbling is a reader whose deadline passes again and again.
type stumbling struct {
	r   io.Reader
	rng *rand.Rand
}

func (s *stumbling) Read(p []byte) (int, error) {
	if s.rng.IntN(2) == 0 {
		return 0, os.ErrDeadlineExceeded
	}
	return s.r.Read(p[:1+s.rng.IntN(len(p))])
}

// A client sends its request right behind the end of its handshake, so the server reads both at once.
func TestDataThatArrivesWithTheHandshake(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	raw := &holding{Conn: must.Get(net.Dial("tcp", l.Addr().String()))}
	server := must.Get(Listener{l, config()}.Accept())
	defer server.Close()
	go func() {
		defer raw.Close()
		must.Get(must.Get(Client(t.Context(), raw, config())).Write([]byte("hello")))
		raw.flush()
	}()
	if got, err := io.ReadAll(server); string(got) != "hello" || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
}

// holding sends nothing until it has to wait for an answer.
type holding struct {
	net.Conn
	held []byte
}

func (h *holding) Write(p []byte) (int, error) { h.held = append(h.held, p...); return len(p), nil }
func (h *holding) Read(p []byte) (int, error)  { h.flush(); return h.Conn.Read(p) }
func (h *holding) flush()                      { must.Get(h.Conn.Write(h.held)); h.held = nil }

func TestACallWithoutTLSIsToldSo(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	server := &http.Server{Handler: http.NotFoundHandler()}
	go server.Serve(Listener{l, config()})
	defer server.Close()
	resp := must.Get(http.Get("http://" + l.Addr().String()))
	defer resp.Body.Close()
	if text := must.Get(io.ReadAll(resp.Body)); resp.StatusCode != http.StatusBadRequest || !bytes.Contains(text, []byte("TLS")) {
		t.Errorf("got %d, %q", resp.StatusCode, text)
	}
}

// A host has the keys, and may seal whatever it likes. Each part of the input is a type and a content.
func FuzzRecordsFromAHost(f *testing.F) {
	f.Add([]byte("\x17hello\xff\x16"+keyUpdateAndBack+"\xff\x15\x01\x00"), []byte{}, uint16(3))
	f.Add(bytes.Repeat([]byte("\x17\xff"), 40), []byte("\x17\x03\x03\xff\xff"), uint16(20000))
	f.Fuzz(func(t *testing.T, sealed, garbage []byte, size uint16) {
		var wire bytes.Buffer
		c, w := detached(&wire)
		for record := range bytes.SplitSeq(sealed, []byte{0xff}) {
			if len(record) > 0 {
				wire.Write(w.seal(nil, record[0], record[1:]))
			}
		}
		wire.Write(garbage)
		for p, left := make([]byte, 1+int(size)), len(sealed); ; {
			n, err := c.Read(p)
			left -= n
			if left < 0 || n == 0 && err == nil {
				t.Fatal("it reads what was not sent")
			} else if err != nil {
				return
			}
		}
	})
}
