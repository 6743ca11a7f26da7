package assemble

// This file makes drafts from patches, which needs no recipe.
//
// Pieces are applied in any order, on all cores, and each is hashed on the way if it has waypoints. One goroutine for each file
// follows them in order, and joins their hashes. Like local copies, the bytes are unchecked until the file's SHA-256 is known.

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"granary/internal/format/recipe"
	"granary/internal/parallel"
)

// minPatched is the length of the smallest part for whose sake a stretch is fetched.
const minPatched = 256 << 10

var errNotGiven = errors.New("the patch has not come")

// Patching applies patches to drafts. It is used once.
type Patching struct {
	needs   func(*File, Range) bool
	gave    func(*File, Range)
	files   []*patchedFile
	onStart []func() error // run beside the fetch

	ctx    context.Context
	work   *errgroup.Group
	cores  *semaphore.Weighted
	failed chan struct{} // closed if some stretches will never come
}

type patchedFile struct {
	*File
	patching *Patching
	final    []*Stretch // nil where one is not needed
	writing  sync.Mutex // as in file
}

// NewPatching returns a Patching that needs every stretch, of only some files if those are given. It adds the bytes that they give to done.
func NewPatching(done *atomic.Int64, only ...*File) *Patching {
	return &Patching{needs: func(f *File, _ Range) bool { return len(only) == 0 || slices.Contains(only, f) }, gave: func(f *File, r Range) {
		f.patched.Add(r.To - r.From)
		done.Add(r.To - r.From)
	}}
}

// Step is the ranges in which a patch gives the version of a file that has this SHA-256. They are in order, and may leave
// gaps only if there is no other step.
type Step struct {
	SHA256 string
	Ranges []Range
}

// Expect says that patches can give a file by these steps, each of which changes what the one before has left in the draft. It
// returns a Stretch for each range that is needed, and nil for the others.
func (p *Patching) Expect(target *File, steps []Step) [][]*Stretch {
	f, stretches := &patchedFile{File: target, patching: p}, make([][]*Stretch, len(steps))
	needsAny := p.needs(target, Range{0, target.Size})
	for n, step := range steps {
		stretches[n] = make([]*Stretch, len(step.Ranges))
		for i, r := range step.Ranges {
			// An earlier step overwrites whatever the draft has, so several are applied either everywhere or nowhere.
			if !needsAny || len(steps) == 1 && !p.needs(target, r) {
				continue
			}
			s := &Stretch{Range: r, file: f, isFinal: n == len(steps)-1, applied: make(chan struct{})}
			if n > 0 {
				s.follows, s.after = steps[n-1].SHA256, overlapping(stretches[n-1], r)
			}
			stretches[n][i] = s
		}
	}
	if needsAny {
		f.final, p.files = stretches[len(steps)-1], append(p.files, f)
	}
	if len(target.adopted) > 0 {
		f.final = slices.Clone(f.final)
		for _, s := range target.adopted {
			f.final = append(f.final, f.takeOver(s))
		}
		slices.SortFunc(f.final, func(a, b *Stretch) int { return cmp.Compare(a.From, b.From) })
	}
	return stretches
}

func overlapping(all []*Stretch, r Range) []*Stretch {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].To > r.From }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].From >= r.To })]
}

// Run calls fetch, which must Apply each stretch unless it reports false. Run returns once those have been applied, and the files
// that they have given whole have been checked: see File.IsChecked. Its errors are those of the disk and of ready.
//
// ready is called beside fetch. The files are not touched until it has succeeded, so it may give them their spares.
func (p *Patching) Run(ctx context.Context, ready func() error, fetch func(context.Context) (gaveAll bool)) error {
	p.work, p.ctx = errgroup.WithContext(ctx)
	cores := int64(runtime.GOMAXPROCS(0))
	p.cores, p.failed = semaphore.NewWeighted(cores), make(chan struct{})
	p.cores.TryAcquire(cores) // until there are drafts
	for _, start := range p.onStart {
		p.work.Go(start)
	}
	p.work.Go(func() error {
		if !fetch(p.ctx) {
			close(p.failed)
		}
		return nil
	})
	p.work.Go(func() error {
		if err := ready(); err != nil {
			return err
		}
		if err := parallel.For(p.ctx, len(p.files), filesAtOnce, func(_ context.Context, i int) error {
			_, err := p.files[i].createDraft()
			return err
		}); err != nil {
			return err
		}
		p.cores.Release(cores)
		return parallel.For(p.ctx, len(p.files), hashedAtOnce(), func(ctx context.Context, i int) (err error) {
			if f := p.files[i]; f.isCovered() {
				if f.checked, err = f.verify(ctx, f.join); errors.Is(err, errNotGiven) {
					return nil
				}
			}
			return err
		})
	})
	return cmp.Or(p.work.Wait(), context.Cause(ctx))
}

