package consensus

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/must"
	"granary/internal/rpc"
)

// scarceFS fails the first try to open each file, at the point where the kernel would.
type scarceFS struct {
	vfs.FS
	armed  *atomic.Bool
	struck *atomic.Int64
	last   *atomic.Value // the name that failed last
}

func (fs scarceFS) strike(name string) bool {
	if !fs.armed.Load() || fs.last.Swap(name) == name {
		return false
	}
	fs.struck.Add(1)
	return true
}

func (fs scarceFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".log" && fs.strike(name) {
		return nil, syscall.EMFILE
	}
	return fs.FS.Create(name, category)
}

func (fs scarceFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.strike(name) {
		return nil, errors.Join(fs.Rename(old, name), syscall.EMFILE)
	}
	return fs.FS.ReuseForWrite(old, name, category)
}

func TestANewLogWaitsForADescriptor(t *testing.T) {
	t.Parallel()
	const flushes = 5 // the later ones reuse a log
	fs := scarceFS{vfs.Default, new(atomic.Bool), new(atomic.Int64), new(atomic.Value)}
	n := must.Get(Open(Config{Dir: t.TempDir(), Self: "control-0", Peers: []rpc.Peer{{Name: "control-0"}}, fs: fs}))
	defer n.lock.Close()
	s := n.store.Load()
	defer s.close()
	fs.armed.Store(true)
	for i := range flushes {
		b := s.db.NewBatch()
		put(b, keyMachine, i)
		must.Do(errors.Join(s.commit(b), s.sync(), s.db.Flush()))
	}
	var got int
	must.Do(get(s.db, keyMachine, &got))
	if got != flushes-1 || fs.struck.Load() != flushes {
		t.Errorf("the store has write %d, after %d failures", got, fs.struck.Load())
	}
}

func TestTheWaitForADescriptorEnds(t *testing.T) {
	var reason error
	fs := descriptorFS{patience: tick, giveUp: func(err error) { reason = err }}
	if _, err := withDescriptor(fs, func() (int, error) { return 0, syscall.ENFILE }); !lacksDescriptor(err) || !lacksDescriptor(reason) {
		t.Errorf("it returned %v, and gave up with %v", err, reason)
	}
}
