package cache

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"granary/internal/must"
)

// The traces are one gateway's reads, scaled so that its cache has 1,000 pages.
const (
	tracePages  = 1000
	memoryPages = tracePages / 20
	firstOfNew  = 1 << 20 // the number of a release's first page
	crowdSize   = 53      // 2,500 pullers over 47 gateways
)

type access struct {
	at   float64 // seconds; those before 0 only fill the cache
	page int
}

type trace struct {
	rng *rand.Rand
	all []access
}

// pull reads 16 files, 8 at a time, over the given seconds.
func (t *trace) pull(start, seconds float64, first, pages int) {
	const files, atOnce = 16, 8
	for lane := range atOnce {
		at, step := start, seconds*atOnce/float64(pages)*(0.95+0.1*t.rng.Float64())
		for f := lane; f < files; f += atOnce {
			for p := f * pages / files; p < (f+1)*pages/files; p++ {
				at += step
				t.all = append(t.all, access{at, first + p})
			}
		}
	}
}

// everyday pulls 200 repositories of 32 pages by Zipf's law. Each push writes 8 pages, and checks them soon after.
func (t *trace) everyday(from, to float64) *trace {
	zipf := rand.NewZipf(t.rng, 1.1, 1, 199)
	for at := from; at < to; at += 2 {
		t.pull(at, 5, 32*int(zipf.Uint64()), 32)
		if t.rng.IntN(5) == 0 {
			for p := range 8 {
				page := firstOfNew/2 + 8*int(at) + p
				t.all = append(t.all, access{at, page}, access{at + 3, page})
			}
		}
	}
	return t
}

// release is a crowd that arrives over spread seconds. Each puller takes about the given seconds, give or take the jitter.
func (t *trace) release(pages int, spread, seconds, jitter float64) *trace {
	for i := range crowdSize {
		t.pull(spread*float64(i)/crowdSize, seconds*(1+jitter*(2*t.rng.Float64()-1)), firstOfNew, pages)
	}
	return t
}

func (t *trace) loop(pages int) *trace {
	for round := -2; round < 5; round++ {
		t.pull(100*float64(round), 90, firstOfNew, pages)
	}
	return t
}

var traffics = []struct {
	name string
	add  func(*trace) *trace
	most int // misses allowed: the goal, the least possible, or else fewer than LRU has
}{
	{"loop", func(t *trace) *trace { return t.loop(1400) }, 5 * 1400 * 35 / 100},
	{"burst", func(t *trace) *trace { return t.release(1400, 1, 600, 0.1) }, 1400},
	{"spread", func(t *trace) *trace { return t.release(1400, 600, 300, 0.1) }, 27000},
	{"mixed", func(t *trace) *trace { return t.release(1400, 60, 540, 0.1).everyday(0, 600) }, 6230},
	{"spread, fits", func(t *trace) *trace { return t.release(700, 600, 300, 0.1) }, 700},
	{"everyday", func(t *trace) *trace { return t.everyday(0, 1800) }, 13000},
}

func newTrace(add func(*trace) *trace) []access {
	t := add((&trace{rng: rand.New(rand.NewPCG(1, 2))}).everyday(-1400, -210))
	slices.SortStableFunc(t.all, func(a, b access) int { return cmp.Compare(a.at, b.at) })
	return t.all
}

// candidate is a policy for the disk. touch records a use, and reports whether the page was on disk.
type candidate interface {
	touch(page int, now time.Time) bool
}

// misses plays a trace through memory and disk, as Cache does.
func misses(all []access, disk candidate) (n int) {
	memory := must.Get(simplelru.NewLRU[int, time.Time](memoryPages, nil))
	for _, a := range all {
		now := time.Unix(1e9, int64(a.at*1e9))
		noted, inMemory := memory.Get(a.page)
		if inMemory && now.Sub(noted) < sameUse {
			continue
		}
		memory.Add(a.page, now)
		if !disk.touch(a.page, now) && !inMemory && a.at >= 0 {
			n++
		}
	}
	return n
}

func pageFile(page int) file { return file{key: key{index: page}, len: PageLen} }

func policyOf(pages int) *policy { return newPolicy(int64(pages)*pageFile(0).cost(), 1<<30) }

func (p *policy) touch(page int, now time.Time) bool {
	f := pageFile(page)
	if p.use(f.key, owned, now) {
		return true
	}
	p.admit(f, owned, now)
	return false
}

func TestPolicyOnTraces(t *testing.T) {
	for _, traffic := range traffics {
		got := misses(newTrace(traffic.add), policyOf(tracePages-memoryPages))
		t.Logf("%s: %d misses", traffic.name, got)
		if got > traffic.most {
			t.Errorf("%s: more than %d misses", traffic.name, traffic.most)
		}
	}
}

func TestSmallPagesOnALargeDiskStayWithinTheIndexsMemory(t *testing.T) {
	const index, leastPerRecord = 64 << 10, 150
	p, now := newPolicy(1<<40, index), time.Unix(1e9, 0)
	for page := range 10_000 {
		if _, ok := p.admit(file{key: key{index: page}, len: 100}, owned, now); !ok {
			t.Fatalf("page %d was refused", page)
		}
	}
	if records := len(p.files) + p.ghosts.Len(); records*leastPerRecord > index {
		t.Errorf("%d records are kept", records)
	}
}

func TestOwnedOutranksBorrowedUntilStale(t *testing.T) {
	p, now := policyOf(2), time.Unix(1e9, 0)
	admit := func(page int, c claim) ([]file, bool) {
		now = now.Add(time.Second)
		return p.admit(pageFile(page), c, now)
	}
	admit(1, owned)
	admit(2, borrowed)
	if evicted, _ := admit(3, owned); !slices.Equal(evicted, []file{pageFile(2)}) {
		t.Fatalf("an owned page displaced %v", evicted)
	}
	if _, ok := admit(4, borrowed); ok {
		t.Fatal("a borrowed page displaced an owned one")
	}
	now = now.Add(staleAfter)
	if evicted, _ := admit(4, borrowed); !slices.Equal(evicted, []file{pageFile(1)}) {
		t.Fatalf("a borrowed page displaced %v when the owned ones were stale", evicted)
	}
}

func TestNextInLineRanksBetweenOwnedAndBorrowed(t *testing.T) {
	p, now := policyOf(2), time.Unix(1e9, 0)
	for page, c := range []claim{nextInLine, borrowed, borrowed, owned} {
		p.admit(pageFile(page), c, now)
	}
	if _, ok := p.admit(pageFile(4), borrowed, now); ok {
		t.Fatal("a borrowed page displaced one that is next in line")
	}
	if evicted, _ := p.admit(pageFile(5), owned, now); !slices.Equal(evicted, []file{pageFile(0)}) {
		t.Fatalf("an owned page displaced %v", evicted)
	}
}

func TestScanSparesPagesUsedAgain(t *testing.T) {
	p, now := policyOf(100), time.Unix(1e9, 0)
	for page := range 80 {
		p.touch(page%40, now)
	}
	for page := 1000; page < 2000; page++ {
		p.touch(page, now.Add(time.Second))
	}
	for page := range 40 {
		if !p.touch(page, now.Add(time.Minute)) {
			t.Fatalf("the scan evicted page %d", page)
		}
	}
}
