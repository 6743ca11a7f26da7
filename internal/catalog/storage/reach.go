package storage

// A piece on a node that is down still counts, since most nodes return. This file has the limits to that:
//
//   - Bytes that a client has sent are not dropped in favour of an exposed bundle, nor committed on one.
//   - No commit rests on a bundle that is out of reach, and none is offered for reuse.
//   - No commit counts a piece on a stager that is down. A host that is down is one of the 20 that may be lost.
//   - Nothing on a stager is freed in favour of a shard on a host that is down.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/format/xet"
)

// Reach says what the nodes that are down take away from a bundle. It is zero if they make no difference.
type Reach struct {
	// Exposed means that some of its pieces are on such nodes, and the others are not durable.
	Exposed bool
	// OutOfReach means, in addition, that the others are not readable.
	OutOfReach bool
	// Understaged means that it is durable only by counting pieces on stagers that are down.
	Understaged bool
}

// HealthInReach is HealthOf without the pieces on nodes that are down.
func HealthInReach(v *catalog.View, g Generation) Health {
	return g.HealthBy(func(p Piece, _ uint8) bool { return pieceCounts(v, p) && !v.IsDown(p.Node) })
}

// reachOf compares all, which is the generation's HealthOf, with its health in reach.
func reachOf(v *catalog.View, g Generation, all Health) Reach {
	if !v.AnyDown() {
		return Reach{}
	}
	near := HealthInReach(v, g)
	if near.Durable() || near == all {
		return Reach{}
	}
	return Reach{Exposed: true, OutOfReach: !near.Readable(), Understaged: all.Durable() && !healthWithoutDownStagers(v, g).Durable()}
}

func healthWithoutDownStagers(v *catalog.View, g Generation) Health {
	return g.HealthBy(func(p Piece, _ uint8) bool {
		n := NodeByID(v, p.Node)
		return n.Counts(p) && !(n.Role == Stager && v.IsDown(n.ID))
	})
}

// FirstUsedAfter reports whether a bundle has had a reference, and got its first when Meta.LastID was beyond id.
func FirstUsedAfter(v *catalog.View, hash xet.Hash, id uint64) bool {
	b, _ := bundles.Get(v, hash[:])
	return b.FirstUse != notYet && b.FirstUse > id
}

// AnyStagerDown reports whether some stager is known to be down.
func AnyStagerDown(v *catalog.View) bool {
	return slices.ContainsFunc(v.Down(), func(id catalog.NodeID) bool { return NodeByID(v, id).Role == Stager })
}

// HealthForCommit counts only the pieces of g that a commit which needs a Standing may count. So it is durable if
// g has that standing, and readable if g has ToRead. A prepared commit stores its judgement in this form.
func HealthForCommit(v *catalog.View, g Generation, needed Standing) Health {
	switch b := Assess(v, g); {
	case g.Patch != nil && !v.AnyDown():
		return b.Health
	case g.Patch != nil:
		return HealthForCommit(v, CurrentGeneration(v, b.weakest().Ref.Hash), needed)
	case needed == ToKeepSent:
		return HealthInReach(v, g)
	case b.Reach.OutOfReach:
		return Health{}
	case b.Reach.Understaged:
		return healthWithoutDownStagers(v, g)
	default:
		return b.Health
	}
}

// markAbsentIfDown stops counting a piece whose node is down, so that it is written again elsewhere. It stays listed until
// then, and counts again if its node returns and lists it first.
func (p *Piece) markAbsentIfDown(v *catalog.View) {
	if v.IsDown(p.Node) && !p.Missing {
		p.Missing, p.NodeStarts = true, absentMark
	}
}

// giveUpDownShards marks the shards on hosts that are down, if they are all that keeps g's pieces on stagers from being
// freed. Staging would otherwise wait for each such host until it returned or was lost.
//
// It does nothing if the outcome has a shard on such a host while the leader is cut off. Stagers then go on writing to
// hosts that the leader does not reach, and each attempt would have the shards of the one before written again.
func (g *Generation) giveUpDownShards(v *catalog.View, o Outcome) {
	onDownHost := func(r Receipt) bool { return v.IsDown(r.Node) && NodeByID(v, r.Node).Role == Host }
	if !v.AnyDown() || slices.ContainsFunc(o.Receipts, onDownHost) && leaderIsCutOff(v) {
		return
	}
	if len(g.Copies) > 0 && ProvenHealth(v, *g).Shards == Shards {
		for i := range g.Shards {
			g.Shards[i].markAbsentIfDown(v)
		}
	}
	for _, h := range g.Held {
		if pieceProves(v, g.Shards[h.Index]) {
			g.Shards[h.Index].markAbsentIfDown(v)
		}
	}
}

// LooksCutOff reports whether so many of the hosts are silent that the fault is more likely the hub's own.
func LooksCutOff(silent, hosts int) bool { return 3*silent > 2*hosts }

func leaderIsCutOff(v *catalog.View) bool {
	silent, hosts := 0, 0
	for _, n := range nodes.Scan(v, nil, nil) {
		if n.Role == Host && !n.Lost && n.BootID != 0 {
			hosts++
			if v.IsDown(n.ID) {
				silent++
			}
		}
	}
	return LooksCutOff(silent, hosts)
}

func init() { catalog.RegisterCommand(catalog.V5, "DemandTopUps", DemandTopUps{}) }

// DemandTopUps stops counting the pieces of exposed bundles that are on nodes that are down, so that a top-up writes them
// again. It leaves alone a bundle that is out of reach, from which nothing could be rebuilt.
type DemandTopUps struct{ Hashes []xet.Hash }

// Apply implements Command.
func (c DemandTopUps) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, hash := range c.Hashes {
		for _, old := range Carriers(tx.View, hash) {
			if !tx.AnyDown() {
				continue // version 5 has read the generation by now, and reads no node
			}
			if reach := Assess(tx.View, old).Reach; reach.Exposed && !reach.OutOfReach {
				g := old.cloned()
				for _, p := range g.Pieces() {
					p.markAbsentIfDown(tx.View)
				}
				changeGeneration(tx, old, g)
			}
		}
	}
	return struct{}{}, nil
}
