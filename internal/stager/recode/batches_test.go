package recode

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/bundle"
	"granary/internal/format/pack"
	"granary/internal/upload"
)

// countingPacker notes the number of members of each pack.
type countingPacker struct {
	mu      sync.Mutex
	unused  int // generations
	members []int
}

func (p *countingPacker) open() opening {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unused++
	return nil
}

func (p *countingPacker) abandon(opening) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unused--
}

func (p *countingPacker) record(_ context.Context, _ upload.Flow, patches []Patch, _ opening) ([]bundle.Ref, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unused, p.members = p.unused-1, append(p.members, len(patches))
	return make([]bundle.Ref, len(patches)), nil
}

func TestAPackWaitsOnlyForBundlesThatAreBeingCoded(t *testing.T) {
	for _, c := range []struct {
		name    string
		bundles int
		apart   time.Duration
		fails   int // which one, from 1
		want    []int
	}{
		{"one bundle", 1, time.Millisecond, 0, []int{1}},
		{"one that fails", 1, time.Millisecond, 1, nil},
		{"a small push whose last fails", 5, time.Millisecond, 5, []int{4}},
		{"a backlog", 105, 25 * time.Millisecond, 0, []int{24, 24, 24, 23, 10}},
		{"slow bundles", 4, batchWait * 2 / 3, 0, []int{2, 2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			packer, began := new(countingPacker), time.Now()
			bs := batches{packer: packer, fullLen: fullPack, flows: map[upload.Flow]*batching{}}
			var senders sync.WaitGroup
			for i := 1; i <= c.bundles; i++ {
				senders.Go(func() {
					_, _ = bs.add(t.Context(), upload.Flow{}, func() (Patch, error) {
						time.Sleep(time.Duration(i) * c.apart)
						if i == c.fails {
							return Patch{}, errors.New("it failed")
						}
						return Patch{Member: new(pack.Member)}, nil
					})
				})
			}
			senders.Wait()
			synctest.Wait()
			if waited := time.Since(began) - time.Duration(c.bundles)*c.apart; waited > 0 || !slices.Equal(packer.members, c.want) || packer.unused != 0 || len(bs.flows) > 0 {
				t.Errorf("%s: packs of %v ended %v after the last patch, and left %d generations open", c.name, packer.members, waited, packer.unused)
			}
		})
	}
}

func TestBundlesThatComeOneByOneFillPacksWhileMoreAreToCome(t *testing.T) {
	const bundles, apart = 100, 35 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		packer, ends := new(countingPacker), time.Now().Add(bundles*apart)
		bs := batches{packer: packer, fullLen: fullPack, flows: map[upload.Flow]*batching{}}
		var senders sync.WaitGroup
		for range bundles {
			time.Sleep(apart)
			senders.Go(func() {
				_, _ = bs.add(t.Context(), upload.Flow{}, func() (Patch, error) {
					return Patch{Member: new(pack.Member), moreUntil: time.Now().Add(time.Until(ends) / 2)}, nil
				})
			})
		}
		senders.Wait()
		synctest.Wait()
		if time.Now().After(ends) || len(packer.members) > bundles/enoughMembers+3 || packer.unused != 0 || len(bs.flows) > 0 {
			t.Errorf("packs of %v ended %v after the last patch, and left %d generations open", packer.members, time.Since(ends), packer.unused)
		}
	})
}

// stuckPacker records each pack when it is told to.
type stuckPacker struct {
	countingPacker
	results chan error
}

func (p *stuckPacker) record(_ context.Context, _ upload.Flow, patches []Patch, _ opening) ([]bundle.Ref, error) {
	return make([]bundle.Ref, len(patches)), <-p.results
}

func TestRebuildingIsNoProgressWhileNoPackCanBeRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		packer := &stuckPacker{results: make(chan error)}
		bs := batches{packer: packer, fullLen: fullPack, flows: map[upload.Flow]*batching{}}
		var rebuilt, last int64
		rebuildMore := func(when string, isProgress bool) {
			synctest.Wait()
			rebuilt += 1000
			now := bs.progress(rebuilt)
			if now > last != isProgress {
				t.Errorf("%s, the progress went from %d to %d", when, last, now)
			}
			last = now
		}
		rebuildMore("before any pack", true)
		for range 3 {
			go func() {
				_, _ = bs.add(t.Context(), upload.Flow{}, func() (Patch, error) { return Patch{Member: new(pack.Member)}, nil })
			}()
			rebuildMore("while packs are stuck", false)
		}
		packer.results <- errors.New("it failed")
		rebuildMore("after one has failed", false)
		packer.results <- nil
		rebuildMore("after one was recorded", true)
		rebuildMore("while the last is stuck", false)
		packer.results <- nil
		rebuildMore("after the last", true)
		rebuildMore("with none left", true)
	})
}
