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

// BenchmarkAdopt times the usual step of a run, whose previous version leans on an intermediate. About 2% of its weights change.
func BenchmarkAdopt(b *testing.B) {
	const n = 60 << 20
	rng, master, all := rand.New(rand.NewPCG(1, 1)), make([]float32, n/2), Memory{}
	train := func(by float64) xet.Hash {
		saved := make([]byte, 0, n)
		for i := range master {
			master[i] += float32(by * rng.NormFloat64())
			saved = binary.LittleEndian.AppendUint16(saved, uint16(math.Float32bits(master[i])>>16))
		}
		return all.store(saved).Bundle
	}
	against := func(hash xet.Hash) patch.Plan { return patch.Plan{{Len: n, Kind: patch.BFloat16, Base: hash.String()}} }
	base, intermediate, previous, step := train(0.02), train(6e-7), train(4e-7), train(4e-7)
	src := leaningOn{all, all.patched(all, intermediate, against(base))}
	sent, indexes := all.send(step, against(previous)), all.patched(src, previous, against(intermediate))
	for b.SetBytes(n); b.Loop(); {
		member := must.Get(Maker{Source: src}.Adopt(step, sent, indexes, against(intermediate)))
		b.ReportMetric(float64(member.Len())/n, "share")
	}
}
