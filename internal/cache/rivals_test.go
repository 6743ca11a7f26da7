package cache

import (
	"container/list"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

type set = simplelru.LRU[int, int]

func newSet() *set { return must(simplelru.NewLRU[int, int](1<<30, nil)) }

type plainLRU struct{ *set }

func (l plainLRU) touch(page int, _ time.Time) bool {
	hit := l.Contains(page)
	l.Add(page, 0)
	return hit
}

// s3FIFO is a small queue for newcomers, a main queue with second chances, and a list of ghosts.
type s3FIFO struct {
	size               int
	small, main, ghost *set
	uses               map[int]int
}

func (s *s3FIFO) touch(page int, _ time.Time) bool {
	if s.small.Contains(page) || s.main.Contains(page) {
		s.uses[page] = min(s.uses[page]+1, 3)
		return true
	}
	for s.small.Len()+s.main.Len() >= s.size {
		from := s.main
		if s.small.Len() >= s.size/10 {
			from = s.small
		}
		old, _, _ := from.RemoveOldest()
		if s.uses[old] > 0 {
			s.uses[old]--
			s.main.Add(old, 0)
		} else if from == s.small {
			s.ghost.Add(old, 0)
		}
	}
	if s.uses[page] = 0; s.ghost.Remove(page) {
		s.main.Add(page, 0)
	} else {
		s.small.Add(page, 0)
	}
	return false
}

// tinyLFU admits from a window to a segmented LRU by frequency. Its counts are exact, and halved now and then.
type tinyLFU struct {
	size, seen                   int
	window, probation, protected *set
	uses                         map[int]int
}

func (w *tinyLFU) touch(page int, _ time.Time) bool {
	w.uses[page] = min(w.uses[page]+1, 15)
	if w.seen++; w.seen%(10*w.size) == 0 {
		for p := range w.uses {
			w.uses[p] /= 2
		}
	}
	if _, ok := w.window.Get(page); ok {
		return true
	}
	if w.probation.Remove(page) || w.protected.Contains(page) {
		if w.protected.Add(page, 0); w.protected.Len() > w.size*8/10 {
			old, _, _ := w.protected.RemoveOldest()
			w.probation.Add(old, 0)
		}
		return true
	}
	if w.window.Add(page, 0); w.window.Len() > w.size/100 {
		old, _, _ := w.window.RemoveOldest()
		if w.window.Len()+w.probation.Len()+w.protected.Len() >= w.size {
			victim, _, _ := w.probation.GetOldest()
			if w.uses[old] <= w.uses[victim] {
				return false
			}
			w.probation.Remove(victim)
		}
		w.probation.Add(old, 0)
	}
	return false
}

// lirs keeps the pages with the shortest reuse distance, and a hundredth of its space for others.
type lirs struct {
	size      int
	stack     list.List
	place     map[int]*list.Element
	low, high *set
}

func (l *lirs) touch(page int, _ time.Time) bool {
	hit, stacked := l.low.Contains(page) || l.high.Contains(page), l.place[page] != nil
	if stacked {
		l.stack.Remove(l.place[page])
	}
	l.place[page] = l.stack.PushBack(page)
	lows := l.size - l.size/100
	if stacked || l.low.Len() < lows {
		l.high.Remove(page)
		if l.low.Add(page, 0); l.low.Len() > lows {
			old, _, _ := l.low.RemoveOldest()
			l.high.Add(old, 0)
		}
	} else {
		l.high.Add(page, 0)
	}
	if l.low.Len()+l.high.Len() > l.size {
		l.high.RemoveOldest()
	}
	for !l.low.Contains(l.stack.Front().Value.(int)) {
		delete(l.place, l.stack.Remove(l.stack.Front()).(int))
	}
	return hit
}

// clairvoyant counts the misses of Belady's rule, with the whole cache to use.
func clairvoyant(all []access) (n int) {
	next, upcoming := make([]int, len(all)), map[int]int{}
	for i, a := range slices.Backward(all) {
		if next[i] = len(all); upcoming[a.page] > 0 {
			next[i] = upcoming[a.page]
		}
		upcoming[a.page] = i
	}
	held := map[int]int{}
	for i, a := range all {
		if _, ok := held[a.page]; !ok && a.at >= 0 {
			n++
		}
		if held[a.page] = next[i]; len(held) > tracePages {
			far := a.page
			for p, at := range held {
				if at > held[far] {
					far = p
				}
			}
			delete(held, far)
		}
	}
	return n
}

func BenchmarkRivals(b *testing.B) {
	const size = tracePages - memoryPages
	for _, traffic := range traffics {
		all := newTrace(traffic.add)
		b.Run(traffic.name, func(b *testing.B) {
			reads := len(slices.DeleteFunc(slices.Clone(all), func(a access) bool { return a.at < 0 }))
			b.ReportMetric(float64(reads), "reads")
			b.ReportMetric(float64(clairvoyant(all)), "best")
			for name, c := range map[string]candidate{
				"ours":    policyOf(size),
				"lru":     plainLRU{must(simplelru.NewLRU[int, int](size, nil))},
				"s3fifo":  &s3FIFO{size, newSet(), newSet(), must(simplelru.NewLRU[int, int](size, nil)), map[int]int{}},
				"tinylfu": &tinyLFU{size: size, window: newSet(), probation: newSet(), protected: newSet(), uses: map[int]int{}},
				"lirs":    &lirs{size: size, place: map[int]*list.Element{}, low: newSet(), high: newSet()},
			} {
				b.ReportMetric(float64(misses(all, c)), name)
			}
		})
	}
}
