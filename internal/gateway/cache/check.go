package cache

import (
	"context"
	"log/slog"
	"time"

	"granary/internal/format/bundle"
)

// trustedFor is how long a page in memory is served without being checked again. Many readers thus share one check,
// and yet a bit that flips while a page lies unused is caught.
const trustedFor = 10 * time.Second

// pageCheck checks the pages of one bundle against its chunk table.
type pageCheck struct {
	ref   bundle.Ref
	table bundle.Table // not needed for the table's own page
}

// checkFor returns the check for page i. For a page of the body, it loads the table.
func (c *Cache) checkFor(ctx context.Context, ref bundle.Ref, i int) (check pageCheck, err error) {
	check.ref = ref
	if i != tableIndex {
		check.table, err = c.Table(ctx, ref)
	}
	return check, err
}

func (c pageCheck) run(p *page, edges bundle.Edges) (err error) {
	if p.index == tableIndex {
		_, err = bundle.ParseTable(c.ref, p.data)
		return err
	}
	return c.table.CheckRun(c.start(p.index), p.data, edges)
}

func (c pageCheck) start(i int) int { return grid{c.ref, c.table}.start(i) }

// recheck checks a loaded and pinned page again. If the page has changed, it forgets it and returns errRetry.
func (r *reader) recheck(ctx context.Context, p *page) error {
	check, err := r.checkFor(ctx, r.ref, p.index)
	if err != nil {
		return err
	}
	began := time.Now()
	if err = check.run(p, p.edges); err != nil {
		slog.Error("a cached page has changed in memory, so this machine may be faulty", "generation", p.gen, "error", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err != nil {
		r.memory.forget(p)
		return errRetry
	}
	p.checked = began
	return nil
}
