package hashrelay

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

const (
	// shortTerm is the size below which it is quicker to bring a term's bytes to the state than the state to the bytes,
	// because the bytes can travel ahead.
	shortTerm = 256 << 10

	// These are the limits of a leg.
	maxLegSize    = xet.MaxBundleDecoded + 16<<20
	maxLegTerms   = 256
	maxLegBundles = 16
)

// Plan cuts a file into legs. A leg belongs to the bundle of its first term, and ends before the next term of another
// bundle that is not short. That rule looks only a little way back, so two plans for the same bytes cut them in mostly
// the same places, and can use each other's states.
type Plan struct {
	repo   catalog.RepoID
	chunks hash.Hash // of the repository's id, and then of every chunk's hash so far
	legs   []Leg
	open   Leg
	size   int64 // of the open leg, counting each term as stored or as decoded, whichever is more
}

// NewPlan starts the plan for a file of a repository.
func NewPlan(repo catalog.RepoID) *Plan {
	p := &Plan{repo: repo, chunks: sha256.New()}
	p.chunks.Write(binary.BigEndian.AppendUint64(nil, uint64(repo)))
	return p
}

// Add appends chunks [start, end) of a bundle to the file.
func (p *Plan) Add(ref bundle.Ref, table bundle.Table, start, end int) {
	size := table.DecodedOffset(end) - table.DecodedOffset(start)
	// A client can make frames far longer than their chunks, and it is frames that a worker holds in memory.
	weight := max(size, table.Offset(end)-table.Offset(start))
	index := slices.Index(p.open.Refs, ref)
	full := p.size+int64(weight) > maxLegSize || len(p.open.Terms) == maxLegTerms || index < 0 && len(p.open.Refs) == maxLegBundles
	if full || index != 0 && weight >= shortTerm {
		p.cut()
		index = -1
	}
	// A patched bundle has only uncompressed frames.
	if n := table.Chunks(); len(p.open.Refs) == 0 && table.Offset(n) != table.DecodedOffset(n)+n*xet.FrameHeaderLen {
		p.open.near = ref.Gen
	}
	if index < 0 {
		index, p.open.Refs = len(p.open.Refs), append(p.open.Refs, ref)
	}
	p.open.Terms = append(p.open.Terms, files.Term{Bundle: uint32(index), Start: uint32(start), End: uint32(end), Size: uint32(size)})
	p.open.offsets = append(p.open.offsets, table.DecodedOffset(start))
	p.size += int64(weight)
	var chunk xet.Hash
	for c := start; c < end; c++ {
		chunk = table.Hash(c)
		p.chunks.Write(chunk[:])
	}
}

func (p *Plan) cut() {
	if len(p.open.Terms) > 0 {
		p.open.Repo, p.open.End = p.repo, Mark(p.chunks.Sum(nil))
		p.legs, p.open, p.size = append(p.legs, p.open), Leg{}, 0
	}
}

// Legs returns the legs for all that has been added since the last call.
func (p *Plan) Legs() (legs []Leg) {
	p.cut()
	legs, p.legs = p.legs, nil
	return legs
}
