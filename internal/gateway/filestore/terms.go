package filestore

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/format/bundle"
	"granary/internal/gateway/memory"
)

// A term list that is too long for the catalog is stored like a file's bytes:
// this version, then the list in the catalog's encoding.
const termListVersion = 1

// termListID names a stored term list by its content.
type termListID struct {
	file  catalog.SHA256
	first catalog.Term
	last  [32]byte
}

// Terms returns the file's terms, reading the list from its bundles if it is
// not in the catalog. Callers share the result and must not modify it.
func (s *Store) Terms(ctx context.Context, f catalog.Located) ([]catalog.Term, error) {
	if !f.Indirect {
		return f.Terms, nil
	}
	id := termListID{f.SHA256, f.Terms[0], f.Bundles[f.Terms[len(f.Terms)-1].Bundle]}
	if terms, ok := s.termLists.Get(id); ok {
		return terms, nil
	}
	var raw bytes.Buffer
	list := layout{f.Refs, f.Terms}
	if err := s.copyRange(ctx, &raw, list, 0, list.size()); err != nil {
		return nil, err
	}
	if version, _ := raw.ReadByte(); version != termListVersion {
		return nil, fmt.Errorf("the term list of file %s has version %d, which this release cannot read", f.SHA256, version)
	}
	var terms []catalog.Term
	if err := catalog.Unmarshal(raw.Bytes(), &terms); err != nil {
		return nil, err
	}
	s.termLists.Add(id, terms)
	return terms, nil
}

// layout is bytes described as terms, which index refs.
type layout struct {
	Refs  []bundle.Ref
	Terms []catalog.Term
}

func (s *Store) layout(ctx context.Context, f catalog.Located) (layout, error) {
	terms, err := s.Terms(ctx, f)
	return layout{f.Refs, terms}, err
}

func (l layout) size() (n int64) {
	for _, t := range l.Terms {
		n += int64(t.Size)
	}
	return n
}

// within keeps the terms that overlap bytes [from, to), and says where the first one starts.
func (l layout) within(from, to int64) (_ layout, start int64) {
	first := 0
	for ; first < len(l.Terms) && start+int64(l.Terms[first].Size) <= from; first++ {
		start += int64(l.Terms[first].Size)
	}
	last := first
	for end := start; last < len(l.Terms) && end < to; last++ {
		end += int64(l.Terms[last].Size)
	}
	return layout{l.Refs, l.Terms[first:last]}, start
}

// tablesAtOnce bounds the chunk tables that one walk loads together and holds.
const tablesAtOnce = 128

// eachTerm visits the terms in order, each with its index and its bundle's chunk table.
func (s *Store) eachTerm(ctx context.Context, l layout, visit func(i int, table bundle.Table) error) error {
	for from := 0; from < len(l.Terms); {
		tables, to := map[uint32]*bundle.Table{}, from
		g, loading := errgroup.WithContext(ctx)
		for ; to < len(l.Terms) && len(tables) < tablesAtOnce; to++ {
			if b := l.Terms[to].Bundle; tables[b] == nil {
				table := new(bundle.Table)
				tables[b] = table
				g.Go(func() (err error) {
					*table, err = s.Cache.Table(loading, l.Refs[b])
					return err
				})
			}
		}
		if err := g.Wait(); err != nil {
			return err
		}
		for ; from < to; from++ {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := visit(from, *tables[l.Terms[from].Bundle]); err != nil {
				return err
			}
		}
	}
	return nil
}

// joined lays the files end to end, listing each bundle once.
func (s *Store) joined(ctx context.Context, files []catalog.Located) (all layout, _ error) {
	if err := memory.Begin(ctx, joinedMemory(files)); err != nil {
		return layout{}, err
	}
	indexes := map[uint64]uint32{}
	for _, f := range files {
		terms, err := s.Terms(ctx, f)
		if err != nil {
			return layout{}, err
		}
		for _, t := range terms {
			ref := f.Refs[t.Bundle]
			index, ok := indexes[ref.Gen]
			if !ok {
				index, all.Refs = uint32(len(all.Refs)), append(all.Refs, ref)
				indexes[ref.Gen] = index
			}
			t.Bundle = index
			all.Terms = append(all.Terms, t)
		}
	}
	return all, nil
}
