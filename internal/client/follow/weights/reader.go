package weights

// This file keeps track of what each reader has applied.

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"sync"

	"granary/internal/client/follow/changes"
)

// backlog is what has changed between some version and the live one. The readers that have that version share it.
type backlog struct {
	commit  string // empty for readers that have nothing
	isAll   bool
	changed []changes.Set // for each live tensor, or nil if there has been no other version
	update  *sharedUpdate // nil until a reader asks for it
}

// sharedUpdate is written once for all the readers that have one backlog.
type sharedUpdate struct {
	get   func() (*Update, error)
	users int // the backlog, and each reader that is being sent it
}

// leave frees the update with its last user, by when it has been written. The caller has locked mu.
func (s *sharedUpdate) leave() {
	s.users--
	if s.users == 0 {
		u, _ := s.get()
		u.close()
	}
}

// add takes the result of version.since.
func (b *backlog) add(changed []changes.Set) {
	b.forgetUpdate()
	switch {
	case b.isAll || changed == nil:
		b.isAll, b.changed = true, nil
	case b.changed == nil:
		b.changed = changed
	default:
		both := make([]changes.Set, len(changed))
		_ = onAllCores(len(both), func(i int) error {
			both[i] = b.changed[i].Union(changed[i])
			return nil
		})
		b.changed = both
	}
}

func (b *backlog) forgetUpdate() {
	if b.update != nil {
		b.update.leave()
		b.update = nil
	}
}

// backlogs yields each backlog that a reader has, once. The caller has locked mu.
func (c *Copy) backlogs() iter.Seq[*backlog] {
	all := map[*backlog]bool{}
	for r := range c.readers {
		all[r.applied], all[r.offered] = true, true
	}
	return maps.Keys(all)
}

// Reader is a process that has a model. It is for one goroutine at a time.
type Reader struct {
	copy             *Copy
	applied, offered *backlog // since the last update that it has applied, and since the last that it was given
	loan             []*file
	refusal          error // why it has not applied the offered update, if it has said so
	hasGivenUp       bool  // it has asked for the one after that
}

// NewReader returns a reader that has nothing yet.
func (c *Copy) NewReader() *Reader {
	c.mu.Lock()
	defer c.mu.Unlock()
	nothing := &backlog{isAll: true}
	r := &Reader{copy: c, applied: nothing, offered: nothing}
	c.readers[r] = true
	return r
}

// change runs do with the copy locked. It then frees what only this reader needed, and wakes those who wait for it.
func (r *Reader) change(do func()) {
	r.copy.mu.Lock()
	defer r.copy.mu.Unlock()
	had := r.applied
	do()
	isNeeded := false
	for other := range r.copy.readers {
		isNeeded = isNeeded || other.applied == had
	}
	if !isNeeded {
		had.forgetUpdate()
	}
	r.copy.tell()
}

// Next waits until another commit is live than the last update's, and calls send with all that the reader has not applied. If that
// IsLent, the live files stay as they are until the next call of any method but Refused.
func (r *Reader) Next(ctx context.Context, send func(*Update) error) error {
	r.change(func() {
		r.endLoan()
		r.hasGivenUp = true
	})
	shared, err := r.awaitNext(ctx)
	if err != nil {
		return err
	}
	u, err := shared.get()
	if err == nil {
		err = send(u)
	}
	r.change(func() {
		shared.leave()
		if err != nil || !u.IsLent {
			r.endLoan()
		}
	})
	return err
}

func (r *Reader) awaitNext(ctx context.Context) (*sharedUpdate, error) {
	c := r.copy
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.await(ctx, func() bool { return c.isReady && c.live.commit != r.offered.commit }); err != nil {
		return nil, err
	}
	live, b := c.live, r.applied
	r.offered, r.refusal, r.hasGivenUp = live.after, nil, false
	r.beginLoan()
	if b.update == nil {
		changed := b.changed
		b.update = &sharedUpdate{sync.OnceValues(func() (*Update, error) { return live.update(changed) }), 1}
	}
	b.update.users++
	return b.update, nil
}

func (r *Reader) beginLoan() {
	r.loan = r.copy.live.files
	for _, f := range r.loan {
		f.loans++
	}
}

func (r *Reader) endLoan() {
	for _, f := range r.loan {
		f.endLoan()
	}
	r.loan = nil
}

// Applied says that the model has the last update.
func (r *Reader) Applied() {
	r.change(func() {
		r.endLoan()
		r.applied, r.refusal = r.offered, nil
	})
}

// Refused says why the model could not take the last update. That counts once the reader gives it up, since it may yet build another model.
func (r *Reader) Refused(why string) { r.change(func() { r.refusal = errors.New(why) }) }

// Missed says that some model lacks an update that another has applied. The next update then has every tensor.
func (r *Reader) Missed() {
	r.change(func() { r.applied = &backlog{commit: r.applied.commit, isAll: true} })
}

// BorrowAgain lends the last update's files once more, and reports whether they are still as they were.
func (r *Reader) BorrowAgain() (ok bool) {
	r.change(func() {
		if ok = r.copy.isReady && r.copy.live.after == r.offered; ok && r.loan == nil {
			r.beginLoan()
		}
	})
	return ok
}

// Close forgets the reader. It returns its refusal of the last update, if that stands.
func (r *Reader) Close() error {
	r.change(func() {
		r.endLoan()
		delete(r.copy.readers, r)
	})
	return r.refusal
}

// AwaitApplied waits until there are readers and each has applied the commit. It fails if one has refused it.
func (c *Copy) AwaitApplied(ctx context.Context, commit string) (refusal error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	err := c.await(ctx, func() bool {
		allHaveIt := len(c.readers) > 0
		for r := range c.readers {
			allHaveIt = allHaveIt && r.applied.commit == commit && r.offered.commit == commit
			if r.offered.commit == commit && r.hasGivenUp && r.refusal != nil {
				refusal = r.refusal
			}
		}
		return allHaveIt || refusal != nil
	})
	return cmp.Or(err, refusal)
}
