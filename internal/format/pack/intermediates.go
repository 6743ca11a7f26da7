package pack

// A patch may lean on a patched bundle whose own bases are plain, which is called an intermediate. The index then says
// where the intermediate's patch lies, so the bundle can be rebuilt from ordinary bundles alone, whatever becomes of the
// intermediate itself.

import (
	"maps"
	"sync/atomic"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

// MaxIntermediates is the most of a bundle's bases that may be patched.
const MaxIntermediates = 8

var errTooDeep = corrupt("an intermediate leans on another")

// Site says where a patch lies.
type Site struct {
	Pack  xet.Hash
	Place Place
}

// intermediate is a patched base. Its index is read only when its bytes are wanted, since many callers want only a table.
type intermediate struct {
	site  Site
	index atomic.Pointer[Index]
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

// WithPlain returns an Index that reads some of the intermediates as it does plain bases, and so needs none of their carriers.
func (x *Index) WithPlain(hashes []xet.Hash) *Index {
	plain := *x
	plain.intermediates = maps.Clone(x.intermediates)
	for _, hash := range hashes {
		delete(plain.intermediates, hash)
	}
	return &plain
}

// sitesOf says where the patches lie of those bases that src has patched.
func sitesOf(src Source, bases []Base) (map[xet.Hash]Site, error) {
	sites := map[xet.Hash]Site{}
	for _, b := range bases {
		if x, err := src.Index(b.Hash); err != nil {
			return nil, err
		} else if x != nil {
			sites[b.Hash] = x.Site()
		}
	}
	return sites, nil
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
	} else if len(x.intermediates) > 0 {
		return nil, errTooDeep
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

// addPlain adds to needs the chunks of plain bundles that it takes to read the segments' bases.
func addPlain(needs []Base, src Source, segments []patch.Segment) ([]Base, error) {
	bases, err := addBases(nil, src, segments)
	if err != nil {
		return nil, err
	}
	for _, b := range bases {
		x, err := src.Index(b.Hash)
		for from, to := range b.Chunks.Runs() {
			if x == nil {
				needs = addChunks(needs, b.Hash, from, to)
			} else if err == nil {
				needs, err = x.addNeeds(needs, src, from, to)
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
		case opened == nil || named == nil || named.site != opened.Site():
			return corrupt("the packed layout has another patch for bundle %s than was checked", b.Hash)
		case len(opened.intermediates) > 0:
			return errTooDeep
		default:
			named.index.Store(opened)
		}
	}
	return nil
}
