package hashrelay

import (
	"errors"
	"slices"
	"sync"

	"granary/internal/format/bundle"
)

// A gateway has a new bundle in memory well before three stagers have it, above all if their links are slow. A push's last
// bundles come at its very end, and no file that starts in them can be hashed until they are read. So the gateway lends
// the bundle to its own worker, and legs go there while it is being staged.

var errNotLent = errors.New("the bundle is no longer in this gateway's memory")

// loans are the bundles that a worker may read from memory.
type loans struct {
	mu  sync.RWMutex // read-locked while bytes are copied
	all []*loan
}

type loan struct {
	ref   bundle.Ref
	table bundle.Table
	body  []byte
}

// Lend lets the worker read a checked bundle until end is called. It does not use body after that.
func (w *Worker) Lend(ref bundle.Ref, table bundle.Table, body []byte) (end func()) {
	l := &loan{ref, table, body}
	w.loans.mu.Lock()
	defer w.loans.mu.Unlock()
	w.loans.all = append(w.loans.all, l)
	return func() {
		w.loans.mu.Lock()
		defer w.loans.mu.Unlock()
		w.loans.all = slices.DeleteFunc(w.loans.all, func(other *loan) bool { return other == l })
	}
}

// read fills dst with the bytes of a lent bundle from off, and returns its table. It returns nil if the bundle is not lent.
func (ls *loans) read(ref bundle.Ref, off int, dst []byte) bundle.Table {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	for _, l := range ls.all {
		if l.ref == ref {
			copy(dst, l.body[off:])
			return l.table
		}
	}
	return nil
}
