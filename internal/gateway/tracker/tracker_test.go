package tracker

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/format/peering"
	"granary/internal/rpc"
)

var epoch = time.Unix(1e9, 0)

func visit(i int) Visit {
	v := Visit{Addr: netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(i+1))}
	binary.BigEndian.PutUint32(v.Key[:], uint32(i))
	return v
}

func announce(t *testing.T, table *Table, at time.Duration, v Visit) peering.Orders {
	t.Helper()
	orders, err := table.Announce(epoch.Add(at), v)
	if err != nil {
		t.Fatal(err)
	}
	return orders
}

func TestOnlyAConnectionOrATrustedProxyGivesAnAddress(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/28")}
	for _, c := range []struct {
		remote    string
		forwarded []string
		want      string
	}{
		{"198.51.100.7:1", nil, "198.51.100.7"},
		{"[::ffff:198.51.100.7]:1", nil, "198.51.100.7"},
		{"198.51.100.7:1", []string{"203.0.113.9"}, ""},
		{"192.0.2.1:1", []string{"198.51.100.7"}, "198.51.100.7"},
		{"192.0.2.1:1", []string{"198.51.100.7, 192.0.2.2"}, "198.51.100.7"},
		{"192.0.2.1:1", []string{"203.0.113.9, 198.51.100.7"}, ""},
		{"192.0.2.1:1", []string{"203.0.113.9", "198.51.100.7"}, ""},
		{"192.0.2.1:1", []string{"not an address"}, ""},
		{"192.0.2.1:1", []string{"0.0.0.0"}, ""},
		{"[fe80::1%eth0]:1", nil, ""},
	} {
		got, hidden := clientAddr(&http.Request{RemoteAddr: c.remote, Header: http.Header{"X-Forwarded-For": c.forwarded}}, proxies)
		if want, _ := netip.ParseAddr(c.want); got != want || (hidden == "") != want.IsValid() {
			t.Errorf("%s for %q: got %v, %q", c.remote, c.forwarded, got, hidden)
		}
	}
}

func TestALoopbackAddressStaysOnItsMachine(t *testing.T) {
	var table Table
	first, remote, local := visit(0), visit(1), visit(2)
	first.Addr, local.Addr, local.Local = netip.MustParseAddrPort("127.0.0.1:1234"), netip.AddrPort{}, true
	announce(t, &table, 0, first)
	if got := announce(t, &table, 0, local); len(got.Sources) != 1 || got.Import != 0 {
		t.Errorf("a local server with no address got %+v", got)
	}
	if got := announce(t, &table, 0, remote).Sources; len(got) != 0 {
		t.Errorf("a server elsewhere got %v", got)
	}
}

func TestEachStripeHasOneFeederAndEachServerAsManyTakersAsSources(t *testing.T) {
	const servers = 300
	var table Table
	for range 2 {
		for i := range servers {
			announce(t, &table, 0, visit(i))
		}
	}
	var fed peering.Stripes
	takers := map[peering.Key]int{}
	for i := range servers {
		orders := announce(t, &table, 0, visit(i))
		if fed&orders.Hub != 0 || len(orders.Sources) != insideSources {
			t.Errorf("server %d got %+v", i, orders)
		}
		fed |= orders.Hub
		for _, s := range orders.Sources {
			takers[s.Key]++
		}
	}
	for i := range servers {
		if n := takers[visit(i).Key]; n < insideSources-3 || n > insideSources+3 {
			t.Errorf("server %d has %d takers", i, n)
		}
	}
	if fed != peering.AllStripes {
		t.Errorf("only %b are fed", fed)
	}
}

func TestANewTrackerKeepsTheFeeders(t *testing.T) {
	var table Table
	for i, stripes := range []peering.Stripes{0, 0x00ff, 0xff00} {
		v := visit(i)
		v.Report.Duties = &peering.Duties{Import: stripes, Hub: stripes}
		if got := announce(t, &table, 0, v).Duties; got != *v.Report.Duties {
			t.Errorf("server %d held %b, and got %+v", i, stripes, got)
		}
	}
}

func TestOneServerHasOneVote(t *testing.T) {
	var table Table
	announce(t, &table, 0, visit(0))
	v := visit(1)
	v.Report.Avoid = slices.Repeat([]peering.Key{visit(0).Key}, peering.MaxListed)
	for range 3 {
		announce(t, &table, 0, v)
	}
	if got := table.swarms[v.Swarm].members[visit(0).Key].votes; got != -1 {
		t.Errorf("trust is %d", got)
	}
}

func TestStateIsBoundedAndExpires(t *testing.T) {
	const maxMembers = leastEntries * 10 / 12 // Every ten have a swarm and a rack.
	const maxPerUser = maxMembers * 3 / 4
	var table Table
	join := func(i int, user catalog.UserID) error {
		v := visit(i)
		v.User = user
		binary.BigEndian.PutUint32(v.Swarm[:], uint32(i/10))
		_, err := table.Announce(epoch, v)
		return err
	}
	for i := range maxMembers {
		if i == maxPerUser && !errors.Is(join(i, 0), ErrFull) {
			t.Fatal("one user took more than its share")
		}
		if err := join(i, catalog.UserID(i/maxPerUser)); err != nil {
			t.Fatal(err)
		}
	}
	if !errors.Is(join(maxMembers, 2), ErrFull) || join(0, 0) != nil {
		t.Error("a full table must refuse newcomers, and only them")
	}
	orders := announce(t, &table, longestGap+lateBy, visit(0))
	if table.members != 1 || len(table.swarms) != 1 || len(table.byUser) != 1 || orders.Needy != 1 || orders.Hub != peering.AllStripes {
		t.Errorf("%d members in %d swarms are left, and a newcomer got %+v", table.members, len(table.swarms), orders)
	}
}

