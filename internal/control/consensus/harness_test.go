package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.uber.org/goleak"

	"granary/internal/rpc"
)

const patience = 90 * time.Second

func TestMain(m *testing.M) {
	if os.Getenv("GRANARY_TEST_LOG") == "" {
		slog.SetDefault(slog.New(slog.DiscardHandler))
	}
	goleak.VerifyTestMain(m)
}

// registers is a Machine whose command "key=value" sets a key and returns its old value.
type registers struct {
	broken *atomic.Bool                   // makes it panic at the key "poison", and store a wrong value for the key "odd"
	gate   *atomic.Pointer[chan struct{}] // if set, a command for the key "gate" waits for a value from it
	t      testing.TB
	wrote  map[string]string // a few values that it has written since Forget, and so must find again
}

func newRegisters(t testing.TB, m *testMember) registers {
	return registers{&m.broken, &m.gate, t, map[string]string{}}
}

func (r registers) Forget() { clear(r.wrote) }

func (registers) Refuse(*pebble.Batch, []byte) []byte { return []byte("refused") }

func (registers) Version(pebble.Reader) int { return rpc.Supported }

func (r registers) Apply(b *pebble.Batch, _ uint64, cmd []byte) []byte {
	key, value, _ := strings.Cut(string(cmd), "=")
	if gate := r.gate.Load(); key == "gate" && gate != nil {
		<-*gate
	}
	if key == "odd" && r.broken.Load() {
		value = "wrong"
	}
	for k, want := range r.wrote {
		if lookup(b, k) != want {
			r.t.Errorf("%s has changed, and the machine was not told to forget it", k)
		}
	}
	if _, known := r.wrote[key]; known || len(r.wrote) < 4 || key == "odd" || key == "poison" {
		r.wrote[key] = value
	}
	old := lookup(b, key)
	_ = b.Set([]byte("\x10"+key), []byte(value), nil)
	if key == "poison" && r.broken.Load() {
		panic("a bug")
	}
	return []byte(old)
}

func noteLoss(_ uint64, loss Loss, _ pebble.Reader) [][]byte {
	return map[bool][][]byte{true: {[]byte("loss=accepted")}}[loss.Era != 0]
}

// founding gives a lineage to a state in which the key "founded" has a number.
func founding(r pebble.Reader) *Lineage {
	id, err := strconv.ParseUint(lookup(r, "founded"), 10, 64)
	if err != nil {
		return nil
	}
	return &Lineage{Jumps: []Jump{{To: id}}, Counter: id}
}

func lookup(r pebble.Reader, key string) string {
	value, closer, err := r.Get([]byte("\x10" + key))
	if errors.Is(err, pebble.ErrNotFound) {
		return ""
	} else if err != nil {
		panic(err)
	}
	defer closer.Close()
	return string(value)
}

// testCluster runs nodes in this process, on real sockets and disks that can lose unsynced writes.
type testCluster struct {
	t            testing.TB
	secret       rpc.Secret
	peers        []rpc.Peer
	keepLog      int64
	compareEvery time.Duration
	rangeBytes   int
	testTicksLag bool
	drops        atomic.Int64 // adding to it drops the requests that cut links hold

	mu      sync.Mutex
	members []*testMember
	cut     map[[2]string]bool // from, to
	muted   string             // takes part in a roll call, but not in Raft
}

type testMember struct {
	peer     rpc.Peer
	fs       *vfs.MemFS
	node     *Node // nil while down
	mux      *http.ServeMux
	stop     func()
	used     atomic.Uint64 // of diskSize
	shortage atomic.Pointer[shortage]
	hung     atomic.Bool
	ioError  atomic.Pointer[func(errorfs.Op) bool] // picks the operations that fail with EIO

	broken atomic.Bool
	gate   atomic.Pointer[chan struct{}]
	ended  chan error // if set, it takes Run's error
}

func newCluster(t testing.TB, size int) *testCluster {
	c := &testCluster{t: t, secret: rpc.NewSecret(), keepLog: 256 << 10, cut: map[[2]string]bool{}}
	for range size {
		c.peers = append(c.peers, c.addMachine())
	}
	t.Cleanup(func() {
		for i := range c.members {
			c.kill(i)
		}
	})
	return c
}

func startCluster(t testing.TB, size int) *testCluster { return newCluster(t, size).found() }

// found starts every member for the first time.
func (c *testCluster) found() *testCluster {
	for i := range c.members {
		c.boot(i, true, c.peers)
	}
	c.settle()
	return c
}

