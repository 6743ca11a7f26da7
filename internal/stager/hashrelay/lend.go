package hashrelay

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"granary/internal/format/bundle"
)

// A gateway has a new bundle in memory well before three stagers have it, above all if their links are slow. A push's last
// bundles come at its very end, and no file that starts in them can be hashed until they are read. So the gateway lends
// the bundle to its own worker, and legs go there while it is being staged.
//
// A bundle that is stored as a patch stays lent for as long as its memory is idle. If its base's keeper fails, any other stager
// would have to wait for the hosts, although the client has sent every byte.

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

// Lend lets the worker read a checked bundle until end is called. It does not use body after that. The table is that of
// body, whose frames need not be those of the stored generation.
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

// table returns the table of a lent bundle, or nil.
func (ls *loans) table(ref bundle.Ref) bundle.Table {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	if i := slices.IndexFunc(ls.all, func(l *loan) bool { return l.ref == ref }); i >= 0 {
		return ls.all[i].table
	}
	return nil
}

// read fills a fetch, and reports whether its bundle is still lent with the same frames.
func (ls *loans) read(f *fetch) bool {
	ls.mu.RLock()
	defer ls.mu.RUnlock()
	i := slices.IndexFunc(ls.all, func(l *loan) bool { return l.ref == f.ref && bytes.Equal(l.table, f.table) })
	if i >= 0 {
		copy(f.data, ls.all[i].body[f.off:])
	}
	return i >= 0
}
