package ingest

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
	"granary/internal/stager/hashrelay"
	"granary/internal/upload"
)

// maxManifestBytes bounds the work that one manifest can ask for. The stock
// client's largest commit is far smaller.
const maxManifestBytes = 64 * upload.MaxFileSize

// These are the bytes of memory that a manifest takes for each of its files, terms and bundles, from when it is
// read until its files are recorded.
const (
	memoryPerFile   = 1 << 10
	memoryPerTerm   = 144
	memoryPerBundle = 512
)

// ReadManifest reads an uploaded manifest. It reserves the memory for its files and terms before it allocates them.
func ReadManifest(ctx context.Context, body io.Reader) ([]xet.File, error) {
	return xet.ReadManifestWithin(body, func(files, terms int) error {
		return memory.Begin(ctx, int64(memoryPerFile*files+memoryPerTerm*terms))
	})
}

// AddManifest checks a manifest's files against the stored bundles, computes
// their SHA-256 and records them, ready for a commit. A refusal with the code
// files.BundleMissing means that the client must forget the bundles it knows.
func (s *Store) AddManifest(ctx context.Context, to upload.Target, manifest []xet.File, progress *filehash.Progress) error {
	since := time.Now()
	stageDone := func(stage string) {
		stageSeconds.WithLabelValues(stage).Observe(time.Since(since).Seconds())
		since = time.Now()
	}
	checked, bundles, err := s.checkAndRestage(ctx, to, manifest)
	if err != nil {
		return err
	}
	_, short := lostAndWeak(bundles)
	stageDone("check")
	if hasPatched(bundles) {
		defer s.staging.Way.Take()()
		for i := range checked {
			checked[i].OfAStep = true
		}
	}

	g, gctx := errgroup.WithContext(ctx)
	g.Go(func() error { return s.hasher.Sum(gctx, to, checked, progress) })
	if !s.isAllPatches(to, manifest...) { // the stagers have just seen to the bases of those
		g.Go(func() error { s.finder.WillReuse(gctx, to.User, refsOf(bundles)); return nil })
	}
	g.Go(func() error { return s.strengthen(gctx, to, short, terms{topUpStall, s.restageShare}) })
	if err := g.Wait(); err != nil {
		return err
	}
	hashed := make([]*files.Located, len(checked))
	for i, f := range checked {
		if f.Claim != (catalog.SHA256{}) && f.Claim != f.SHA256 {
			return changed(f.Claim, f.SHA256)
		}
		hashed[i] = f.Located
	}
	stageDone("sha256")

	if err := s.record(ctx, to, hashed); catalog.CodeOf(err) == catalog.CodeOf(errForgotten) {
		return errForgotten // cleanup deleted the chunks during the check
	} else if err != nil {
		return err
	}
	stageDone("record")
	s.prepareAhead(ctx, to, hashed)
	return nil
}

// isAllPatches reports whether all of the files' bytes have just come as patches, with receipts.
func (s *Store) isAllPatches(to upload.Target, manifest ...xet.File) bool {
	return !slices.ContainsFunc(manifest, func(f xet.File) bool {
		return slices.ContainsFunc(f.Terms, func(t xet.Term) bool { return !s.hasher.HasShortcut(to.Repo, t.Bundle) })
	})
}

func hasPatched(bundles map[xet.Hash]storage.Bundle) bool {
	for _, b := range bundles {
		if b.Carriers != nil {
			return true
		}
	}
	return false
}

// checkAndRestage checks the manifest, and stages again those of its bundles that cannot be read. It also returns the
// bundles as they were before that.
//
// A bundle can lose its pieces after the client has decided not to send it, and by then no answer makes the client send
// it. A cache may still have its bytes, though, or its nodes may only be restarting. So the manifest is refused only if
// the bundle cannot be staged again, and has not come back within reach in time.
func (s *Store) checkAndRestage(ctx context.Context, to upload.Target, manifest []xet.File) ([]filehash.File, map[xet.Hash]storage.Bundle, error) {
	bundles, err := s.lookUp(ctx, manifest)
	if err != nil {
		return nil, nil, err
	}
	s.hasher.CollectReceipts(ctx, to.Repo, newBundles(manifest), bundles)
	giveUpAt := time.Now().Add(s.returnWait)
	lost, _ := lostAndWeak(bundles)
	// The check would wait without a limit for these tables, if it did not find them in the cache.
	err = parallel.For(ctx, len(lost), filesAtOnce, func(ctx context.Context, i int) error {
		_, err := s.tableOf(ctx, lost[i])
		return err
	})
	var checked []filehash.File
	if err == nil {
		checked, err = s.checkManifest(ctx, to, manifest, bundles)
	}
	if err == nil {
		err = s.restageAll(ctx, to, lost) // with no check of room, since the client would otherwise send as much
	}
	if len(lost) > 0 && (errors.Is(err, bundleread.ErrUnreadable) || errors.Is(err, bundleread.ErrGone)) {
		err = s.awaitReturn(ctx, lost, giveUpAt)
	}
	return checked, bundles, err
}

