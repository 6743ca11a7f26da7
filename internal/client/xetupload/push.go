package xetupload

import (
	"context"
	"iter"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"granary/internal/format/xet"
)

const (
	// ownBundlesFrom is the size from which a file shares no bundle with others, and has a manifest to itself.
	ownBundlesFrom = xet.MaxBundleDecoded / 2
	// mostFilesAtOnce bounds the memory on a machine with very many cores. A file keeps two to four of them busy.
	mostFilesAtOnce = 32
	// manifestsAtOnce bounds the files that the hub is asked to check at one time.
	manifestsAtOnce = 32
	// filesPerManifest keeps a manifest of small files within xet.MaxManifestLen, however many terms they have.
	filesPerManifest = 2000
	// rememberedChunks is about 130 GB of files, in 200 MB of memory.
	rememberedChunks = 2 << 20
)

// OwnHub is a Hub with the routes that only Granary has.
type OwnHub interface {
	Hub
	// SendPatched sends the pieces of a pushed.Bundle. refused says that the bundle may still be sent plain.
	SendPatched(ctx context.Context, bundle xet.Hash, body [][]byte) (refused bool, _ error)
	// TakesPlanes reports whether a bundle may have frames of xet.BytePlanes.
	TakesPlanes() bool
	// SendStart sends a manifest of the start of one file: see ahead.go.
	SendStart(ctx context.Context, manifest []byte) error
}

// Push sends the contents, and returns the SHA-256 of each. They can then be committed.
//
// Unlike Upload, it has the hub check each large file as soon as that has been sent, and then forgets the file. So the hub's
// SHA-256 runs beside the rest of the push, and the memory does not grow with its size. The journal may be nil.
func Push(ctx context.Context, hub OwnHub, journal *Journal, contents []Content) ([][32]byte, error) {
	sums := make([][32]byte, len(contents))
	return sums, PushEach(ctx, hub, journal, slices.All(contents), func(i int, sum [32]byte) { sums[i] = sum })
}

// PushEach is Push for contents that become known one after another. It calls hashed concurrently.
func PushEach(ctx context.Context, hub OwnHub, journal *Journal, contents iter.Seq2[int, Content], hashed func(i int, sha256 [32]byte)) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var sent sync.Map // has the hash of each bundle
	u := &upload{hub: hub, own: hub, known: &index{limit: rememberedChunks}, journal: journal, fail: cancel,
		onStored: func(l xet.Listing) { sent.Store(l.Bundle, true) }}
	u.patches.plainTurns = semaphore.NewWeighted(bundlesAtOnce)
	var checking errgroup.Group
	checking.SetLimit(patchedAtOnce + manifestsAtOnce) // A file that waits for its bundles keeps no other from being read.
	manifests := semaphore.NewWeighted(manifestsAtOnce)
	check := func(underWay *sync.WaitGroup, drafts ...*draft) {
		for some := range slices.Chunk(drafts, filesPerManifest) {
			checking.Go(func() error {
				underWay.Wait()
				if manifests.Acquire(ctx, 1) != nil {
					return nil
				}
				defer manifests.Release(1)
				if err := hub.SendManifest(ctx, shortManifest(some, &sent)); err != nil {
					u.fail(err)
				}
				return nil
			})
		}
	}
	u.onShared = check

	u.readAll(ctx, contents, min(max(filesAtOnce, runtime.GOMAXPROCS(0)), mostFilesAtOnce), func(i int, f *file) {
		hashed(i, f.SHA256)
		if f.size < ownBundlesFrom {
			u.joinTail(ctx, f)
			return
		}
		u.send(ctx, &f.open, &f.underWay)
		check(&f.underWay, f.draft)
	})
	_ = checking.Wait()
	return context.Cause(ctx)
}

// shortManifest describes files whose bundles are all sealed. It names those of the bundles that are in sent, which tells the
// hub that they are new, but leaves out their chunks, which the hub has from the bundles themselves.
func shortManifest(drafts []*draft, sent *sync.Map) []byte {
	var files []xet.File
	var listings []xet.Listing
	listed := map[xet.Hash]bool{}
	for _, d := range drafts {
		files = append(files, d.finish())
		for _, t := range d.Terms {
			if _, isNew := sent.Load(t.Bundle); isNew && !listed[t.Bundle] {
				listed[t.Bundle], listings = true, append(listings, xet.Listing{Bundle: t.Bundle})
			}
		}
	}
	return xet.AppendManifest(nil, files, listings)
}
