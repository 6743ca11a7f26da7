package fileread

import (
	"context"

	"golang.org/x/sync/errgroup"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/memory"
)

// tablesAtOnce is the most chunk tables that EachTerm has in memory at one time.
const tablesAtOnce = 128

// EachTerm visits the terms in order, each with its index and its bundle's chunk table. The table is that of a later
// generation if the layout's is gone.
func (r *Reader) EachTerm(ctx context.Context, l Layout, visit func(i int, table bundle.Table) error) error {
	type found struct {
		ref   bundle.Ref
		table bundle.Table
	}
	for from := 0; from < len(l.Terms); {
		tables, to := map[uint32]*found{}, from
		g, loading := errgroup.WithContext(ctx)
		for ; to < len(l.Terms) && len(tables) < tablesAtOnce; to++ {
			if b := l.Terms[to].Bundle; tables[b] == nil {
				f := new(found)
				tables[b] = f
				g.Go(func() (err error) {
					f.ref, f.table, err = r.Table(loading, l.Refs[b])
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
			t, f := l.Terms[from], tables[l.Terms[from].Bundle]
			if f.ref != l.Refs[t.Bundle] {
				if err := bundleread.HasChunks(f.table, int(t.Start), int(t.End)); err != nil {
					return err
				}
			}
			if err := visit(from, f.table); err != nil {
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
		err := r.EachPart(ctx, f, 0, f.Size, func(part Layout, _ int64) error {
			for _, t := range part.Terms {
				ref := f.Refs[t.Bundle]
				index, ok := indexes[ref.Gen]
				if !ok {
					index, all.Refs = uint32(len(all.Refs)), append(all.Refs, ref)
					indexes[ref.Gen] = index
				}
				t.Bundle = index
				all.Terms = append(all.Terms, t)
			}
			return nil
		})
		if err != nil {
			return Layout{}, err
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

// DescriptionMemory is the most that a request needs to describe a whole file to a client, whether as a Xet reconstruction or
// as a recipe for granary pull.
func DescriptionMemory(terms, bundles int, size int64) int64 {
	const perTerm, perBundle, sizePerByte, tables = 128, 1152, 24 << 10, 16 * bundle.MaxTableLen
	return perTerm*int64(terms) + perBundle*int64(bundles) + size/sizePerByte + tables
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