// errReturned has the client send its manifest again.
var errReturned = errors.New("nodes that have some of the upload's chunks were down, and are back")

// awaitReturn waits for lost bundles that are only out of reach. It returns errReturned once all of them can be read, and
// errForgotten if the time is up, or if one is lost for another reason.
func (s *Store) awaitReturn(ctx context.Context, lost []storage.Bundle, giveUpAt time.Time) error {
	const pollEvery = 500 * time.Millisecond
	for len(lost) > 0 {
		hashes := make([]xet.Hash, len(lost))
		for i, b := range lost {
			hashes[i] = b.Ref.Hash
			if !b.Health.Readable() {
				return errForgotten
			}
		}
		if err := clock.Sleep(ctx, pollEvery); err != nil {
			return err
		}
		now, err := s.getBundles(ctx, hashes)
		if err != nil {
			return err
		}
		if lost, _ = lostAndWeak(now); len(lost) > 0 && time.Now().After(giveUpAt) {
			return errForgotten
		}
	}
	return errReturned
}

func changed(claim, got catalog.SHA256) error {
	return invalid("the file changed during upload: it was announced with SHA-256 %s, but the bytes sent have %s; upload it again", claim, got)
}

// errForgotten is the one refusal for every term that fails its check. The sender must not learn whether the term's
// bundle has been deleted, was never here, or belongs to someone else.
var errForgotten error = &catalog.Error{Code: files.BundleMissing,
	Message: "the client's cache names chunks that the hub no longer has or cannot reach: run the same command again"}

// lookUp finds every bundle that the manifest names. One that is unknown, or is a pack of patches, gets the zero value.
func (s *Store) lookUp(ctx context.Context, manifest []xet.File) (map[xet.Hash]storage.Bundle, error) {
	seen := map[xet.Hash]bool{}
	var hashes []xet.Hash
	var total int64
	for _, f := range manifest {
		var size int64
		for _, t := range f.Terms {
			// A chunk costs some work however small it is, so total counts at least xet.MinChunkLen bytes for each.
			size, total = size+int64(t.Size), total+max(int64(t.Size), int64(t.End-t.Start)*xet.MinChunkLen)
			if !seen[t.Bundle] {
				if err := memory.Use(ctx, memoryPerBundle); err != nil {
					return nil, err
				}
				seen[t.Bundle], hashes = true, append(hashes, t.Bundle)
			}
		}
		if size > upload.MaxFileSize || total > maxManifestBytes {
			return nil, invalid("a file may have at most %d bytes, and a manifest's files %d together", upload.MaxFileSize, maxManifestBytes)
		}
	}
	bundles, err := s.getBundles(ctx, hashes)
	for hash, b := range bundles {
		if b.Pack {
			bundles[hash] = storage.Bundle{}
		}
	}
	return bundles, err
}

