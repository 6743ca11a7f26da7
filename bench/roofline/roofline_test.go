package roofline

import (
	"math"
	"os"
	"testing"

	"granary/internal/must"
)

func TestEveryPassRunsAndLeavesNoFile(t *testing.T) {
	dir := t.TempDir()
	m := must.Get(Measure(1, dir, 1))
	for _, c := range m.Costs {
		if direct := c.Pass == DirectRead || c.Pass == DirectWrite; !(c.CPU > 0 && c.Wall > 0) && !direct {
			t.Errorf("%+v", c)
		}
	}
	if floor := m.CPU(m.HubPush(0.05, true).Uses...); !(floor > 0) || m.Compression < 0.85 || m.Compression > 0.88 {
		t.Errorf("the floor is %v and the compression %v", floor, m.Compression)
	}
	if left := must.Get(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

func TestHubPushAddsUpTheCheapestWays(t *testing.T) {
	m := Machine{Compression: 0.5}
	for pass, cpu := range map[Pass]float64{Check: 100, Hop: 2, TLSHop: 4, NewFile: 7, Overwrite: 1, DirectWrite: math.NaN(), Shards: 9, Code: 2, Seal: 1,
		Decode: 1, ChunkHashes: 1, SHA256: 1, CRC: 0, Read: 0, Copy: 0} {
		m.Costs = append(m.Costs, Cost{Pass: pass, CPU: cpu})
	}
	// A first push has three hashing passes, 2.5 hops, 1.5 overwrites, and 0.5 of coding with 1.5 of sealing.
	const first = 3 + 2.5*2 + 1.5 + 0.5*2 + 1.5
	for _, c := range []struct {
		share float64
		tls   bool
		want  float64
	}{{1, false, first}, {1, true, first + 2.25*2}, {0.25, false, 75 + first/4}} {
		if got := m.CPU(m.HubPush(c.share, c.tls).Uses...); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
