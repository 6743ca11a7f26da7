package filestore

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/format/bundle"
	"granary/internal/gateway/memory"
)

// RecordMemory is what a file's record takes, as the catalog sends it and decoded.
func RecordMemory(f catalog.Located) int64 {
	return int64(512 + 200*len(f.Bundles) + 32*len(f.Terms) + 17*len(f.Samples))
}

// eachFound answers a FindFiles query for the sums, in order, in as many parts as the
// catalog needs. The request is charged for each part until visit returns.
func (s *Store) eachFound(ctx context.Context, q catalog.FindFiles, visit func([]catalog.Located) error) error {
	const mostPerFile, mostPerAnswer = 14 << 20, 32 << 20 // by MaxFileBundles and QueryBudget
	return remote.InHalves(q.SHA256s, func(sums []catalog.SHA256) error {
		if err := memory.Expect(ctx, min(int64(len(sums))*mostPerFile, mostPerAnswer)); err != nil {
			return err
		}
		q.SHA256s = sums
		found, err := remote.Read(ctx, s.Cluster, q)
		if err != nil {
			return err
		}
		return visit(found)
	})
}

// findAll is eachFound for a caller that keeps the whole answer.
func (s *Store) findAll(ctx context.Context, q catalog.FindFiles) (all []catalog.Located, _ error) {
	err := s.eachFound(ctx, q, func(found []catalog.Located) error {
		var size int64
		for _, f := range found {
			size += RecordMemory(f)
		}
		all = append(all, found...)
		return memory.Use(ctx, size)
	})
	return all, err
}

// joinedMemory is what the files' terms take once they are joined, and sorted in a copy.
func joinedMemory(files []catalog.Located) (n int64) {
	const perTerm, perBundle, leastEncodedTerm = 64, 160, 8
	for _, f := range files {
		terms := int64(len(f.Terms))
		if f.Indirect {
			terms = layout{Terms: f.Terms}.size() / leastEncodedTerm
		}
		n += perTerm*terms + perBundle*int64(len(f.Bundles))
	}
	return n
}

// eachOnce drops the repeats of a file. Each would write the same rows again, and
// the catalog's next scan would have to pass every one of their versions.
func eachOnce(files []catalog.File) []catalog.File {
	seen := make(map[catalog.SHA256]bool, len(files))
	return slices.DeleteFunc(files, func(f catalog.File) bool {
		repeat := seen[f.SHA256]
		seen[f.SHA256] = true
		return repeat
	})
}

// mostTablesMemory is tablesAtOnce chunk tables of the largest size.
const mostTablesMemory = tablesAtOnce * bundle.MaxTableLen

// tablesMemory is the most that eachTerm holds of these bundles' chunk tables.
func tablesMemory(refs []bundle.Ref) int64 {
	var all, largest int64
	for _, ref := range refs {
		all, largest = all+int64(ref.TableLen), max(largest, int64(ref.TableLen))
	}
	return min(all, tablesAtOnce*largest, mostTablesMemory)
}
