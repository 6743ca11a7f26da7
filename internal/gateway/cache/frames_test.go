package cache

import (
	"bytes"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"granary/internal/gateway/bulksend"
	"granary/internal/must"
)

const shareLen = pagesPerShare * PageLen

// scraps yields the bytes of two chunks in every eight.
func (s stored) scraps(yield func(off, end int) bool) {
	for i := 0; i+2 <= s.table.Chunks() && yield(s.table.Offset(i), s.table.Offset(i+2)); i += 8 {
	}
}

// pullScraps checks every byte of the scraps, and returns how many there are.
func (n *node) pullScraps(s stored) (total int64) {
	for off, end := range s.scraps {
		var got []byte
		err := n.SendFrames(n.rig.ctx, s.ref, off, end, func(b []byte, _ bulksend.Extent) error {
			got = append(got, b...)
			return nil
		})
		total += int64(end - off)
		if err != nil || !bytes.Equal(got, s.body[off:end]) {
			n.rig.Errorf("%s: bytes %d to %d are wrong or missing: %v", n.self.Name, off, end, err)
		}
	}
	return total
}

func TestScatteredNeedsGapsThatSaveBlocks(t *testing.T) {
	every := func(n, length, step int) iter.Seq2[int, int] {
		return func(yield func(off, end int) bool) {
			for i := 0; i < n && yield(1000+i*step, 1000+i*step+length); i++ {
			}
		}
	}
	for name, c := range map[string]struct {
		ranges iter.Seq2[int, int]
		want   bool
	}{
		"a small file":        {every(1, 5000, 0), false},
		"long runs":           {every(3, 20*mib, 21*mib), false},
		"gaps within a block": {every(100, 100_000, 130_000), false},
		"scraps":              {every(100, 100_000, 400_000), true},
	} {
		if Scattered(c.ranges) != c.want {
			t.Errorf("%s: scattered is not %v", name, c.want)
		}
	}
}

func TestOriginSendsScrapsOnceAndNothingBetweenThem(t *testing.T) {
	r := newRig(t)
	nodes, s := r.joinMany(3, 256*mib), r.store(3*shareLen)
	var readers sync.WaitGroup
	for _, n := range nodes {
		readers.Go(func() { n.ExpectFrames(r.ctx, s.ref, s.scraps) })
		readers.Go(func() { n.pullScraps(s) })
	}
	readers.Wait()
	r.wantSent(nodes[0].pullScraps(s))
}

func TestScrapsAreCutFromTheOwnersStripes(t *testing.T) {
	r := newRig(t)
	nodes := r.joinMany(2, 256*mib)
	s := r.ownedBy(nodes[0], shareLen)
	must.Do(nodes[1].Warm(r.ctx, s.ref, 0, len(s.body)))
	nodes[0].pullScraps(s)
	nodes[1].pullScraps(s)
	r.wantSent(shareLen)
}

func TestScrapsAreCheckedOnDiskAndBetweenGateways(t *testing.T) {
	r := newRig(t)
	n, s := r.join(MinSize), r.store(shareLen)
	total := n.pullScraps(s)
	n.settle()
	n = r.restart(n, MinSize)
	n.pullScraps(s)
	r.wantSent(total)

	for _, path := range must.Get(filepath.Glob(filepath.Join(string(n.disk), "*"))) {
		data := must.Get(os.ReadFile(path))
		data[len(data)/2] ^= 1
		must.Do(os.WriteFile(path, data, 0o600))
	}
	n = r.restart(n, MinSize)
	n.pullScraps(s)
	r.wantSent(2 * total)

	flip := func(w http.ResponseWriter, _ *http.Request) http.ResponseWriter {
		return &spoiler{w, 50_000, func(b []byte) []byte { b[len(b)/2] ^= 4; return b }}
	}
	n.fault.Store(&flip)
	other := r.join(MinSize)
	other.pullScraps(r.ownedBy(n, shareLen))
}
