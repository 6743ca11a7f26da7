package pushedblocks

// This file lets requests share the outlines and pages that come from stagers.

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/format/pullpatch"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/parallel"
	"granary/internal/stager/feed"
)

const (
	// A search covers the bundle that is needed and those that follow it in the file: manySought if most of the file is wanted.
	fewSought, manySought = 16, 1024
	// absentFor is how long a record that was not found is not looked for again.
	absentFor = 2 * time.Second
	// aheadFor is how long a page that was fetched ahead counts against the room for those.
	aheadFor = time.Second
)

// Store is one gateway's view of the feed.
type Store struct {
	Notices *Notices

	feed   *feed.Reader
	reader *fileread.Reader
	pages  *memory.Cache[pageKey, page]
	ahead  *semaphore.Weighted // half of the room for pages

	mu       sync.Mutex
	searches *memory.Cache[feed.Key, *search] // those that have ended
	running  map[feed.Key]*search
}

// search is the search for one record.
type search struct {
	done     chan struct{}
	record   *feed.Outline // nil if there is none
	ended    time.Time
	wasEarly atomic.Bool // a follower has been told of it before the commit
}

// pageKey has the page's checksum, since a bundle may be pushed again with other blocks.
type pageKey struct {
	feed.Key
	feed.Page
}

type page struct {
	blocks []pullpatch.Block // nil if the page could not be read
	size   int64
}

// New returns a Store that caches up to size bytes.
func New(cluster *remote.Client, reader *fileread.Reader, size int64) *Store {
	forPages, forNotices := size/5*3, size/16
	return &Store{Notices: newNotices(cluster, forNotices), feed: feed.NewReader(cluster), reader: reader, ahead: semaphore.NewWeighted(forPages / 2), running: map[feed.Key]*search{},
		pages: memory.NewCache(forPages, func(_ pageKey, p page) int64 { return p.size }),
		searches: memory.NewCache(size-forPages-forNotices, func(_ feed.Key, s *search) int64 {
			if s.record == nil {
				return 0
			}
			return s.record.Memory()
		})}
}

// Drop empties the caches.
func (s *Store) Drop() {
	s.searches.Drop()
	s.pages.Drop()
}

// find adds to found the search for one of a file's bundles. If it has to begin that, it looks for the following ones in the same round.
func (s *Store) find(repo catalog.RepoID, bundles []xet.Hash, first uint32, wantsMany bool, found map[uint32]*search) {
	s.mu.Lock()
	defer s.mu.Unlock()
	end := first + fewSought
	if wantsMany {
		end = first + manySought
	}
	var keys []feed.Key
	var begun []*search
	for i := first; i < min(end, uint32(len(bundles))) && (i == first || wantsMany || len(keys) > 0); i++ {
		k := feed.Key{Repo: repo, Bundle: bundles[i]}
		if known, ok := s.searches.LookUp(k); ok && (known.record != nil || time.Since(known.ended) < absentFor) {
			found[i] = known
		} else if s.running[k] != nil {
			found[i] = s.running[k]
		} else {
			found[i] = &search{done: make(chan struct{})}
			s.running[k], keys, begun = found[i], append(keys, k), append(begun, found[i])
		}
	}
	if len(keys) > 0 {
		go s.feed.Find(keys, func(i int, record *feed.Outline) { s.end(keys[i], begun[i], record) })
	}
}

func (s *Store) end(k feed.Key, ended *search, record *feed.Outline) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ended.record, ended.ended = record, time.Now()
	close(ended.done)
	s.searches.Keep(k, ended)
	if s.running[k] == ended {
		delete(s.running, k)
	}
}

func (s *search) wait(ctx context.Context) (*feed.Outline, error) {
	select {
	case <-s.done:
		return s.record, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p placed) pageKey() pageKey { return pageKey{p.record.Key, p.record.Pages[p.Page]} }

// page returns the page that has a block. If no stager gives it, the record is taken to be gone or replaced.
func (s *Store) page(ctx context.Context, b placed) page {
	got, _ := s.pages.Get(ctx, b.pageKey(), func(ctx context.Context) (page, error) {
		blocks, err := s.feed.Page(ctx, b.record, b.Page)
		if err != nil && ctx.Err() == nil {
			s.end(b.record.Key, &search{done: make(chan struct{})}, nil)
		}
		size := int64(b.pageKey().Len)
		for _, block := range blocks {
			size += int64(64 + 32*len(block.Waypoints))
		}
		return page{blocks, size}, err
	})
	return got
}

func (s *Store) startPage(ctx context.Context, b placed) <-chan page {
	got := make(chan page, 1)
	go func() { got <- s.page(ctx, b) }()
	return got
}

// fetchAhead starts to read the first pages, as far as there is room. The server that has asked for a plan is a round trip away.
func (s *Store) fetchAhead(pages [][]placed) {
	var lacking []placed
	var size int64
	for _, onPage := range pages {
		k := onPage[0].pageKey()
		if _, ok := s.pages.LookUp(k); ok {
			continue
		} else if !s.ahead.TryAcquire(int64(k.Len)) {
			break
		}
		lacking, size = append(lacking, onPage[0]), size+int64(k.Len)
	}
	if len(lacking) == 0 {
		return
	}
	go func() {
		_ = parallel.For(context.Background(), len(lacking), pagesAtOnce, func(ctx context.Context, i int) error {
			s.page(ctx, lacking[i])
			return nil
		})
		time.AfterFunc(aheadFor, func() { s.ahead.Release(size) })
	}()
}
