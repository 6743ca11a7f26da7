package pack

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// BenchmarkAdopt times the kinds of step that a run has. About 2% of the weights change in each.
func BenchmarkAdopt(b *testing.B) {
	const n, deepest = 60 << 20, 5
	rng, master, all := rand.New(rand.NewPCG(1, 1)), make([]float32, n/2), Memory{}
	var saved [][]byte
	var versions []xet.Hash
	train := func(by float64) {
		data := make([]byte, 0, n)
		for i := range master {
			master[i] += float32(by * rng.NormFloat64())
			data = binary.LittleEndian.AppendUint16(data, uint16(math.Float32bits(master[i])>>16))
		}
		saved, versions = append(saved, data), append(versions, all.store(data).Bundle)
	}
	against := func(version int) patch.Plan {
		return patch.Plan{{Len: n, Kind: patch.BFloat16, Base: versions[version].String()}}
	}
	train(0.02)
	train(6e-7)
	indexes := []map[xet.Hash]*Index{nil, all.patched(all, versions[1], against(0))}
	for depth := 2; depth <= deepest+1; depth++ {
		train(4e-7)
		indexes = append(indexes, all.patched(leaningOn{all, indexes[depth-1]}, versions[depth], against(depth-1)))
	}

	into := make([]byte, n)
	for _, c := range []struct {
		name       string
		previous   int // its depth
		leansOn    int
		isInMemory bool
	}{
		{"first", 0, 0, false},
		{"kept/from memory", 2, 2, true},
		{"kept/depth 2", 2, 2, false},
		{"kept/depth 5", deepest, deepest, false},
		{"on the intermediate/from memory", 2, 1, true},
		{"on the intermediate/depth 2", 2, 1, false},
		{"on the base/from memory", deepest, 0, true},
		{"on the base/depth 5", deepest, 0, false},
	} {
		step, previous := versions[c.previous+1], versions[c.previous]
		m, sent := Maker{Source: leaningOn{all, indexes[c.leansOn]}}, all.send(step, against(c.previous))
		if c.isInMemory {
			m.Known, m.Into = Known{previous: {indexes[c.previous][previous].Table, saved[c.previous]}}, func() []byte { return into }
		}
		b.Run(c.name, func(b *testing.B) {
			for b.SetBytes(n); b.Loop(); {
				member := must.Get(m.Adopt(step, sent, indexes[c.previous], against(c.leansOn)))
				b.ReportMetric(float64(member.Len())/n, "share")
			}
		})
	}
}