// checkManifest makes sure that the user really has every chunk of every file, and does not merely know a bundle's
// hash. Each term carries a verification hash, which only someone who knows its chunks' hashes can compute. That
// proves nothing for a bundle of one chunk, whose hash is the chunk's own, so for those the catalog is asked
// whether the user may use them.
func (s *Store) checkManifest(ctx context.Context, to upload.Target, manifest []xet.File, bundles map[xet.Hash]storage.Bundle) ([]filehash.File, error) {
	refused, err := s.finder.RefusedSingles(ctx, to.User, refsOf(bundles))
	if err != nil {
		return nil, err
	}
	for hash := range refused {
		bundles[hash] = storage.Bundle{}
	}
	// Files are checked in parallel, as many at once as have room for their chunk tables in one reservation of memory.
	var size int64
	for _, b := range bundles {
		size = min(size+int64(b.Ref.TableLen), fileread.MostTablesMemory)
	}
	if err := memory.Use(ctx, size); err != nil {
		return nil, err
	}
	defer memory.Trim(ctx)
	defer memory.Done(ctx, size)
	fileList, tables := make([]filehash.File, len(manifest)), semaphore.NewWeighted(fileread.MostTablesMemory)
	err = parallel.For(ctx, len(manifest), filesAtOnce, func(ctx context.Context, i int) (err error) {
		plan := hashrelay.NewPlan(to.Repo)
		fileList[i].Located, err = s.checkFile(ctx, manifest[i], bundles, tables, plan)
		fileList[i].Legs, fileList[i].Claim = plan.Legs(), catalog.SHA256(manifest[i].SHA256)
		return err
	})
	// Other errors are reported only once every term has been verified. Otherwise the choice of error would reveal
	// which bundles are stored.
	for i := 0; err == nil && i < len(fileList); i++ {
		if d, claim := fileList[i], manifest[i].Hash; len(d.Bundles) > files.MaxFileBundles {
			err = invalid("file %s is spread over more than %d bundles", claim, files.MaxFileBundles)
		} else if d.Hash != claim {
			err = invalid("the chunks of file %s have the hash %s", claim, d.Hash)
		}
	}
	return fileList, err
}

// checkFile checks a file's terms against the chunk tables, computes its Xet hash, and adds the terms to the plan
// for its SHA-256. If a term's bundle is
// missing, it first checks all the terms before that one. It thus does the same work as for a term with a wrong
// verification hash, and the sender cannot tell the two apart.
func (s *Store) checkFile(ctx context.Context, f xet.File, bundles map[xet.Hash]storage.Bundle, tables *semaphore.Weighted, plan *hashrelay.Plan) (*files.Located, error) {
	d := &files.Located{}
	d.Terms = make([]files.Term, len(f.Terms))
	indexes := map[xet.Hash]uint32{}
	counted := map[uint32]uint32{} // a new bundle is filled in order, so a term before this chunk of it is a repeat
	for i, t := range f.Terms {
		index, ok := indexes[t.Bundle]
		if !ok {
			index = uint32(len(d.Refs))
			indexes[t.Bundle] = index
			d.Bundles, d.Refs = append(d.Bundles, t.Bundle), append(d.Refs, bundles[t.Bundle].Ref)
		}
		d.Terms[i] = files.Term{Bundle: index, Start: t.Start, End: t.End, Size: t.Size}
		d.Size += int64(t.Size)
		if t.Listed {
			d.Sent.Add(int(index))
		}
		if from := max(t.Start, counted[index]); t.Listed && from < t.End {
			d.NewBytes += int64(t.Size) * int64(t.End-from) / int64(t.End-t.Start)
			counted[index] = t.End
		}
	}
	stored := fileread.Layout{Refs: d.Refs, Terms: d.Terms}
	if i := slices.IndexFunc(d.Terms, func(t files.Term) bool { return d.Refs[t.Bundle].Gen == 0 }); i >= 0 {
		stored.Terms = d.Terms[:i]
	}

	if err := tables.Acquire(ctx, fileread.TablesMemory(d.Refs)); err != nil {
		return nil, err
	}
	defer tables.Release(fileread.TablesMemory(d.Refs))
	var id identifier
	err := s.reader.EachTerm(ctx, stored, func(i int, table bundle.Table) error {
		t := f.Terms[i]
		start, end := int(t.Start), int(t.End)
		if end > table.Chunks() || table.Lacks(start, end) || table.DecodedOffset(end)-table.DecodedOffset(start) != int(t.Size) ||
			xet.VerificationHash(start, end, table.Hash) != t.Verification {
			return errForgotten
		}
		for c := start; c < end; c++ {
			id.add(table.Hash(c), fileread.ChunkSize(table, c))
		}
		plan.Add(d.Refs[d.Terms[i].Bundle], table, start, end)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(stored.Terms) < len(d.Terms) {
		return nil, errForgotten
	}
	d.Hash, d.Samples = id.finish()
	return d, nil
}

var stageSeconds = promauto.NewHistogramVec(prometheus.HistogramOpts{
	Name: "granary_manifest_stage_seconds", Help: "Time that a manifest spends in each stage.",
	Buckets: prometheus.ExponentialBuckets(0.001, 2, 20),
}, []string{"stage"})
