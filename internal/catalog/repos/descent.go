package repos

import (
	"maps"
	"slices"

	"granary/internal/catalog"
)

// A descent is one bounded step down a repository's objects, to release or to copy them.
//
// Between steps the objects still to visit wait in a table. Within a step they
// are on a stack, and counts change in memory. Going depth first visits a commit's
// pages and then its parent's, which name nearly the same things, so most counts
// are written once for many changes. Taking the table in its own order, which is
// by hash, and writing every change was several times slower.
type descent struct {
	tx      *catalog.Tx
	repo    catalog.RepoID
	waiting catalog.Table[struct{}]
	stack   []object
	counts  map[string]int64 // by object
	visits  int
}

const descentVisits = 1024

func newDescent(tx *catalog.Tx, repo catalog.RepoID, waiting catalog.Table[struct{}]) *descent {
	return &descent{tx: tx, repo: repo, waiting: waiting, counts: map[string]int64{}}
}

func (d *descent) spent() bool {
	return d.tx.Spent() || len(d.counts) >= catalog.StepWrites || d.visits >= descentVisits
}

// add changes an object's count and returns the new one.
func (d *descent) add(o object, delta int64) int64 {
	n, ok := d.counts[string(o)]
	if !ok {
		t, k := o.counter(d.repo)
		n, _ = t.Get(d.tx.View, k)
	}
	n += delta
	if n < 0 {
		panic("catalog: released an object that nothing holds")
	}
	d.counts[string(o)] = n
	return n
}

// run visits waiting objects, and those that visit pushes, until the step is
// spent. An object waits again if its visit says so. run reports whether any wait.
func (d *descent) run(visit func(object) (again bool)) (more bool) {
	var later []object
	for k := range d.waiting.Scan(d.tx.View, catalog.IDKey(d.repo), nil) {
		if more = d.spent(); more {
			break
		}
		d.waiting.Delete(d.tx, k)
		for d.stack = append(d.stack, object(k[8:])); len(d.stack) > 0 && !d.spent(); d.visits++ {
			o := d.stack[len(d.stack)-1]
			d.stack = d.stack[:len(d.stack)-1]
			if visit(o) {
				later = append(later, o)
			}
		}
	}
	later = append(later, d.stack...)
	for _, o := range later {
		d.waiting.Put(d.tx, catalog.IDKey(d.repo).Bytes(o), struct{}{})
	}
	for _, o := range slices.Sorted(maps.Keys(d.counts)) {
		if t, k := object(o).counter(d.repo); d.counts[o] == 0 {
			t.Delete(d.tx, k)
		} else {
			t.Put(d.tx, k, d.counts[o])
		}
	}
	return more || len(later) > 0
}