// await waits until a stretch has been applied.
func (p *Patching) await(s *Stretch) error {
	var lost <-chan struct{}
	if s.lost != nil {
		lost = s.lost.Done()
	}
	select {
	case <-s.applied:
	case <-lost:
	case <-p.failed:
	case <-p.ctx.Done():
		return context.Cause(p.ctx)
	}
	if !s.isApplied() {
		return errNotGiven
	}
	return nil
}

// isCovered reports whether the needed stretches give all of the file.
func (f *patchedFile) isCovered() bool {
	var n int64
	for _, s := range f.final {
		if s == nil {
			return false
		}
		n += s.To - s.From
	}
	return n == f.Size
}

// join gives a digest all of the file, as its stretches are applied.
func (f *patchedFile) join(ctx context.Context, d *digest) error {
	for _, s := range f.final {
		if s.early != nil && s.early.Spare != d.spare {
			return errNotGiven // It lies in another file than the draft.
		} else if err := f.patching.await(s); err != nil {
			return err
		} else if s.early != nil {
			f.patching.gave(f.File, s.Range)
		}
		if s.hashed != nil {
			if err := d.readTo(ctx, s.hashed.From); err != nil {
				return err
			}
			if !d.take(s.hashed) && len(f.adopted) > 0 {
				return errNotGiven // Those are of another version, so reading on would be in vain.
			}
		}
		if err := d.readTo(ctx, s.To); err != nil {
			return err
		}
	}
	return nil
}

// Patching returns a Patching for the parts that the set would otherwise have to fetch. It must be run after every offer, and
// before Fill.
func (s *Set) Patching() *Patching {
	s.planCopies()
	byTarget := map[*File]*file{}
	for _, f := range s.files {
		byTarget[f.File] = f
	}
	return &Patching{
		needs: func(target *File, r Range) bool { return byTarget[target].needsPatch(r) },
		gave:  func(target *File, r Range) { byTarget[target].notePatched(r) },
	}
}

// needsPatch is false if most of each part in a range can be copied from local files. It then costs the hub less to send the rest
// as it is.
func (f *file) needsPatch(r Range) bool {
	return slices.ContainsFunc(f.placesIn(r), func(place recipe.Place) bool {
		p := f.parts[place.Part]
		return 2*p.lacking() > max(p.span.Runs.Len(), minPatched) || p.lacking() == p.span.Runs.Len()
	})
}

// notePatched records as present the missing parts that patches have now given whole. Whatever they have touched is unchecked.
func (f *file) notePatched(r Range) {
	for _, place := range f.placesIn(r) {
		p := f.parts[place.Part]
		p.mu.Lock()
		p.sizes, p.patched = nil, p.patched+min(r.To, endOf(place))-max(r.From, place.Offset)
		if p.patched == int64(p.fileBytes()) && !p.present.Load() && len(p.lacks) > 0 {
			p.setPresent(nil, 0)
		}
		p.mu.Unlock()
	}
}

func endOf(place recipe.Place) int64 { return place.Offset + int64(place.Len()) }

// placesIn returns the places that overlap a range.
func (f *file) placesIn(r Range) []recipe.Place {
	places := f.places[sort.Search(len(f.places), func(i int) bool { return endOf(f.places[i]) > r.From }):]
	return places[:sort.Search(len(places), func(i int) bool { return places[i].Offset >= r.To })]
}
