package upload

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// crowdedLine has three full bundles waiting for each of eight users, and has served the first.
func crowdedLine() *line {
	l := new(line)
	for range 3 {
		for user := range catalog.UserID(8) {
			l.join(Flow{user + 1, 1}, xet.MaxBundleLen)
		}
	}
	l.leave(l.tickets[0])
	return l
}

func TestASmallBundleGoesToTheFront(t *testing.T) {
	for name, flow := range map[string]Flow{"a new user": {9, 1}, "another repository": {3, 2}, "a flow that waits": {3, 1}} {
		l := crowdedLine()
		for len(l.tickets) > 0 {
			small := l.join(flow, 10_000)
			if l.tickets[0] != small {
				t.Fatalf("%s: it is not first among %d", name, len(l.tickets))
			}
			l.leave(small)
			l.leave(l.tickets[0])
		}
	}
}

func TestSmallBundlesStarveNobody(t *testing.T) {
	for name, step := range map[string]catalog.RepoID{"one repository": 0, "ever new repositories": 1} {
		l, passed := crowdedLine(), 0
		for repo := catalog.RepoID(1); ; repo += step {
			greedy := l.join(Flow{9, repo}, small/8)
			if l.tickets[0] != greedy {
				break
			}
			l.leave(greedy)
			passed += small / 8
			if passed > xet.MaxBundleLen {
				t.Fatalf("%s: small bundles have passed a large one by more than its own size", name)
			}
		}
		if other := l.join(Flow{10, 1}, 10_000); l.tickets[0] != other {
			t.Errorf("%s: one user's small bundles delay another's", name)
		}
	}
}

func TestSmallBundlesFindMemoryThatLargeOnesHaveFilled(t *testing.T) {
	m := newMemory(2 * largestBuffer)
	m.account(Flow{1, 1}, largestBuffer)
	m.account(Flow{2, 1}, largestBuffer)
	defer memoryLent.Sub(2 * largestBuffer)
	if !m.allows(Flow{1, 1}, smallestBuffer) || !m.allows(Flow{3, 1}, smallestBuffer) {
		t.Error("a small bundle must wait for a buffer")
	}
	m.lent += headroom
	if m.allows(Flow{3, 1}, smallestBuffer) {
		t.Error("small bundles can take any amount of memory")
	}
}
