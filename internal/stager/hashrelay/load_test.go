package hashrelay

import (
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/fair"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/stager/kept"
)

func TestAnEditSplitsNoFetch(t *testing.T) {
	var table bundle.Table
	for chunk := make([]byte, 60_000); table.Chunks() < 900; {
		table = table.Append(xet.Hash{}, chunk, chunk)
	}
	leg := Leg{Refs: []bundle.Ref{table.Ref(1, xet.Hash{})}}
	for _, start := range []uint32{0, 100, 200, 700} {
		leg.Terms = append(leg.Terms, files.Term{Start: start, End: start + 99})
	}
	l := &loading{job: &job{order: order{Leg: leg}}}
	must.Do(l.locate([]bundle.Table{table}, []*kept.Copy{nil}))
	if f := l.fetches; len(f) != 2 || f[0].end != table.Offset(299) || f[1].off != table.Offset(700) {
		t.Errorf("there are %d fetches, and the first ends at %d", len(f), f[0].end)
	}
}

func TestFetchesLeaveRoomAtTheHosts(t *testing.T) {
	const hosts, stagers, fetchLen = 100, 5, 10 << 20
	var members []remote.Member
	for i := range hosts + stagers {
		members = append(members, remote.Member{Node: storage.Node{Role: storage.Host}, Up: true})
		if i < stagers {
			members[i].Role = storage.Stager
		}
	}
	w := &Worker{roster: func() *remote.Roster { return remote.NewRoster(members, 0) }, fleet: fair.NewPool(fleetShares)}
	var asked [2]int64 // by all stagers, for two repositories
	for repo := range asked {
		for w.fleet.TryAcquire(uint64(repo), w.sharesOf(fetchLen)) {
			asked[repo] += stagers * fetchLen
		}
	}
	if allowance := int64(hosts * perHost); asked[0] > allowance/2 || asked[1] == 0 || asked[0]+asked[1] > allowance {
		t.Errorf("two pushes await %v bytes, of an allowance of %d", asked, allowance)
	}
}

// LZ4 lets a client make a frame far longer than its chunk, and a file may name the same chunks again and again.
func TestLongFramesMakeNoLongFetch(t *testing.T) {
	var table bundle.Table
	for frame := make([]byte, xet.MaxChunkLen); table.Chunks() < 500; {
		table = table.Append(xet.Hash{}, frame, frame[:1])
	}
	plan := NewPlan(1)
	for start := maxLegTerms; start > 0; start-- {
		plan.Add(table.Ref(1, xet.Hash{}), table, start, table.Chunks())
	}
	for _, leg := range plan.Legs() {
		l, size := &loading{job: &job{order: order{Leg: leg}}}, 0
		must.Do(l.locate([]bundle.Table{table}, []*kept.Copy{nil}))
		for _, f := range l.fetches {
			size += f.end - f.off
		}
		if size > 2*maxLegSize {
			t.Fatalf("a leg of %d bytes takes %d bytes of memory", leg.Size(), size)
		}
	}
}
