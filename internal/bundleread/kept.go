package bundleread

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/piece"
	"granary/internal/stager/kept"
)

type slowKeeperKey struct{}

// WithoutKeeper returns a context under which reads of the generation do not ask for its kept copy.
func WithoutKeeper(ctx context.Context, gen uint64) context.Context {
	return context.WithValue(ctx, slowKeeperKey{}, gen)
}

// ErrOnlyOnHosts fails a read under WithoutHosts.
var ErrOnlyOnHosts = errors.New("no stager has those bytes")

type withoutHostsKey struct{}

// WithoutHosts returns a context under which a read of a plain bundle fails sooner than ask a host.
func WithoutHosts(ctx context.Context) context.Context {
	return context.WithValue(ctx, withoutHostsKey{}, true)
}

// ReadFromStagers is Read under WithoutHosts.
func (r *Reader) ReadFromStagers(ctx context.Context, ref bundle.Ref, table bundle.Table, off int, dst [][]byte, done func(bundle.Edges)) error {
	return r.Read(WithoutHosts(ctx), ref, table, off, dst, done)
}

func mayAskHosts(ctx context.Context) bool { return ctx.Value(withoutHostsKey{}) == nil }

// fromKept fills the rest of the target from the keeper's copy, or from another that a read has found lately. For a step it asks every
// stager, since a base stays with its former keeper when stagers are added.
func (r *Reader) fromKept(ctx context.Context, t *target) error {
	if ctx.Value(slowKeeperKey{}) != t.ref.Gen && r.Kept.Read(ctx, t.ref, int(t.checked), int(t.end()-t.checked), t.fillFrom) == nil {
		return nil
	}
	if holder, ok := r.formerKeepers.Get(t.ref.Gen); ok && r.fromFormerKeeper(ctx, holder, t) == nil {
		return nil
	}
	if isRetaining(ctx) {
		for _, holder := range r.Kept.Holders(ctx, t.ref, int(t.checked), int(t.end())) {
			if r.fromFormerKeeper(ctx, holder, t) == nil {
				return nil
			}
		}
	}
	return kept.ErrMiss
}

func (r *Reader) fromFormerKeeper(ctx context.Context, holder remote.Member, t *target) error {
	err := r.Kept.ReadFrom(ctx, holder, t.ref, int(t.checked), int(t.end()-t.checked), t.fillFrom)
	if err == nil {
		r.formerKeepers.Add(t.ref.Gen, holder)
	}
	return err
}

// searchAfter is how long the hosts may send nothing before every stager is asked for a kept copy.
const searchAfter = 500 * time.Millisecond

// fromHostsOrAnyStager fills the rest of the target from the hosts. If they fail or fall silent, it looks for a copy on the stagers
// that are not the keeper. That takes a call to each, which is too much for every read of a bundle that has no kept copy.
func (r *Reader) fromHostsOrAnyStager(ctx context.Context, g storage.Generation, t *target) error {
	if !mayAskHosts(ctx) {
		return ErrOnlyOnHosts
	}
	t.askedHosts = true
	off, end := int(t.checked), int(t.end())
	search := sync.OnceValue(func() []remote.Member {
		keeper, _ := kept.Keeper(r.cluster.Roster(), g.Ref.Gen)
		return slices.DeleteFunc(r.Kept.Holders(ctx, g.Ref, off, end), func(m remote.Member) bool { return m.ID == keeper.ID })
	})
	untilFound, found := context.WithCancel(ctx)
	defer found()
	silence := time.AfterFunc(searchAfter, func() {
		if len(search()) > 0 {
			found()
		}
	})
	defer silence.Stop()
	err := r.fromHosts(piece.WithProgress(untilFound, func(int) { silence.Reset(searchAfter) }), g, t)
	if err == nil || ctx.Err() != nil {
		return err
	}
	for _, holder := range search() {
		if r.fromFormerKeeper(ctx, holder, t) == nil {
			return nil
		}
	}
	if untilFound.Err() != nil { // the hosts were given up for a copy that has failed
		return r.fromHosts(ctx, g, t)
	}
	return err
}

// fillFrom fills the rest of the target from a stream of those bytes. It stops at the first frame that is wrong.
func (t *target) fillFrom(stream io.Reader) error {
	filled := t.checked
	for _, part := range t.between(t.checked, t.end()) {
		if _, err := io.ReadFull(stream, part); err != nil {
			return err
		}
		filled += int64(len(part))
		if err := t.checkUpTo(filled); err != nil {
			return err
		}
	}
	return nil
}

// SeemsOnStagers reports whether a staged or kept copy has the chunks. It leaves out the pages of which they take only a part.
func (s *Source) SeemsOnStagers(chunks pack.Base) bool {
	runs, _, err := s.runs([]pack.Base{chunks})
	if err != nil || len(runs) == 0 {
		return err == nil
	}
	var wanted kept.Pages
	for _, r := range runs {
		wanted = wanted.With(r.table.Offset(r.from)+kept.PageLen-1, r.table.Offset(r.to)-kept.PageLen+1)
	}
	if wanted.Minus(s.reader.Kept.PagesOf(s.ctx, runs[0].ref)).Count() == 0 {
		return true
	}
	g, err := s.reader.lookUp(s.ctx, runs[0].ref)
	return err == nil && len(g.Copies) > 0
}

type retainingKey struct{}

// Retaining returns a context under which a stager's Source keeps all that it has had to fetch, for the run's next step.
func Retaining(ctx context.Context) context.Context {
	return context.WithValue(ctx, retainingKey{}, true)
}

func isRetaining(ctx context.Context) bool { return ctx.Value(retainingKey{}) != nil }

// keep gives the keeper of a plain bundle some frames that this stager has had to fetch. It is only a cache, so that may fail.
func (r *Reader) keep(ctx context.Context, fetched run, askedHosts bool) {
	off := fetched.table.Offset(fetched.from)
	if !r.WasPlain(fetched.ref) {
		return
	}
	isKeeper := r.Shelf.Keeps(fetched.ref.Gen)
	if isKeeper || isRetaining(ctx) {
		_ = r.Shelf.Fill(fetched.ref, fetched.table, off, fetched.frames)
	}
	if !isKeeper && askedHosts {
		r.Kept.Fill(ctx, fetched.ref, fetched.table, off, fetched.frames)
	}
}
