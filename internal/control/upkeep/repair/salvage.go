package repair

// A rescue needs a generation's very bytes, and all of them. A salvage goes by chunks, and has one rule for plain and patched
// bundles: whatever can be put together from the chunks that are left anywhere is stored again, as an upload would store it.
//
//   - remains.go finds a bundle's chunks: in its other generations, in the gateways' caches, and in later uploads of its files.
//   - lostpatch.go rebuilds those of a patched bundle, from the chunks that are found of its bases.
//   - A bundle of which every chunk is found replaces its lost generation, once the chunks have given the bundle's hash.
//   - Any other stays as it is, since its hosts may yet return. lostfiles.go moves the files that need only the chunks found.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/upload"
)

const (
	// salvageRest is how many times as long as a salvage took the next one waits, since each reads every recipe.
	salvageRest = 20
	// stagingTime is how long a salvaged bundle may take to get into staging.
	stagingTime = time.Minute
)

// errNotStaged ends a salvage, since the next bundle would only wait as long.
var errNotStaged = errors.New("the stagers did not take a salvaged bundle")

// salvager decides when to salvage.
type salvager struct {
	tenure   *tenure.Tenure
	surveyor *Surveyor
	disks    *disks.Client
	staging  *upload.Writer
	retry    time.Duration

	running *semaphore.Weighted // lets one salvage run at a time, and guards the fields below
	seen    catalog.Meta        // as it was before the last salvage in the background
	ended   time.Time
	rest    time.Duration
}

func newSalvager(t *tenure.Tenure, s *Surveyor, d *disks.Client, retry time.Duration) *salvager {
	return &salvager{tenure: t, surveyor: s, disks: d, staging: upload.New(t.Cluster, upload.MaxBody), retry: retry, running: semaphore.NewWeighted(1)}
}

// startIfDue starts a salvage of the lost generations if the catalog has changed since the last, and now and then regardless.
// It does not wait, since a long salvage must not hold up rescues.
func (s *salvager) startIfDue(lost []uint64) {
	if !s.running.TryAcquire(1) {
		return
	}
	s.tenure.Go(func() {
		defer s.running.Release(1)
		meta, err := s.tenure.Meta()
		if since := time.Since(s.ended); err != nil || since < s.rest || meta.LastCommand == s.seen.LastCommand && since < s.retry {
			return
		}
		began := time.Now()
		s.run(s.tenure.Context(), lost)
		if meta.CleanupPass != s.seen.CleanupPass {
			s.tenure.LogFailure("forgetting former recipes", s.forgetRecipes(s.tenure.Context()))
		}
		s.seen, s.ended, s.rest = meta, time.Now(), clock.Rest(began, salvageRest, s.retry)
	})
}

// runNow salvages the lost generations, and returns when that is over.
func (s *salvager) runNow(ctx context.Context, lost []uint64) error {
	if err := s.running.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.running.Release(1)
	s.run(ctx, lost)
	return ctx.Err()
}

func (s *salvager) run(ctx context.Context, lost []uint64) {
	if len(lost) == 0 || len(s.surveyor.picture().Reachable(storage.Stager)) < storage.Copies {
		return
	}
	one := salvage{salvager: s, reader: bundleread.New(s.tenure.Cluster, s.disks.Shards()), caches: s.disks.Caches(),
		isLost: map[xet.Hash]bool{}, uses: map[xet.Hash][]*files.Use{}, superseded: map[xet.Hash][]uint64{},
		left: map[xet.Hash]bundle.ChunkSet{}, sources: map[xet.Hash][]*source{}}
	s.tenure.LogFailure("salvaging lost files", one.run(ctx, lost))
}

// forgetRecipes deletes the former recipes that no salvage can need any more.
func (s *salvager) forgetRecipes(ctx context.Context) error {
	var keys [][]byte
	if err := s.tenure.Read(func(v *catalog.View) { keys = slices.Collect(files.NeedlessRecipes(v)) }); err != nil {
		return err
	}
	for some := range slices.Chunk(keys, storage.SweepDeletes) {
		if _, err := remote.Do(ctx, s.tenure.Cluster, files.ForgetRecipes{Keys: some}); err != nil {
			return err
		}
	}
	return nil
}

// salvage is one try at all that is lost. It serves one goroutine.
type salvage struct {
	*salvager
	reader   *bundleread.Reader
	caches   *disks.Caches
	rosterAt time.Time

	isLost     map[xet.Hash]bool
	wanted     []bundle.Ref                 // the lost bundles to bring back: the plain ones, and then the patched ones by age
	files      []*files.Use                 // the committed files that are lost
	uses       map[xet.Hash][]*files.Use    // the recipes that name each bundle
	superseded map[xet.Hash][]uint64        // the other generations of each lost bundle
	left       map[xet.Hash]bundle.ChunkSet // the chunks that were found of each wanted one
	sources    map[xet.Hash][]*source       // the latest results of sourcesOf
}

