package catalog

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"granary/internal/format/xet"
)

const (
	prefetchers   = 8
	prefetchLeast = 8 // rows for each
)

// prefetch reads rows that the command is about to need, several at once. A large
// file's rows are scattered over the disk, and commands run one at a time, so
// reading them in turn would hold up every other command. It changes no result,
// and is not charged: the reads that follow are.
func (tx *Tx) prefetch(keys [][]byte) {
	keys = slices.DeleteFunc(keys, func(k []byte) bool { _, ok := tx.rows[string(k)]; return ok })
	workers := min(prefetchers, len(keys)/prefetchLeast)
	if workers < 2 {
		return
	}
	slices.SortFunc(keys, bytes.Compare) // each worker then only seeks forward
	values, errs := make([][]byte, len(keys)), make([]error, workers)
	var wg sync.WaitGroup
	for w := range workers {
		it, err := tx.reader.NewIter(nil) // a batch is not safe to share, but its iterators are independent
		check(err)
		wg.Go(func() {
			for i := w * len(keys) / workers; i < (w+1)*len(keys)/workers && errs[w] == nil; i++ {
				if it.SeekPrefixGE(keys[i]) {
					values[i] = slices.Clone(it.Value())
				}
				errs[w] = it.Error()
			}
			errs[w] = errors.Join(errs[w], it.Close())
		})
	}
	wg.Wait()
	check(errors.Join(errs...))
	for i, k := range keys {
		tx.rows[string(k)] = values[i]
	}
}

// prefetchRecipe reads ahead the rows of a file's bundles and samples. The caller
// goes on to use them all, so it is stopped here if it cannot afford to.
func (tx *Tx) prefetchRecipe(repo RepoID, r Recipe) {
	tx.expect(len(r.Bundles) + len(r.Samples))
	var keys [][]byte
	for _, hash := range r.Bundles {
		keys = append(keys, bundles.full(hash[:]))
	}
	for _, s := range r.Samples {
		keys = append(keys, samples.full(key{}.u64(s).u64(uint64(repo))))
	}
	tx.prefetch(keys)
}

// prefetchGenerations reads ahead the bundles' current generations.
func (tx *Tx) prefetchGenerations(hashes []xet.Hash) {
	tx.expect(2 * len(hashes))
	keys := make([][]byte, len(hashes))
	for i, hash := range hashes {
		var b bundleRow
		if raw := tx.load(bundles.full(hash[:])); raw != nil {
			check(Unmarshal(raw, &b))
		}
		keys[i] = generations.full(key{}.u64(b.Gen))
	}
	tx.prefetch(keys)
}
