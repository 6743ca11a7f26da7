package fileread

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/memory"
)

// termListID identifies a stored term list. The file's SHA-256 is not enough, since the same file can be stored with
// other terms. So it also has the first term of the list's own bytes, and the hash of the bundle in which they end.
type termListID struct {
	file  catalog.SHA256
	first files.Term
	last  [32]byte
}

// Layout returns the file's terms, reading the list from its bundles if it is not in the catalog.
// Callers share the terms and must not modify them.
func (r *Reader) Layout(ctx context.Context, f files.Located) (l Layout, err error) {
	l = (Layout{f.Refs, f.Terms})
	if f.Indirect {
		l.Terms, err = r.storedTerms(ctx, f)
	}
	return l, err
}

func (r *Reader) storedTerms(ctx context.Context, f files.Located) ([]files.Term, error) {
	id := termListID{f.SHA256, f.Terms[0], f.Bundles[f.Terms[len(f.Terms)-1].Bundle]}
	if terms, ok := r.termLists.Get(id); ok {
		return terms, nil
	}
	var raw bytes.Buffer
	list := Layout{f.Refs, f.Terms}
	if err := r.Copy(ctx, &raw, list, 0, list.Size()); err != nil {
		return nil, err
	}
	terms, err := files.DecodeTerms(raw.Bytes())
	if err != nil {
		return nil, fmt.Errorf("file %s: %w", f.SHA256, err)
	}
	r.termLists.Add(id, terms)
	return terms, nil
}

// tablesAtOnce is the most chunk tables that EachTerm has in memory at one time.
const tablesAtOnce = 128

// EachTerm visits the terms in order, each with its index and its bundle's chunk table.
func (r *Reader) EachTerm(ctx context.Context, l Layout, visit func(i int, table bundle.Table) error) error {
	for from := 0; from < len(l.Terms); {
		tables, to := map[uint32]*bundle.Table{}, from
		g, loading := errgroup.WithContext(ctx)
		for ; to < len(l.Terms) && len(tables) < tablesAtOnce; to++ {
			if b := l.Terms[to].Bundle; tables[b] == nil {
				table := new(bundle.Table)
				tables[b] = table
				g.Go(func() (err error) {
					*table, err = r.cache.Table(loading, l.Refs[b])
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

// Joined returns the layout of the files one after another, with each bundle listed once.
func (r *Reader) Joined(ctx context.Context, files []files.Located) (all Layout, _ error) {
	if err := memory.Begin(ctx, TermsMemory(files)); err != nil {
		return Layout{}, err
	}
	indexes := map[uint64]uint32{}
	for _, f := range files {
		l, err := r.Layout(ctx, f)
		if err != nil {
			return Layout{}, err
		}
		for _, t := range l.Terms {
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

// TermsMemory is the memory that the files' terms take after Joined, including one sorted copy.
func TermsMemory(files []files.Located) (n int64) {
	const perTerm, perBundle, leastEncodedTerm = 64, 160, 8
	for _, f := range files {
		terms := int64(len(f.Terms))
		if f.Indirect {
			terms = Layout{Terms: f.Terms}.Size() / leastEncodedTerm
		}
		n += perTerm*terms + perBundle*int64(len(f.Bundles))
	}
	return n
}

// MostTablesMemory is the most that TablesMemory can be.
const MostTablesMemory = tablesAtOnce * bundle.MaxTableLen

// TablesMemory is the most memory that EachTerm takes for these bundles' chunk tables.
func TablesMemory(refs []bundle.Ref) int64 {
	var all, largest int64
	for _, ref := range refs {
		all, largest = all+int64(ref.TableLen), max(largest, int64(ref.TableLen))
	}
	return min(all, tablesAtOnce*largest, MostTablesMemory)
}