func (s *salvage) run(ctx context.Context, lost []uint64) error {
	if err := s.tenure.Read(func(v *catalog.View) { s.findLost(v, lost) }); err != nil {
		return err
	}
	for _, ref := range s.wanted {
		if err := s.try(ctx, func(ctx context.Context) error { return s.saveBundle(ctx, ref) }); err != nil {
			return err
		}
	}
	return s.saveFiles(ctx)
}

// try takes the step for one bundle or file. It returns only an error that ends the salvage, and logs any other.
func (s *salvage) try(ctx context.Context, step func(context.Context) error) error {
	if time.Since(s.rosterAt) > time.Second { // A control node sends no heartbeats, and the reader and the writer go by the roster.
		if err := s.tenure.Cluster.Refresh(ctx); err != nil {
			return err
		}
		s.rosterAt = time.Now()
	}
	moving, cancel := piece.UntilStalled(ctx, rescueStall)
	defer cancel()
	err := step(moving)
	if errors.Is(err, errNotStaged) {
		return err
	}
	s.tenure.LogFailure("salvaging a lost bundle", err)
	return ctx.Err()
}

// findLost finds the bundles and files that rest on those of the plain generations which are still lost.
func (s *salvage) findLost(v *catalog.View, gens []uint64) {
	add := func(ref bundle.Ref) {
		s.isLost[ref.Hash] = true
		if storage.IsWanted(v, ref.Hash) {
			s.wanted = append(s.wanted, ref)
		}
	}
	for _, gen := range gens {
		if g, _ := storage.GenerationByID(v, gen); storage.Assess(v, g).Standing() == storage.Lost && !storage.IsSuperseded(v, gen) {
			add(g.Ref)
		}
	}
	if len(s.wanted) == 0 {
		return
	}
	for g := range storage.PatchedGenerations(v) {
		if slices.ContainsFunc(g.Patch.Carriers, func(c storage.Carrier) bool { return s.isLost[c.Hash] }) {
			add(g.Ref)
		}
	}
	for gen := range storage.Superseded(v, 0) {
		if g, _ := storage.GenerationByID(v, gen); s.isLost[g.Ref.Hash] {
			s.superseded[g.Ref.Hash] = append(s.superseded[g.Ref.Hash], gen)
		}
	}
	for use := range files.Uses(v, func(hash xet.Hash) bool { return s.isLost[hash] }) {
		for _, hash := range use.Bundles {
			s.uses[hash] = append(s.uses[hash], &use)
		}
		if use.Repo != 0 {
			s.files = append(s.files, &use)
		}
	}
}

// saveBundle stores a lost bundle again, if all its chunks can be found. Those that compaction has dropped may be a purged file's,
// so they do not count as found.
func (s *salvage) saveBundle(ctx context.Context, ref bundle.Ref) error {
	var dropped bundle.ChunkSet
	if err := s.tenure.Read(func(v *catalog.View) {
		s.isLost[ref.Hash], dropped = storage.StandingOf(v, ref.Hash) == storage.Lost, storage.ChunksOf(v, ref.Hash).Dropped
	}); err != nil || !s.isLost[ref.Hash] {
		return err // A patched bundle comes back with its carriers.
	}
	left, all := s.remainsOf(ctx, ref.Hash), bundle.Chunks(0, ref.Chunks())
	if len(dropped) > 0 || !left.has(all) {
		s.left[ref.Hash] = left.chunks
		return nil
	}
	frames, err := left.read(ctx, all)
	if err == nil {
		err = s.store(ctx, ref.Hash, frames)
	}
	if err == nil {
		slog.Info("salvaged a lost bundle", "generation", ref.Gen)
	}
	return err
}

// store uploads a bundle, which fails unless its chunks give the hash.
func (s *salvage) store(ctx context.Context, hash xet.Hash, frames [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, stagingTime)
	defer cancel()
	body := slices.Concat(frames...)
	if _, err := s.staging.Put(ctx, upload.Upload{Hash: hash, Len: int64(len(body)), Body: bytes.NewReader(body)}); errors.Is(err, xet.ErrMalformed) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", errNotStaged, err)
	}
	delete(s.isLost, hash)
	delete(s.sources, hash)
	s.surveyor.changes.NoteChange()
	return nil
}
