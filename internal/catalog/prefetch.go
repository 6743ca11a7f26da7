package catalog

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"
)

const (
	prefetchers   = 8
	prefetchLeast = 8 // the fewest rows that are worth a worker of their own
)

// Prefetch reads rows that the command is about to need, several at once. A large
// file's rows are scattered over the disk, and commands run one at a time, so
// reading them in turn would hold up every other command. It changes no result,
// and is not charged: the reads that follow are.
func (tx *Tx) Prefetch(keys [][]byte) {
	keys = slices.DeleteFunc(keys, func(k []byte) bool { return tx.draft.inMemory(k) != nil })
	workers := min(prefetchers, len(keys)/prefetchLeast)
	if workers < 2 {
		return
	}
	slices.SortFunc(keys, bytes.Compare) // each worker then only seeks forward
	keys = slices.CompactFunc(keys, bytes.Equal)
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
		tx.draft.addRead(k, values[i])
	}
}

// Prefetching yields the items, and prefetches the rows that keys names for each. It reads only a
// little ahead, since a command may be refused at any item and is not charged for the rest.
func Prefetching[T any](tx *Tx, items []T, keys func(T) [][]byte) iter.Seq[T] {
	const ahead = 256
	return func(yield func(T) bool) {
		for some := range slices.Chunk(items, ahead) {
			var wanted [][]byte
			for _, item := range some {
				wanted = append(wanted, keys(item)...)
			}
			tx.Prefetch(wanted)
			for _, item := range some {
				if !yield(item) {
					return
				}
			}
		}
	}
}

// PeekFrom yields rows from a key on, free of charge. It does not show the command's own writes, and like Peek is only
// for deciding what to prefetch.
func (t Table[V]) PeekFrom(tx *Tx, from Key) iter.Seq2[Key, V] {
	return t.Scan(&View{reader: tx.reader, meta: tx.Meta()}, nil, from)
}

// Peek reads a row free of charge. Its only use is to decide what to prefetch.
func (t Table[V]) Peek(tx *Tx, k Key) V { return decodeRow[V](tx.load(t.RowKey(k))) }
