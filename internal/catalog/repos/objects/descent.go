package objects

import (
	"maps"
	"slices"

	"granary/internal/catalog"
)

// ReleaseStep removes queued objects until the step is spent, and reports whether any are left. remove deletes an
// object's contents and returns the objects that it referred to. Those are removed in turn if nothing else refers to them.
// remove is also told the request to which the object is attributed, or zero.
func ReleaseStep(tx *catalog.Tx, repo catalog.RepoID, remove func(o Object, request uint64) (children []Object)) (more bool) {
	d := newDescent(tx, repo, unreferenced)
	d.notesLeft = tx.Has(catalog.ReleasesNoteWhatStays)
	return d.run(func(o Object) bool {
		if k := catalog.IDKey(repo).Bytes(o); left.Has(tx.View, k) {
			left.Delete(tx, k)
		}
		for _, child := range remove(o, d.origin.Request) {
			if d.add(child, -1) == 0 {
				d.stack = append(d.stack, child)
			}
		}
		return false
	})
}

// QueueForCopy adds a reference to an object that a duplicate does not have yet, and queues the object for CopyStep.
func QueueForCopy(tx *catalog.Tx, duplicate catalog.RepoID, o Object) {
	Retain(tx, duplicate, o)
	uncopied.Put(tx, catalog.IDKey(duplicate).Bytes(o), queued{})
}

// CopyStep copies queued objects until the step is spent, and reports whether any are left. store copies an object's
// contents to the duplicate and returns the objects that it refers to, which are copied in turn unless the duplicate has
// them already. If store asks for a retry, the object stays queued for the next step.
func CopyStep(tx *catalog.Tx, duplicate catalog.RepoID, store func(Object) (children []Object, retry bool)) (more bool) {
	d := newDescent(tx, duplicate, uncopied)
	return d.run(func(o Object) bool {
		children, retry := store(o)
		for _, child := range children {
			if d.add(child, +1) == 1 {
				d.stack = append(d.stack, child)
			}
		}
		return retry
	})
}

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
	waiting catalog.Table[queued]
	stack   []Object
	origin  queued           // the row of the waiting object from which everything on the stack descends
	counts  map[string]int64 // by object
	staying int              // how many of those are above zero
	visits  int
	// notesLeft is set if each object that keeps some of its references also gets a row in left.
	notesLeft bool
}

// descentVisits is the most objects that one step visits.
const descentVisits = 1024

func newDescent(tx *catalog.Tx, repo catalog.RepoID, waiting catalog.Table[queued]) *descent {
	return &descent{tx: tx, repo: repo, waiting: waiting, counts: map[string]int64{}}
}

func (d *descent) spent() bool {
	writes := len(d.counts)
	if d.notesLeft {
		writes += d.staying
	}
	return d.tx.Spent() || writes >= catalog.StepWrites || d.visits >= descentVisits
}

// add changes an object's count and returns the new one.
func (d *descent) add(o Object, delta int64) int64 {
	n, ok := d.counts[string(o)]
	if !ok {
		t, k := o.counter(d.repo)
		n, _ = t.Get(d.tx.View, k)
		d.staying++
	}
	n += delta
	if n == 0 {
		d.staying--
	}
	if n < 0 {
		panic("catalog: released an object that nothing refers to")
	}
	d.counts[string(o)] = n
	return n
}

// run visits the waiting objects, and any that visit pushes on the stack, until the step is spent. It then stores
// the counts and puts the unvisited objects back in the table, with those for which visit returned true.
// It reports whether any objects are still waiting.
func (d *descent) run(visit func(Object) (again bool)) (more bool) {
	var later []Object
	for k, row := range d.waiting.Scan(d.tx.View, catalog.IDKey(d.repo), nil) {
		if d.spent() {
			more = true
			break
		}
		d.waiting.Delete(d.tx, k)
		d.origin = row
		for d.stack = append(d.stack, Object(k[8:])); len(d.stack) > 0 && !d.spent(); d.visits++ {
			o := d.stack[len(d.stack)-1]
			d.stack = d.stack[:len(d.stack)-1]
			if visit(o) {
				later = append(later, o)
			}
		}
	}
	for _, o := range later {
		d.waiting.Put(d.tx, catalog.IDKey(d.repo).Bytes(o), queued{})
	}
	for _, o := range d.stack {
		d.waiting.Put(d.tx, catalog.IDKey(d.repo).Bytes(o), d.origin)
	}
	for _, o := range slices.Sorted(maps.Keys(d.counts)) {
		t, k := Object(o).counter(d.repo)
		if d.counts[o] == 0 {
			t.Delete(d.tx, k)
		} else {
			t.Put(d.tx, k, d.counts[o])
		}
		if d.notesLeft && d.counts[o] > 0 && Object(o).Kind() != Blob {
			left.Put(d.tx, catalog.IDKey(d.repo).Str(o), d.tx.Now)
		}
	}
	return more || len(later)+len(d.stack) > 0
}
