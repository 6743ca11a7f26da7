package health

import (
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

const (
	// rejoinTime is how long after the end of a cut every host that runs has answered: one probe may have to fail first.
	rejoinTime = 2 * fleet.HostPatience
	// usualDrain is how long placement gets to empty a draining stager by itself.
	usualDrain = 20 * time.Second
)

// Look takes the catalog's latest list of nodes, judges every node, and returns the picture.
func (l *Liveness) Look(records []storage.Node, meta catalog.Meta, now time.Time) *fleet.Picture {
	l.sync(records, now)
	hosts, silent, settled := 0, 0, true
	for _, n := range l.nodes {
		if n.Role == storage.Host && !n.Lost && n.BootID != 0 {
			hosts++
			settled = settled && n.probed && (n.failures == 0 || n.answer.Boot != 0 || !n.up())
			if !n.up() {
				silent++
			}
		}
	}
	l.cutOff = storage.LooksCutOff(silent, hosts)
	l.settled = l.settled || settled
	if l.cutOff {
		l.cutOffAt = now
		for _, n := range l.nodes {
			if n.Role == storage.Host {
				n.excused = now
			}
		}
	}

	// Sick hosts are used only if the others cannot take a whole bundle, and then only those whose trial allows it.
	p, members := l.draw(records, meta, now, func(n fleet.Node) bool { return n.Sick })
	if p.RoomForBundle() < storage.Shards {
		p, members = l.draw(records, meta, now, func(n fleet.Node) bool { return n.Trial.Bars() })
	}
	p.Roster, p.CutOff, p.Bundles = remote.Summed(members, p.DomainCap), l.cutOff, meta.Bundles
	p.Rejoining = now.Sub(l.cutOffAt) < rejoinTime
	return p
}

// draw makes a picture in which the nodes that are avoided take no pieces, and the members for its roster.
func (l *Liveness) draw(records []storage.Node, meta catalog.Meta, now time.Time, avoided func(fleet.Node) bool) (*fleet.Picture, []remote.Member) {
	nodes := make([]fleet.Node, meta.LastNode+1)
	var members []remote.Member
	tight := map[catalog.NodeID]rpc.Health{}
	for _, r := range records {
		n := l.nodes[r.ID]
		judged := fleet.Node{Node: r, Up: n.up(), Sick: n.Trial.Running(), Gone: r.Lost || l.overdue(n, now), Awaited: l.awaited(n, now),
			Listed: n.listed && n.up(), Unwritable: n.answer.Unwritable != "", DiskNow: n.answer.Disk, Site: n.site, WrongFolder: n.wrongFolder}
		judged.SlowToDrain = r.Draining && now.Sub(n.drainingSince) > usualDrain
		m := remote.Member{Node: r, Used: n.answer.Used, Capacity: n.answer.Capacity}
		m.CutFrom, m.Covers = l.cutFrom(n)
		if n.answer.Boot == 0 {
			m.Capacity = 1 << 40 // it is not known yet, and zero would make the node look full
		}
		// While the hub is cut off, stagers may still reach hosts that the leader cannot.
		m.Up = !r.Lost && n.wrongFolder == "" && r.BootID != 0 && (judged.Up || l.cutOff && r.Role == storage.Host)
		m.Avoided = avoided(judged) || judged.Unwritable
		disk := rpc.Health{Used: m.Used, Capacity: m.Capacity}
		judged.Target = m.Up && !m.Avoided && !r.Draining && piece.Room(disk, true) > 0
		judged.LacksRoom = r.Role == storage.Host && !judged.Unwritable && shardio.IsFull(disk)
		if judged.Target && judged.LacksRoom {
			tight[r.ID] = disk
		}
		nodes[r.ID], members = judged, append(members, m)
	}
	p := fleet.NewPicture(nodes, meta.DomainCap)
	p.Tight = tight
	return p, members
}

// awaited reports whether repair should wait for the node's inventory before it
// replaces pieces that do not count. It waits only while that inventory is making
// progress, or for the short time in which hosts come back after the hub was cut off.
func (l *Liveness) awaited(n *vitals, now time.Time) bool {
	switch {
	case n.Verified || n.Lost || n.wrongFolder != "":
		return false
	case !n.up():
		return n.Role == storage.Host && now.Sub(l.cutOffAt) < min(l.delay(n), time.Minute)
	}
	return n.unlistedSince.IsZero() || now.Sub(n.unlistedSince) < n.patience()
}