func (c *testCluster) addMachine() rpc.Peer {
	return c.addMachineNamed(fmt.Sprint("control-", len(c.members)))
}

// addMachineNamed holds one port for the whole test, so that no other process can take it.
func (c *testCluster) addMachineNamed(name string) rpc.Peer {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		c.t.Fatal(err)
	}
	m := &testMember{peer: rpc.Peer{Name: name, URL: "http://" + l.Addr().String()}, fs: vfs.NewCrashableMem()}
	c.members = append(c.members, m)
	server := &http.Server{Handler: c.secret.Identity(m.peer.Name).Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A cut link holds requests and delivers them late, as a pause does.
		drops := c.drops.Load()
		for deadline := time.Now().Add(3 * time.Second); ; time.Sleep(10 * time.Millisecond) {
			c.mu.Lock()
			mux, cut := m.mux, c.cut[[2]string{rpc.Caller(r), m.peer.Name}]
			cut = cut || r.URL.Path == string(deliver) && (c.muted == m.peer.Name || c.muted == rpc.Caller(r))
			c.mu.Unlock()
			if mux == nil || c.drops.Load() != drops || time.Now().After(deadline) {
				panic(http.ErrAbortHandler)
			}
			if !cut {
				mux.ServeHTTP(w, r)
				return
			}
		}
	}))}
	go func() { _ = server.Serve(l) }()
	c.t.Cleanup(func() { _ = server.Close() })
	return m.peer
}

func (c *testCluster) start(nodes ...int) {
	for _, i := range nodes {
		c.boot(i, false, c.peers)
	}
}

