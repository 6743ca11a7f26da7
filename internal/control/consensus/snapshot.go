package consensus

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"granary/internal/clock"
	"granary/internal/rpc"
)

const (
	snapshotPath = "/v1/raft/snapshot"
	snapshotIdle = 30 * time.Second // a transfer that moves nothing for this long is dropped
)

// snapshotHeader precedes the state in a snapshot.
type snapshotHeader struct {
	Envelope       envelope
	From, To, Term uint64
	At             position
	Conf           config
	Roster         []rpc.Peer
}

// incoming is a snapshot that has arrived whole and waits in tables on disk.
type incoming struct {
	header    snapshotHeader
	tables    *tables
	accepted  bool
	installed chan struct{}
}

// sendSnapshot streams the state as keys and values. Copying Pebble's files
// would be faster, but would also copy any rot in them unchecked.
func (g *group) sendSnapshot(peer rpc.Peer, m *pb.Message) {
	g.sending.Add(1)
	defer g.sending.Add(-1)
	start, outcome := time.Now(), raft.SnapshotFinish
	err := g.node.CheckCatalog(g.ctx)
	if err == nil {
		err = g.postSnapshot(peer, m)
	}
	if err != nil {
		slog.Warn("sending the catalog failed", "to", peer.Name, "err", err)
		outcome = raft.SnapshotFailure
		clock.Sleep(g.ctx, time.Second)
	} else {
		slog.Info("sent the catalog", "to", peer.Name, "took", time.Since(start))
	}
	g.do(func() { g.raft.ReportSnapshot(m.GetTo(), outcome) })
}

func (g *group) postSnapshot(peer rpc.Peer, m *pb.Message) error {
	ctx, cancel := context.WithCancel(g.ctx)
	defer cancel()
	idle := time.AfterFunc(snapshotIdle, cancel)
	defer idle.Stop()

	r, w := io.Pipe()
	defer r.Close()
	g.wg.Go(func() {
		w.CloseWithError(g.writeSnapshot(writerFunc(func(p []byte) (int, error) {
			idle.Reset(snapshotIdle)
			snapshotBytes.Add(float64(len(p)))
			return w.Write(p)
		}), m, cancel))
	})
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, peer.URL+snapshotPath, r)
	if err != nil {
		return err
	}
	resp, err := g.node.cfg.RPC.Do(peer, req)
	if err == nil {
		_ = resp.Body.Close()
	}
	return err
}

// writeSnapshot writes the header and the state. It calls abandon if the tenure ends first.
func (g *group) writeSnapshot(w io.Writer, m *pb.Message, abandon func()) error {
	h := snapshotHeader{From: g.id, To: m.GetTo(), Term: m.GetTerm()}
	g.applying.Lock() // so that conf matches the state
	locked := true
	defer func() {
		if locked {
			g.applying.Unlock()
		}
	}()
	return g.store.view(func(r pebble.Reader) error {
		var ten *tenure
		g.do(func() { h.Envelope, h.Conf, ten = g.envelope(), g.conf, g.tenure })
		g.applying.Unlock()
		locked = false
		if ten != nil {
			defer context.AfterFunc(ten.ctx, abandon)()
		}
		return writeHeaderAndState(w, h, r)
	})
}

// writeHeaderAndState completes the header with what the state itself says.
func writeHeaderAndState(w io.Writer, h snapshotHeader, r pebble.Reader) error {
	if err := errors.Join(get(r, keyApplied, &h.At), get(r, keyRoster, &h.Roster)); err != nil {
		return err
	}
	if err := writeFrame(w, encode(h)); err != nil {
		return err
	}
	return WriteState(w, r)
}

func (n *Node) receiveSnapshot(w http.ResponseWriter, r *http.Request) {
	g := n.group.Load()
	body := bufio.NewReader(readerFunc(func(p []byte) (int, error) {
		if g == nil || g.ctx.Err() != nil {
			return 0, rpc.Errorf(http.StatusConflict, "this node has no seat yet")
		}
		if g.full.Load() {
			return 0, rpc.Errorf(http.StatusInsufficientStorage, "%v", ErrDiskFull)
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(snapshotIdle))
		return r.Body.Read(p)
	}))
	if err := g.receiveSnapshot(body); err != nil {
		rpc.WriteError(w, err)
	}
}

func (g *group) receiveSnapshot(body io.Reader) error {
	var h snapshotHeader
	frame, err := readFrame(body, nil)
	if err != nil {
		return err
	}
	if err := cbor.Unmarshal(frame, &h); err != nil || h.To != g.id {
		return rpc.Errorf(http.StatusConflict, "the snapshot is not for this node")
	}
	t := g.store.newTables()
	defer t.discard()
	if err := t.fill(ReadState(body)); err != nil {
		return err
	}

	in := &incoming{header: h, tables: t, installed: make(chan struct{})}
	g.do(func() {
		if g.incoming == nil {
			g.incoming = in
			g.step(h.Envelope, &pb.Message{Type: pb.MsgSnap.Enum(), From: &h.From, To: &h.To, Term: &h.Term,
				Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &h.At.Index, Term: &h.At.Term, ConfState: h.Conf.state()}}})
		}
	})
	if in.accepted {
		select {
		case <-in.installed:
		case <-g.ctx.Done():
			g.wg.Wait()
		}
	}
	g.do(func() {
		if g.incoming == in {
			g.incoming = nil
		}
	})
	return nil
}

// install puts the snapshot that Raft accepted in place of the state and the log.
func (g *group) install() error {
	var in *incoming
	g.do(func() { in = g.incoming })
	if in == nil {
		return nil // stopped
	}
	g.applying.Lock()
	defer g.applying.Unlock()
	g.node.cfg.Machine.Forget()
	if err := g.store.replace(in.tables, in.header.At, in.header.Roster); err != nil {
		return err
	}
	g.do(func() { g.noteApplied(in.header.At) })
	g.node.applied.fire()
	close(in.installed)
	return nil
}

// replace swaps in the tables, and a log with only the tail that follows the given entry, in one atomic step.
func (s *store) replace(t *tables, at position, roster []rpc.Peer, tail ...*pb.Entry) error {
	if err := s.raiseVersion(t.version); err != nil {
		return err
	}
	s.readers.Lock()
	defer s.readers.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	s.marker++
	err := errors.Join(t.add(keyApplied, encode(at)), t.add(keyBase, encode(at)), t.add(keyRoster, encode(roster)),
		t.add(numbered(prefixMarker, s.marker), nil))
	for _, e := range tail {
		err = errors.Join(err, t.add(numbered(prefixLog, e.GetIndex()), marshal(e)))
	}
	if err := errors.Join(err, t.finish()); err != nil {
		return err
	}
	everything := pebble.KeyRange{Start: keyApplied, End: bytes.Repeat([]byte{0xff}, 64)}
	if _, err := s.db.IngestAndExcise(context.Background(), t.paths, nil, nil, everything); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.applied, s.base, s.entries, s.roster = at, at, nil, roster
	for _, e := range tail {
		s.note(e)
	}
	return nil
}

func (s *store) newTables() *tables {
	return &tables{opts: s.opts, dir: s.opts.FS.PathJoin(s.dir, "incoming", rand.Text())}
}

type (
	readerFunc func([]byte) (int, error)
	writerFunc func([]byte) (int, error)
)

func (f readerFunc) Read(p []byte) (int, error)  { return f(p) }
func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
