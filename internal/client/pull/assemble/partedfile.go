package assemble

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"

	"granary/internal/client/hubcall"
	"granary/internal/format/recipe"
	"granary/internal/parallel"
)

// file is a File with its parts.
type file struct {
	*File
	set    *Set
	parts  []*part
	places []recipe.Place
	// writing lets one goroutine write to the file at a time. The kernel allows no more either, but would make the
	// others spin and not sleep.
	writing sync.Mutex
	held    atomic.Pointer[os.File] // see Set.keep
}

func newFile(s *Set, target *File, r recipe.Recipe) (*file, error) {
	places, err := r.Places()
	if err != nil || r.Size() != target.Size {
		return nil, fmt.Errorf("%q: %w", target.Name, cmp.Or(err, recipe.ErrMalformed))
	}
	f := &file{File: target, set: s, places: places}
	for _, p := range r.Parts {
		f.parts = append(f.parts, &part{Part: p, file: f, arrived: make(chan struct{}),
			span: hubcall.Span{File: f.SHA256, Bundle: r.Bundles[p.Bundle]}})
	}
	for _, place := range places {
		p := f.parts[place.Part]
		p.places = append(p.places, place)
		p.lacks = append(p.lacks, place.Run)
	}
	for _, p := range f.parts {
		p.lacks = recipe.Merge(p.lacks)
		p.span.Runs = p.lacks
		if len(p.lacks) == 0 || len(p.lacks) > recipe.MaxRuns || p.lacks.Len() > recipe.MaxPartLen {
			return nil, fmt.Errorf("%q: %w: a part is empty or too large", f.Name, recipe.ErrMalformed)
		}
	}
	return f, nil
}

// begin finds the parts that are present already. A file that is in place is assumed to be right until its SHA-256 has
// been computed. Otherwise begin looks for parts that an earlier pull left in the draft. It recognises them by
// their hashes, so it does not matter which writes survived a kill or a power cut.
func (f *file) begin(ctx context.Context) error {
	if f.InPlace.Load() || f.checked {
		for _, p := range f.parts {
			p.setPresent(nil, p.fileBytes())
		}
		return nil
	}
	earlier, err := f.createDraft()
	if err != nil || !earlier || f.Spare != nil {
		return err
	}
	return f.checkDraft(ctx)
}

// checkDraft checks every part of the draft. It records the right ones as present, and the wrong ones as
// missing.
func (f *file) checkDraft(ctx context.Context) error {
	return parallel.For(ctx, len(f.parts), 2, func(_ context.Context, i int) error {
		ok, err := f.parts[i].checkDraft()
		if !ok {
			f.parts[i].setMissing()
		}
		return err
	})
}

// hashAsPartsArrive hashes the file, and waits for each part that has not arrived yet.
func (f *file) hashAsPartsArrive(ctx context.Context, d *digest) error {
	for _, place := range f.places {
		if err := f.parts[place.Part].await(ctx); err != nil {
			return err
		}
		if err := d.readTo(ctx, endOf(place)); err != nil {
			return err
		}
	}
	return nil
}

// repair prepares another round for a file whose SHA-256 was wrong. It copies a file that was in place to the draft
// path, and finds out which parts must be fetched again.
func (f *file) repair(ctx context.Context) error {
	if f.InPlace.Load() {
		if old, err := os.Open(f.Final); err == nil {
			err = f.copyToDraft(old)
			old.Close()
			if DiskFull(err) {
				// The caller records how much room the files that are not in place needed, and that must include this
				// one.
				f.InPlace.Store(false)
				return err
			}
		}
		f.InPlace.Store(false)
	}
	if _, err := f.createDraft(); err != nil {
		return err
	}
	return f.checkDraft(ctx)
}
