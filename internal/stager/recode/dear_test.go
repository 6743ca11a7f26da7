package recode

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog/storage"
	"granary/internal/format/pack"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// inMemory is a leaningSource.
type inMemory struct {
	pack.Memory
	intermediates map[xet.Hash]*pack.Index
}

func (m *inMemory) LeanOn(intermediates map[xet.Hash]*pack.Index) { m.intermediates = intermediates }
func (m *inMemory) Index(hash xet.Hash) (*pack.Index, error)      { return m.intermediates[hash], nil }

func (m *inMemory) store(data []byte) xet.Hash {
	var s pack.Stored
	var tree xet.Tree
	for chunk := range slices.Chunk(data, 64<<10) {
		start := len(s.Body)
		s.Body = xet.AppendUncompressed(s.Body, chunk)
		s.Table = s.Table.Append(xet.ChunkHash(chunk), s.Body[start:], chunk)
		tree.Add(xet.ChunkHash(chunk), len(chunk))
	}
	m.Memory[tree.BundleHash()] = s
	return tree.BundleHash()
}

func TestAVersionLeansOnlyOnWhatIsCheapToRead(t *testing.T) {
	const size = 32 << 20
	src, data := &inMemory{Memory: pack.Memory{}}, make([]byte, size)
	base := src.store(data)
	data[0]++
	previous := src.store(data)
	member := must.Get(pack.Code(src, previous, patch.Plan{{Len: size, Base: base.String()}}))
	p := must.Get(pack.Assemble([]*pack.Member{member}))
	src.Memory[p.Hash] = p.Stored
	index := must.Get(pack.Open(src, member.Ref(1), p.Hash, p.Places[0]))

	for _, c := range []struct {
		shuffledTensorLen, intermediates int
		want                             error
	}{{size / 2, 1, nil}, {128 << 10, 0, nil}, {8 << 10, 0, errNewBase}} {
		var plan patch.Plan
		n := c.shuffledTensorLen
		for place, was := range rand.New(rand.NewPCG(1, 1)).Perm(size / n) {
			plan = plan.Append(patch.Segment{Offset: int64(place * n), Len: n, Base: previous.String(), BaseOffset: int64(was * n)})
		}
		l := Leaning{previous: map[xet.Hash]*pack.Index{previous: index}, bases: map[xet.Hash]storage.Bundle{base: {Ref: src.Memory[base].Table.Ref(1, base)}}}
		err := l.choosePlan(src, plan, func([]xet.Hash) ([]storage.Candidate, error) {
			return []storage.Candidate{{Site: storedSite(index.Site()), MeanCost: 1}}, nil
		})
		if !errors.Is(err, c.want) || len(src.intermediates) != c.intermediates || bytesWithBase(l.Plan) != size {
			t.Errorf("with tensors of %d bytes, %d bytes lean on something, and %d intermediates are used (%v)", n, bytesWithBase(l.Plan), len(src.intermediates), err)
		}
	}
}
