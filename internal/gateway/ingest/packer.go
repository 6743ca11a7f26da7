package ingest

import (
	"context"

	"granary/internal/catalog/files"
	"granary/internal/format/xet"
	"granary/internal/pool"
	"granary/internal/upload"
)

// position says where a chunk lies: in which bundle, and at which index. A bundle's hash is known only once the
// bundle is finished, so its chunks share a pointer to the hash, which is filled in then.
type position struct {
	bundle *xet.Hash
	index  uint32
}

// pendingTerms collects a file's terms while their bundles may still lack a hash. Chunks that follow each other in
// one bundle are joined into one term.
type pendingTerms []pendingTerm

type pendingTerm struct {
	position
	end, size uint32
}

func (s *pendingTerms) add(at position, size int) {
	if n := len(*s) - 1; n >= 0 && (*s)[n].continuedBy(at) {
		(*s)[n].end++
		(*s)[n].size += uint32(size)
		return
	}
	*s = append(*s, pendingTerm{at, at.index + 1, uint32(size)})
}

func (s pendingTerm) continuedBy(at position) bool { return s.bundle == at.bundle && s.end == at.index }

// terms converts to the catalog's form, in which a term names its bundle by an index into a list. It appends the
// bundles that the list lacks, and returns the list and the terms. Every bundle must be finished.
func (s pendingTerms) terms(bundles []xet.Hash) ([]xet.Hash, []files.Term) {
	indexes := map[xet.Hash]uint32{}
	for i, hash := range bundles {
		indexes[hash] = uint32(i)
	}
	terms := make([]files.Term, len(s))
	for i, sp := range s {
		index, ok := indexes[*sp.bundle]
		if !ok {
			index, bundles = uint32(len(bundles)), append(bundles, *sp.bundle)
			indexes[*sp.bundle] = index
		}
		terms[i] = files.Term{Bundle: index, Start: sp.index, End: sp.end, Size: sp.size}
	}
	return bundles, terms
}

// smallBody is the size at which a bundle's body moves to a pooled buffer that has room for the largest bundle.
const smallBody = 1 << 20

// packer collects compressed chunks into a bundle, and stages the bundle when it is full.
type packer struct {
	store *Store
	to    upload.Target
	most  int // the most decoded bytes in one bundle

	hash            *xet.Hash // where the open bundle's hash will go, or nil if no bundle is open
	body            []byte
	release         func() // gives body back to the pool; nil if it is not from there
	chunks, decoded int
	tree            xet.Tree
}

func (p *packer) add(ctx context.Context, hash xet.Hash, frame []byte, size int) (position, error) {
	if p.chunks == xet.MaxBundleChunks || p.decoded+size > p.most {
		if err := p.finish(ctx); err != nil {
			return position{}, err
		}
	}
	if p.hash == nil {
		p.hash = new(xet.Hash)
	}
	if len(p.body)+len(frame) > cap(p.body) && len(p.body) > smallBody {
		var pooled []byte
		pooled, p.release = pool.Bytes(xet.MaxBundleLen)
		p.body = append(pooled[:0], p.body...)
	}
	p.body = append(p.body, frame...)
	p.chunks, p.decoded = p.chunks+1, p.decoded+size
	p.tree.Add(hash, size)
	return position{p.hash, uint32(p.chunks - 1)}, nil
}

// finish stores the open bundle.
func (p *packer) finish(ctx context.Context) error {
	if p.hash == nil {
		return nil
	}
	*p.hash = p.tree.BundleHash()
	err := p.store.putPacked(ctx, p.to, *p.hash, p.body)
	if p.release != nil {
		p.release()
		p.body = nil
	}
	*p = packer{store: p.store, to: p.to, most: p.most, body: p.body[:0]}
	return err
}
