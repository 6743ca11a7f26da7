package tlsrecord

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"testing"

	"granary/internal/aesgcm"
	"granary/internal/must"
)

// sealAs makes a record with any outer type, and with inner as its content, type and padding.
func sealAs(w *writer, outer byte, inner string) []byte {
	header := binary.BigEndian.AppendUint16([]byte{outer, 3, 3}, uint16(len(inner)+aesgcm.TagLen))
	return w.key.Seal(slices.Clone(header), w.nextNonce(), header, []byte(inner))
}

func TestWhatAPeerWithTheKeysMaySend(t *testing.T) {
	zeros := func(n int) string { return string(make([]byte, n)) }
	for name, c := range map[string]struct {
		outer   byte
		inner   []string // each is a record, which follows one with "a"
		garbage string
		want    string
		fails   bool
	}{
		"padding":                      {applicationData, []string{"b\x17" + zeros(maxContent-1)}, "", "ab", false},
		"too much padding":             {applicationData, []string{"b\x17" + zeros(maxContent)}, "", "a", true},
		"only padding":                 {applicationData, []string{zeros(9)}, "", "a", true},
		"a few empty records":          {applicationData, []string{"\x17", "\x17", "b\x17"}, "", "ab", false},
		"empty records without end":    {applicationData, slices.Repeat([]string{"\x17"}, maxEmptyRecords+1), "", "a", true},
		"another outer type":           {handshake, []string{"b\x17"}, "", "a", true},
		"an unknown type":              {applicationData, []string{"b\x18"}, "", "a", true},
		"a session ticket":             {applicationData, []string{"\x04\x00\x00\x00\x16"}, "", "a", true},
		"an unknown key update":        {applicationData, []string{"\x18\x00\x00\x01\x02\x16"}, "", "a", true},
		"more behind a key update":     {applicationData, []string{keyUpdate + keyUpdate + "\x16"}, "", "a", true},
		"the old key after its update": {applicationData, []string{keyUpdate + "\x16", "b\x17"}, "", "a", true},
		"a fatal alert":                {applicationData, []string{"\x02\x50\x15", "b\x17"}, "", "a", true},
		"data after the closing alert": {applicationData, []string{"\x01\x00\x15", "b\x17"}, "", "a", false},
		"junk after the closing alert": {applicationData, []string{"\x01\x00\x15"}, "\xff\xff\xff\xff\xff", "a", false},
	} {
		var wire bytes.Buffer
		conn, w := detached(&wire)
		wire.Write(w.seal(nil, applicationData, []byte("a")))
		for _, inner := range c.inner {
			wire.Write(sealAs(w, c.outer, inner))
		}
		wire.WriteString(c.garbage)
		if got, err := io.ReadAll(conn); string(got) != c.want || (err != nil) != c.fails {
			t.Errorf("%s: got %q and %v", name, got, err)
		}
	}
}

func TestAForgedRecordLeavesNothingToReadAndEndsBothDirections(t *testing.T) {
	client, server := pair(t, true, true)
	from := ours(t, client)
	forged := from.out.seal(nil, applicationData, bytes.Repeat([]byte("secret"), 1000))
	forged[len(forged)-1] ^= 1
	must.Get(from.Conn.Write(forged))
	p := make([]byte, maxRecord)
	if n, err := server.Read(p); n != 0 || !errors.Is(err, aesgcm.ErrNotAuthentic) || bytes.Contains(p, []byte("secret")) {
		t.Errorf("it read %d bytes, with %v, or left some behind", n, err)
	}
	if _, err := server.Write([]byte("more")); err == nil {
		t.Error("it goes on writing")
	}
}

func TestCloseEndsWhatWaits(t *testing.T) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	silent := must.Get(net.Dial("tcp", l.Addr().String()))
	defer silent.Close()
	unshaken := must.Get(Listener{l, config()}.Accept())
	shaken, _ := pair(t, true, true)
	for _, c := range []net.Conn{unshaken, shaken} {
		var waiting, started sync.WaitGroup
		for _, call := range []func([]byte) (int, error){c.Read, c.Write} {
			started.Add(1)
			waiting.Go(func() {
				p := make([]byte, 64<<20) // more than the sockets take
				started.Done()
				if _, err := call(p); !errors.Is(err, net.ErrClosed) {
					t.Errorf("got %v", err)
				}
			})
		}
		started.Wait()
		c.Close()
		waiting.Wait()
	}
}

// cutting takes half of its first write and fails it, as when a deadline passes. It takes all of any other.
type cutting struct {
	net.Conn
	writes int
}

func (c *cutting) Write(p []byte) (int, error) {
	c.writes++
	if c.writes == 1 {
		return len(p) / 2, os.ErrDeadlineExceeded
	}
	return len(p), nil
}

func TestNothingIsWrittenAfterACutRecord(t *testing.T) {
	wire := new(cutting)
	conn := &Conn{Conn: wire, ready: func() error { return nil }}
	conn.out.set(make([]byte, 32))
	for range 2 {
		if n, err := conn.Write([]byte("data")); n != 0 || !errors.Is(err, os.ErrDeadlineExceeded) || wire.writes != 1 {
			t.Fatalf("it sent %d bytes with %v, and the wire has had %d writes", n, err, wire.writes)
		}
	}
}