func TestServersStayForAReleaseThatIsSpreadOverTime(t *testing.T) {
	var table Table
	// Each server comes, is done after a second, and leaves. It reports whether it was asked to stay.
	asked := func(at time.Duration, machine byte) bool {
		v := visit(int(at / time.Second))
		v.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, machine}), 1)
		announce(t, &table, at, v)
		v.Report = peering.Report{Done: true, Duties: &peering.Duties{}}
		orders := announce(t, &table, at+time.Second, v)
		v.Report.Leaving = true
		announce(t, &table, at+time.Second, v)
		return orders.Expected
	}
	if asked(0, 1) || asked(20*time.Second, 1) {
		t.Error("pulls on one machine were asked to stay")
	}
	if !asked(40*time.Second, 2) || !asked(42*time.Second, 3) {
		t.Error("a server of a release was not asked to stay")
	}
	if asked(time.Hour, 4) {
		t.Error("a server was asked to stay an hour after the release")
	}
}

func TestAFleetsStripesAreReservedOnlyWhileItIsArriving(t *testing.T) {
	var table Table
	member := func(i int) Visit {
		v := visit(i)
		v.Report = peering.Report{Duties: &peering.Duties{Import: 1 << i, Hub: 1 << i}, Inherited: true}
		return v
	}
	const pause = gatherGap * 2 / 3
	for i := range 3 {
		if got := announce(t, &table, time.Duration(i)*pause, member(i)); !got.Gathering || got.Duties != *member(i).Report.Duties {
			t.Errorf("server %d got %+v", i, got)
		}
	}
	if got := announce(t, &table, 2*pause+gatherGap, member(0)); got.Gathering || got.Hub != peering.AllStripes&^0b110 {
		t.Errorf("once nobody else comes, a server gets %+v", got)
	}
}

func TestServersThatOneGatewayHasNoRoomForFindPeersOnTheNext(t *testing.T) {
	tables, alone := map[string]*Table{"a": {}, "b": {}}, 0
	for i := range leastEntries {
		v := visit(i)
		v.Rack = fmt.Sprint(i / 40)
		orders, err := firstWithRoom(t.Context(), []rpc.Peer{{Name: "dead"}, {Name: "a"}, {Name: "b"}}, func(g rpc.Peer) (peering.Orders, error) {
			if tables[g.Name] == nil {
				return peering.Orders{}, errSkipped
			}
			return tables[g.Name].Announce(epoch, v)
		})
		if err != nil {
			t.Fatalf("server %d: %v", i, err)
		} else if len(orders.Sources) == 0 {
			alone++
		}
	}
	if alone != len(tables) {
		t.Errorf("%d servers got no source, and only the first on each gateway should", alone)
	}
}

func TestEachFollowerWithDutiesHasOneDeputy(t *testing.T) {
	var table Table
	orders := map[peering.Key]peering.Orders{}
	for range 3 {
		for i := range 100 {
			v := visit(i)
			v.Rack, v.Report.Idle = fmt.Sprint(i%4), true
			orders[v.Key] = announce(t, &table, 0, v)
		}
	}
	deputies := map[peering.Key]int{}
	for _, o := range orders {
		for n, w := range o.Wards {
			if w.Duties != orders[w.Key].Duties || !slices.ContainsFunc(o.Sources, func(s peering.Source) bool { return s.Key == w.Key && !s.Outside }) {
				t.Fatalf("a ward with %+v is listed with %+v, or is no source", orders[w.Key].Duties, w.Duties)
			} else if n == 0 {
				deputies[w.Key]++
			}
		}
	}
	for key, o := range orders {
		if o.Import != 0 && deputies[key] != 1 {
			t.Errorf("a follower with %+v has %d deputies", o.Duties, deputies[key])
		}
	}
}

// Its excuse used to last until it was forgotten, which kept all the others waiting for 6 s.
func TestAServerThatFreezesWhileItWaitsForTheHubLosesItsStripes(t *testing.T) {
	var table Table
	frozen, starved := visit(0), visit(1)
	announce(t, &table, 0, frozen)
	announce(t, &table, 0, starved)
	frozen.Report.Waiting = announce(t, &table, 0, frozen).Hub
	starved.Report.Starved = announce(t, &table, 0, frozen).Hub
	if got := announce(t, &table, 1100*time.Millisecond, starved).Hub; got&frozen.Report.Waiting != 0 {
		t.Error("it has lost a stripe although it may be waiting")
	}
	if got := announce(t, &table, 2200*time.Millisecond, starved).Hub; got&frozen.Report.Waiting == 0 {
		t.Error("it keeps its stripes")
	}
}
