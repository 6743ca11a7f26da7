package consensus

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lag is how long a node has waited for its disk. It is counted in ticks, which a starved process misses, so a stall of the
// whole machine is not blamed on the disk.
type lag int

const (
	// lagMemory is the least time for which a node remembers its worst lag. It forgets it within twice that.
	lagMemory = lag(30 * time.Second / tick)
	// handOverMemory is how long it remembers a lag for which it gave up the lead.
	handOverMemory = lag(10 * time.Minute / tick)
)

// lagMeter times a node's reads, and its appends to the log. Other writes happen in the background, and hold up the appends
// once they are far behind. It is safe for concurrent use.
type lagMeter struct {
	mu       sync.Mutex
	now      lag         // ticks so far
	underWay map[lag]int // how many operations that began at each tick have not ended
	worst    [2]lag      // in this period of lagMemory, and in the last
	held     lag         // counts as the worst until heldTo
	heldTo   lag
}

func (m *lagMeter) begin() (began lag) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.underWay == nil {
		m.underWay = map[lag]int{}
	}
	m.underWay[m.now]++
	return m.now
}

func (m *lagMeter) end(began lag) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.underWay[began]--
	if m.underWay[began] == 0 {
		delete(m.underWay, began)
	}
}

func (m *lagMeter) time(op func() error) error {
	defer m.end(m.begin())
	return op()
}

// read returns the age of the oldest operation under way, and the worst that the node remembers.
func (m *lagMeter) read() (present, worst lag) {
	m.mu.Lock()
	defer m.mu.Unlock()
	present = m.presentLocked()
	if m.now < m.heldTo {
		worst = m.held
	}
	return present, max(worst, present, m.worst[0], m.worst[1])
}

func (m *lagMeter) presentLocked() (oldest lag) {
	for began := range m.underWay {
		oldest = max(oldest, m.now-began)
	}
	return oldest
}

// hold remembers a lag, and any worse, for handOverMemory. The operation that had it may have ended since it was read.
func (m *lagMeter) hold(seen lag) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.held, m.heldTo = seen, m.now+handOverMemory
}

func (m *lagMeter) tick() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now++
	if m.now%lagMemory == 0 {
		m.worst = [2]lag{0, m.worst[0]}
	}
	m.worst[0] = max(m.worst[0], m.presentLocked())
	m.held = max(m.held, m.presentLocked())
}

func (m *lagMeter) run(ctx context.Context) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			m.tick()
		}
	}
}

// timedFS shows each read to a lagMeter.
type timedFS struct {
	vfs.FS
	meter *lagMeter
}

func (fs timedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer fs.meter.end(fs.meter.begin())
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return timedFile{f, fs.meter}, nil
}

func (fs timedFS) Unwrap() vfs.FS { return fs.FS }

type timedFile struct {
	vfs.File
	meter *lagMeter
}

func (f timedFile) Read(p []byte) (int, error) {
	defer f.meter.end(f.meter.begin())
	return f.File.Read(p)
}

func (f timedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.meter.end(f.meter.begin())
	return f.File.ReadAt(p, offset)
}

func (f timedFile) Stat() (vfs.FileInfo, error) {
	defer f.meter.end(f.meter.begin())
	return f.File.Stat()
}