func (c *testCluster) boot(i int, bootstrap bool, peers []rpc.Peer) {
	m := c.members[i]
	client := rpc.NewClient(c.secret, m.peer.Name)
	n, err := Open(Config{Dir: "/node", Self: m.peer.Name, Peers: peers, Bootstrap: bootstrap, RPC: client,
		Machine: newRegisters(c.t, m), compareEvery: c.compareEvery, rangeBytes: c.rangeBytes, testTicksLag: c.testTicksLag, unreadableFor: 100 * time.Millisecond, AfterRollCall: noteLoss, Lineage: founding, fs: limitedFS{errorfs.Wrap(m.fs, errorfs.InjectorFunc(m.delay)), &m.used}, keepLog: c.keepLog})
	if err != nil {
		c.t.Fatal(err)
	}
	mux := http.NewServeMux()
	n.Register(mux)
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := n.Run(ctx); err != nil && m.ended != nil {
			m.ended <- err
		} else if err != nil {
			c.t.Errorf("%s: %v", m.peer.Name, err)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	m.node, m.mux, m.stop = n, mux, func() { cancel(); wg.Wait(); client.Close() }
}

// kill cuts the power: the node says nothing more, and keeps only some of its unsynced writes.
func (c *testCluster) kill(nodes ...int) {
	for _, i := range nodes {
		m := c.members[i]
		c.mu.Lock()
		n := m.node
		m.node, m.mux = nil, nil
		c.mu.Unlock()
		if n == nil {
			continue
		}
		if g := n.group.Load(); g != nil {
			g.stop()
		}
		disk := c.copyDisk(i)
		m.stop()
		m.fs = disk
	}
}

func (c *testCluster) copyDisk(i int) *vfs.MemFS {
	return c.members[i].fs.CrashClone(vfs.CrashCloneCfg{})
}

func (c *testCluster) wipe(nodes ...int) {
	c.kill(nodes...)
	for _, i := range nodes {
		c.members[i].fs = vfs.NewCrashableMem()
	}
}

// flip changes one byte of each non-empty file in a store whose name contains part.
func flip(t testing.TB, fs *vfs.MemFS, part string, pick func(size int) int) {
	names, _ := fs.List("/node/db")
	for _, name := range names {
		if data, err := fs.UnsafeGetFileDataBuffer("/node/db/" + name); err == nil && len(data) > 0 && strings.Contains(name, part) {
			at := pick(len(data))
			f, err := fs.OpenReadWrite("/node/db/"+name, vfs.WriteCategoryUnspecified)
			if err != nil {
				t.Fatal(err)
			}
			_, err = f.WriteAt([]byte{data[at] ^ 0x40}, int64(at))
			if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func (c *testCluster) setCut(from, to int, cut bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.cut[[2]string{c.members[from].peer.Name, c.members[to].peer.Name}] = cut
}

func (c *testCluster) mute(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.muted = name
}

func (c *testCluster) isolate(i int, cut bool) {
	for j := range c.members {
		c.setCut(i, j, cut)
		c.setCut(j, i, cut)
	}
}

func (c *testCluster) node(i int) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.members[i].node
}

func (c *testCluster) eventually(what string, ok func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for i := range c.members {
				if n := c.node(i); n != nil {
					c.t.Logf("%+v", n.Status())
				}
			}
			c.t.Fatal("timed out waiting for " + what)
		}
	}
}

// onLeader tries f on each node until it succeeds, and returns that node.
func (c *testCluster) onLeader(what string, f func(context.Context, *Node) error) int {
	c.t.Helper()
	i := 0
	c.eventually(what, func() bool {
		for i = range c.members {
			if n := c.node(i); n != nil {
				ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
				err := f(ctx, n)
				cancel()
				if err == nil {
					return true
				}
			}
		}
		return false
	})
	return i
}

func (c *testCluster) leader() int {
	c.t.Helper()
	return c.onLeader("a leader", func(ctx context.Context, n *Node) error { return n.Confirm(ctx) })
}

func (c *testCluster) set(key, value string) {
	c.t.Helper()
	c.onLeader("a commit", func(ctx context.Context, n *Node) error {
		_, err := n.Propose(ctx, []byte(key+"="+value))
		return err
	})
}

func read(ctx context.Context, n *Node, key string) (value string, err error) {
	if err := n.Confirm(ctx); err != nil {
		return "", err
	}
	err = n.ViewAsLeader(func(r pebble.Reader) error { value = lookup(r, key); return nil })
	return value, err
}

func (c *testCluster) expect(key, want string) {
	c.t.Helper()
	var got string
	c.onLeader("a read", func(ctx context.Context, n *Node) (err error) {
		got, err = read(ctx, n, key)
		return err
	})
	if got != want {
		c.t.Fatalf("%s is %.40q, want %.40q", key, got, want)
	}
}

// settle waits until every running node votes, knows the members and holds the same state.
func (c *testCluster) settle() {
	c.t.Helper()
	c.eventually("all nodes to vote and agree", func() bool {
		states := map[string]bool{}
		for i := range c.members {
			if n := c.node(i); n != nil {
				var state bytes.Buffer
				var roster []rpc.Peer // Without one, a node that restarts takes the cluster for new.
				read := func(r pebble.Reader) error {
					roster, _ = n.store.Load().newestRoster()
					return WriteState(&state, r)
				}
				if !n.Status().Voting || n.View(read) != nil || roster == nil {
					return false
				}
				states[state.String()] = true
			}
		}
		return len(states) == 1
	})
}

// expectWait waits for node i to explain a wait with the given words, then checks that nobody serves.
func (c *testCluster) expectWait(i int, words string) {
	c.t.Helper()
	c.eventually("the words "+words, func() bool { return strings.Contains(c.node(i).Status().Waiting, words) })
	ctx, cancel := context.WithTimeout(context.Background(), 2*electionTicks*tick)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(tick) {
		for j := range c.members {
			if n := c.node(j); n != nil && n.Confirm(ctx) == nil {
				c.t.Fatalf("node %d leads", j)
			}
		}
	}
}

func (c *testCluster) reconfigure(change Change) error { return c.reconfigureWithin(change, patience) }

// declare has the nodes take note of a change, and does not wait for their election.
func (c *testCluster) declare(change Change) {
	c.t.Helper()
	c.eventually("the change to be noted", func() bool {
		err := c.reconfigureWithin(change, 0)
		return err == nil || errors.Is(err, ErrNotInForce)
	})
}

func (c *testCluster) reconfigureWithin(change Change, patience time.Duration) error {
	client := rpc.NewClient(c.secret, "operator")
	defer client.Close()
	return Reconfigure(c.t.Context(), client, c.peers, change, patience)
}

func (m *testMember) delay(op errorfs.Op) error {
	for m.hung.Load() && isSync(op) {
		time.Sleep(tick)
	}
	if fails := m.ioError.Load(); fails != nil && (*fails)(op) {
		return syscall.EIO
	}
	return m.shortage.Load().strike(op)
}

const diskSize = 1 << 40

type limitedFS struct {
	vfs.FS
	used *atomic.Uint64
}

func (fs limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: diskSize, AvailBytes: diskSize - fs.used.Load()}, nil
}
