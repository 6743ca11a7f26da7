package pack

// A patch may lean on a patched bundle, which is called an intermediate. The index then says where the intermediate's patch
// lies, so the bundle can be rebuilt from ordinary bundles alone, whatever becomes of the intermediate itself.
//
// A patch's depth is one more than that of its deepest base, and a plain bundle has none. An intermediate that is deeper than one
// must be its patch's only one. So a deep patch is the end of a chain, and a reader opens few indexes.

import (
	"cmp"
	"slices"
	"sync/atomic"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

const (
	// MaxIntermediates is the most of a bundle's bases that may be patched.
	MaxIntermediates = 8
	// MaxDepth is the most patches that are applied in turn to rebuild a bundle.
	MaxDepth = 8
)

// Site says where a patch lies.
type Site struct {
	Pack  xet.Hash
	Place Place
}

// intermediate is a patched base. Its index is read only when its bytes are wanted, since many callers want only a table.
type intermediate struct {
	site  Site
	depth int
	plain []xet.Hash // see WithPlain
	index atomic.Pointer[Index]
}

// Depth is how many patches are applied in turn to rebuild the bundle.
func (x *Index) Depth() int { return x.depth }

// IsOpen reports whether the indexes of its intermediates have been read, at every depth.
func (x *Index) IsOpen() bool {
	for _, i := range x.intermediates {
		if inner := i.index.Load(); inner == nil || !inner.IsOpen() {
			return false
		}
	}
	return true
}

// Intermediates opens those of the bundle's bases that are patched. After an error, the ones that it could not open are nil.
func (x *Index) Intermediates(src Source) (opened map[xet.Hash]*Index, failure error) {
	opened = map[xet.Hash]*Index{}
	for hash := range x.intermediates {
		inner, err := x.Over(src).Index(hash)
		opened[hash], failure = inner, cmp.Or(failure, err)
	}
	return opened, failure
}

// Site says where the bundle's own patch lies.
func (x *Index) Site() Site { return Site{x.pack, x.place} }

// SiteOf says where the patch of one of the bundle's bases lies. It reports false for a plain base.
func (x *Index) SiteOf(base xet.Hash) (Site, bool) {
	if i := x.intermediates[base]; i != nil {
		return i.site, true
	}
	return Site{}, false
}

// WithPlain returns an Index that reads some intermediates, at any depth, as it does plain bases, and so needs none of their carriers.
func (x *Index) WithPlain(hashes []xet.Hash) *Index {
	plain := *x
	plain.intermediates = map[xet.Hash]*intermediate{}
	for hash, i := range x.intermediates {
		if slices.Contains(hashes, hash) {
			continue
		}
		plain.intermediates[hash] = &intermediate{site: i.site, depth: i.depth, plain: slices.Concat(i.plain, hashes)}
		if opened := i.index.Load(); opened != nil {
			plain.intermediates[hash].index.Store(opened.WithPlain(hashes))
		}
	}
	return &plain
}

// patchedAmong returns the indexes of those bases that src has patched.
func patchedAmong(src Source, bases []Base) (map[xet.Hash]*Index, error) {
	patched := map[xet.Hash]*Index{}
	for _, b := range bases {
		if x, err := src.Index(b.Hash); err != nil {
			return nil, err
		} else if x != nil {
			patched[b.Hash] = x
		}
	}
	return patched, nil
}

// Over returns a Source that has the bundle's bases as they were when it was coded. It reads only plain bundles from src.
func (x *Index) Over(src Source) Source { return over{src, x} }

type over struct {
	Source
	outer *Index
}

func (o over) Index(hash xet.Hash) (*Index, error) {
	i := o.outer.intermediates[hash]
	if i == nil {
		return nil, nil
	} else if x := i.index.Load(); x != nil {
		return x, nil
	}
	x, err := open(o.Source, i.site.Pack, i.site.Place)
	if err != nil {
		return nil, err
	} else if x.depth != i.depth {
		return nil, corrupt("the patch of bundle %s has another depth than its dependant says", hash)
	} else if i.plain != nil {
		x = x.WithPlain(i.plain)
	}
	i.index.Store(x)
	return x, nil
}

// tableOf takes an intermediate's table from its index, since the bundle itself may be gone.
func tableOf(src Source, hash xet.Hash) (bundle.Table, error) {
	x, err := src.Index(hash)
	if err != nil {
		return nil, err
	} else if x != nil {
		return x.Table, nil
	}
	return src.Table(hash)
}

// addPlain adds to needs the chunks of plain bundles that it takes to read those of the segments' bases that are not known.
func addPlain(needs []Base, src Source, segments []patch.Segment, known Known) ([]Base, error) {
	bases, err := addBases(nil, src, segments)
	if err != nil {
		return nil, err
	}
	for _, b := range slices.DeleteFunc(bases, func(b Base) bool { return known.has(b.Hash) }) {
		x, err := src.Index(b.Hash)
		for from, to := range b.Chunks.Runs() {
			if x == nil {
				needs = addChunks(needs, b.Hash, from, to)
			} else if err == nil {
				needs, err = x.addNeeds(needs, src, from, to, known)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return needs, nil
}

// shareIntermediates gives a new index the intermediates that src has open. It fails unless the index names just those patches.
func (x *Index) shareIntermediates(src Source) error {
	for _, b := range x.Bases {
		opened, err := src.Index(b.Hash)
		named := x.intermediates[b.Hash]
		switch {
		case err != nil:
			return err
		case opened == nil && named == nil:
		case opened == nil || named == nil || named.site != opened.Site() || named.depth != opened.depth:
			return corrupt("the packed layout has another patch for bundle %s than was checked", b.Hash)
		default:
			named.index.Store(opened)
		}
	}
	return nil
}
