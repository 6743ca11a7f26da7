package faults

// This file puts buckets into a storm. In the history a bucket is a repository whose name starts with stockmimic.BucketPrefix.
// Each batch sets all its paths, and is a Commit whose id is its marker. So it is judged like any other commit.

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
)

const (
	batchesInBucket = 8
	bucketsKept     = 3
	bucketFileSize  = 20 << 10
)

func isBucket(repo string) bool { return strings.HasPrefix(repo, stockmimic.BucketPrefix) }

// batches remembers what has been sent to buckets, whose listings have neither a SHA-256 nor a commit's id.
type batches struct {
	sums  sync.Map // from a Xet hash to its file's SHA-256
	files sync.Map // from a marker to the []hubapi.Entry of its batch
}

// list fills in a Head of a bucket.
func (b *batches) list(ctx context.Context, c *stockmimic.Client, e *Event) error {
	files, err := c.Bucket(e.Repo).FirstPage(ctx, "", true)
	if err != nil {
		return err
	}
	for i, f := range files {
		sum, _ := b.sums.Load(f.XetHash)
		files[i].LFS.OID = cmp.Or(sum, any("nobody sent "+f.XetHash)).(string)
	}
	e.saw(files)
	if e.Marker != noMarker {
		e.Commit = e.Marker
	}
	return nil
}

// snapshot opens the files of a batch. They are fetched by their hashes, even if a later batch has replaced them.
func (b *batches) snapshot(c *stockmimic.Client, bucket, marker string) *stockmimic.Snapshot {
	sent, _ := b.files.Load(marker)
	files, _ := sent.([]hubapi.Entry) // Check reports a marker that nobody has sent
	return c.Bucket(bucket).Snapshot(files)
}

// syncer fills one bucket after another, and deletes the old ones. Another user reads them meanwhile.
type syncer struct {
	user
	saved atomic.Int64             // batches
	kept  atomic.Pointer[[]string] // the buckets that it has not begun to delete, the oldest first
}

func (s *syncer) run(ctx context.Context) {
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() { s.read(ctx, s.newUser(bucketStream+1)) })
	var kept []string
	for i := 0; ctx.Err() == nil; i++ {
		bucket := stockmimic.BucketPrefix + s.repo(organisation, fmt.Sprint("bucket-", i))
		if attempt(ctx, func(ctx context.Context) bool {
			return s.History.create(ctx, s.anyGateway(bucket), bucket).Outcome == OK
		}) {
			kept = append(kept, bucket)
			s.kept.Store(new(kept[max(len(kept)-bucketsKept, 0):]))
			s.fill(ctx, bucket)
		}
		for len(kept) > bucketsKept && attempt(ctx, func(ctx context.Context) bool {
			return s.History.delete(ctx, s.anyGateway(kept[0]), kept[0]).gone()
		}) {
			kept = kept[1:]
		}
		s.think(200 * time.Millisecond)
	}
}

// fill sends batches until enough have succeeded. Each overwrites the marker, moves on to the other of two folders, and swaps
// two files. One of those thereby loses its last path and gains another, so that its hold ends while it is in use.
func (s *syncer) fill(ctx context.Context, bucket string) {
	swapped := [][]byte{s.noise(bucketFileSize), s.noise(bucketFileSize)}
	weightsOf := func(step int) string { return fmt.Sprintf("step-%d/%s", step%2, weightsPath) }
	var last string // the marker of the last batch that was sent
	for step := 0; step < batchesInBucket && ctx.Err() == nil; s.think(600 * time.Millisecond) {
		sources := []stockmimic.Source{stockmimic.Bytes(markerPath, s.newMarker()), stockmimic.Bytes(weightsOf(step), s.noise(bucketFileSize)),
			stockmimic.Bytes("left.bin", swapped[step%2]), stockmimic.Bytes("right.bin", swapped[1-step%2])}
		if attempt(ctx, func(ctx context.Context) bool { return s.send(ctx, bucket, sources, weightsOf(step+1), &last) }) {
			s.saved.Add(1)
			step++
		}
	}
}

// send uploads files, of which the first is the marker, and applies their batch. It reports whether that was acknowledged.
func (s *syncer) send(ctx context.Context, bucket string, sources []stockmimic.Source, remove string, last *string) bool {
	h, c, at := s.History, s.anyGateway(bucket), mainOf(bucket)
	var files []hubapi.Entry
	if h.record(c, at.event(Upload), func(*Event) (err error) {
		files, err = c.Bucket(bucket).Upload(ctx, sources)
		return err
	}).Outcome != OK {
		return false
	}
	e := at.event(Commit)
	e.saw(files)
	e.Commit = e.Marker
	for _, f := range files {
		h.batches.sums.Store(f.XetHash, f.LFS.OID)
	}
	h.batches.files.Store(e.Marker, files)
	if *last != "" {
		h.record(c, Event{Kind: Expire, Repo: bucket, Loses: *last}, func(*Event) error { return nil })
	}
	*last = e.Marker
	e = h.record(c, e, func(*Event) error { return c.Bucket(bucket).Batch(ctx, files, remove) })
	h.head(ctx, s.anyGateway(bucket), at, 1)
	return e.Outcome == OK
}

func (s *syncer) read(ctx context.Context, u user) {
	for ; ctx.Err() == nil; u.think(400 * time.Millisecond) {
		kept := s.kept.Load()
		if kept == nil {
			continue
		}
		at := mainOf((*kept)[u.rng.IntN(len(*kept))])
		attempt(ctx, func(ctx context.Context) bool {
			c := u.anyGateway(at.repo)
			c.Token = u.Tokens[reader]
			head := u.History.head(ctx, c, at, 1)
			return head.Commit != "" && u.History.pull(ctx, c, at, head.Commit, false, nil).Outcome == OK
		})
	}
}
