package tracker

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"granary/internal/format/peering"
)

// Each eight bytes are a visit by one of 16 servers, which may say anything about itself and the others.
func FuzzAnnounces(f *testing.F) {
	f.Add([]byte("\x00\x00\x00\x00\x00\x00\x00\x00\x01\x40\x10\x01\x01\xff\x00\x20\x02\x08\x20\x00\x01\xff\x0f\x90\x00\x01\x00\x00\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, script []byte) {
		var table Table
		var at time.Duration
		for b := range slices.Chunk(script[:len(script)/8*8], 8) {
			v, flag := visit(int(b[0]%16)), func(bit int) bool { return b[1]>>bit&1 != 0 }
			v.Swarm[0], v.Rack, v.Local = b[0]>>7, string('a'+b[2]>>6), flag(0)
			v.Report = peering.Report{Leaving: flag(1) && flag(2), Done: flag(3), Using: []peering.Key{visit(int(b[3] % 16)).Key},
				Avoid: []peering.Key{visit(int(b[4] % 16)).Key}, Starved: peering.Stripes(b[5]) * 0x101, Waiting: peering.Stripes(b[6])}
			if flag(4) {
				v.Report.Duties = &peering.Duties{Import: peering.Stripes(b[6]), Hub: peering.Stripes(b[5])}
			}
			if flag(5) && flag(6) {
				v.Addr = netip.AddrPort{}
			}
			at += time.Duration(b[7]) * 10 * time.Millisecond
			orders := announce(t, &table, at, v)
			for _, source := range orders.Sources {
				if m := table.swarms[v.Swarm].members[source.Key]; m == nil || m.key == v.Key || !source.Addr.IsValid() || m.addr != source.Addr {
					t.Fatalf("%+v is no other member of the swarm", source)
				}
			}
			if orders.Hub&^orders.Import != 0 {
				t.Fatalf("the duties are %+v", orders.Duties)
			}
			for _, s := range table.swarms {
				needy := 0
				for _, m := range s.members {
					if !m.done {
						needy++
					}
				}
				for _, r := range s.racks {
					if slices.ContainsFunc(r.importers[:], func(p assignment[*member]) bool { return p.assignee != nil && s.members[p.assignee.key] != p.assignee }) {
						t.Fatal("a server that has gone holds a stripe")
					}
				}
				if needy != s.needy || slices.ContainsFunc(s.hubFetchers[:], func(p assignment[*rack]) bool { return p.assignee != nil && s.racks[p.assignee.name] != p.assignee }) {
					t.Fatalf("%d servers are counted as %d, or a rack that has gone holds a stripe", needy, s.needy)
				}
			}
		}
		table.sweep(epoch.Add(at + time.Hour))
		if table.members != 0 || table.entries != 0 || len(table.swarms)+len(table.byUser) != 0 {
			t.Fatalf("an hour later the table is %+v", table)
		}
	})
}
