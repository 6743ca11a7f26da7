package storage

import (
	"slices"
	"time"

	"granary/internal/catalog"
)

// Gap is a run of numbers that this catalog skipped, because commands that it
// has lost may have issued them. Commands are lost by a restore, by accepting
// the loss of most control nodes' disks, and by starting them from old disks.
// The last of these cannot be detected, so every election among all control nodes leaves a gap.
//
// Lost commands may have placed bundles or moved shards, and then deleted the pieces that this
// catalog lists, so that only theirs are left. So the rule of Attempt has one exception. A piece is
// an orphan if its attempt is in a gap, was open when one was left, or is yet to be issued, and its
// generation exists and does not list it. An orphan is not condemned, and
// AdoptPieces can list it, once. From then on it is a piece like any other.
type Gap struct {
	From, To uint64 // both are in it
	Era      uint64 // of the election that left it, or zero
	Time     time.Time
}

var (
	gaps    = catalog.NewTable[Gap](0x32).AddedIn(catalog.V2) // To
	lastGap = catalog.NewTable[Gap](0x33).AddedIn(catalog.V2) // one row
	// cutAttempts lists the attempts that were open when a gap was left, and whose results have not arrived since.
	cutAttempts   = catalog.NewTable[struct{}](0x34).AddedIn(catalog.V2)
	formerOrphans = catalog.NewTable[struct{}](0x35).AddedIn(catalog.V2) // generation, attempt, node, index
	searchedNodes = catalog.NewTable[uint64](0x36).AddedIn(catalog.V2)   // node: the last gap for whose orphans it was searched
)

func init() {
	catalog.RegisterCommand(catalog.V1, "SkipIDs", SkipIDs{})
	catalog.RegisterCommand(catalog.V1, "MarkRestored", MarkRestored{})
	catalog.RegisterCommand(catalog.V1, "AdoptPieces", AdoptPieces{})
	catalog.RegisterCommand(catalog.V2, "LeaveGap", LeaveGap{})
	catalog.RegisterCommand(catalog.V2, "NodesSearched", NodesSearched{})
}

// These are the least sizes of a gap. A busy catalog takes weeks to issue shortGap numbers, and years to issue longGap.
const shortGap, longGap = 1 << 28, 1 << 36

// LeaveGap is each leader's first command after an election among all control nodes.
type LeaveGap struct {
	Era   uint64 // names that election
	Lossy bool   // the operator has accepted that commands were lost
}

// Apply leaves one gap for each era.
func (c LeaveGap) Apply(tx *catalog.Tx) (struct{}, error) {
	if LastGap(tx.View).Era != c.Era {
		c.leave(tx)
	}
	return struct{}{}, nil
}

func (c LeaveGap) leave(tx *catalog.Tx) {
	if c.Lossy {
		leaveGap(tx, c.Era, longGap)
		distrust(tx)
	} else {
		leaveGap(tx, c.Era, shortGap)
	}
}

// MarkRestored is the first step on a catalog restored from Backup, before any node serves it.
type MarkRestored struct {
	Backup Backup
	Floor  uint64 // a number above any command that the lost catalog reached
}

// Apply leaves a gap, and raises the numbers in Versions so far that every gateway drops its cached answers.
func (c MarkRestored) Apply(tx *catalog.Tx) (struct{}, error) {
	if err := tx.Version().Allows(catalog.GapsAreRecorded); err != nil {
		return struct{}{}, err
	}
	b := ReadBackups(tx.View)
	c.Backup.LastID = tx.Meta().LastID
	b.Latest, b.Kept, b.Restored, b.Abandoned = c.Backup.ID, append(b.Kept, c.Backup), true, false
	backups.Put(tx, nil, b)
	tx.Meta().Versions = catalog.Versions{LastCommand: c.Floor, Names: c.Floor, Data: c.Floor}
	leaveGap(tx, 0, longGap)
	distrust(tx)
	return struct{}{}, nil
}

// leaveGap skips at least n numbers.
//
// The cluster may have been started from this very state before, and this catalog would have no trace of that. So the
// gap grows with the time since the last one, to cover the numbers that were issued in such a run. It also ends at a
// random number, so that two runs do not issue the same numbers even if the clock stands still. If the gap is
// too short all the same, no piece is lost: see ResultMayBeLost and skipPastBackups.
func leaveGap(tx *catalog.Tx, era, n uint64) {
	// The count of seconds is taken modulo about 12 days, so that a wildly wrong clock cannot use up the numbers.
	const perSecond, seconds = 1 << 20, 1 << 20
	var since time.Time
	if last := LastGap(tx.View); last.To != 0 {
		since = last.Time
	} else if founding, ok := gaps.Get(tx.View, catalog.IDKey(tx.Meta().EarlierIDs)); ok {
		since = founding.Time
	}
	n += uint64(tx.Now.Unix()-since.Unix())%seconds*perSecond + tx.Random(perSecond)
	gap := Gap{tx.Meta().LastID + 1, tx.Meta().LastID + n, era, tx.Now}
	tx.Meta().LastID = gap.To
	gaps.Put(tx, catalog.IDKey(gap.To), gap)
	lastGap.Put(tx, nil, gap)
	for a := range Attempts(tx.View) {
		cutAttempts.Put(tx, catalog.IDKey(a.ID), struct{}{})
	}
	b := ReadBackups(tx.View)
	b.Unsearched = gap.To
	backups.Put(tx, nil, b)
}

// skippedNodeIDs is more nodes than a cluster adds in years.
const skippedNodeIDs = 1 << 14

// LossesBeforeV5 counts the catalog's restores and accepted losses by the node ids that they skipped, which is all that earlier
// versions recorded of them. ok is false once there has been one at version 5 or later.
func LossesBeforeV5(v *catalog.View) (losses uint64, ok bool) {
	return uint64(v.Meta().LastNode / skippedNodeIDs), !lastLoss.Has(v, nil)
}

// distrust runs when commands are certain to have been lost. It stops every piece from counting until an inventory
// has found it, skips the node ids that those commands may have given out, and makes clients forget their bundles.
func distrust(tx *catalog.Tx) {
	for _, n := range nodes.Scan(tx.View, nil, nil) {
		changeNodes(tx, []catalog.NodeID{n.ID}, (*Node).doubt)
	}
	lastLoss.Put(tx, nil, tx.Meta().LastID)
	tx.Meta().LastNode += skippedNodeIDs
	tx.Meta().DedupEpoch = max(tx.Meta().DedupEpoch, tx.Meta().LastID)
	NewDedupEpoch(tx)
}

// LastGap returns the newest gap, or the zero Gap.
func LastGap(v *catalog.View) Gap {
	gap, _ := lastGap.Get(v, nil)
	return gap
}

// Gaps lists every gap, oldest first. None is ever changed or forgotten, and each ends at a random number.
func Gaps(v *catalog.View) (all []Gap) {
	for _, gap := range gaps.Scan(v, nil, nil) {
		all = append(all, gap)
	}
	return all
}

// IssuedID returns the number that lies the given share of the way through those that were really issued, leaving out the gaps.
// A share of 0 gives the start, and 1 the last.
func IssuedID(v *catalog.View, share float64) uint64 {
	issued := v.Meta().LastID
	for _, gap := range gaps.Scan(v, nil, nil) {
		issued -= gap.To - gap.From + 1
	}
	id := uint64(share * float64(issued))
	for _, gap := range gaps.Scan(v, nil, nil) {
		if id >= gap.From {
			id += gap.To - gap.From + 1
		}
	}
	return id
}

// ResultMayBeLost reports whether lost commands may have recorded the attempt's result.
func ResultMayBeLost(v *catalog.View, attempt uint64) bool {
	if end := LastGap(v).To; attempt > end {
		return end != 0 && attempt > v.Meta().LastID // lost commands may have issued numbers beyond the gap
	}
	for _, gap := range gaps.Scan(v, nil, catalog.IDKey(attempt)) {
		return attempt >= gap.From || cutAttempts.Has(v, catalog.IDKey(attempt))
	}
	return false
}

// resultArrived notes that the result of an open attempt has reached this catalog. A writer stops sending a result once it has
// been accepted, so no lost command accepted this one, and the attempt's pieces are not orphans.
func resultArrived(tx *catalog.Tx, attempt uint64) {
	if k := catalog.IDKey(attempt); cutAttempts.Has(tx.View, k) {
		cutAttempts.Delete(tx, k)
	}
}

func orphanKey(at Location) catalog.Key {
	return catalog.IDKey(at.Gen).U64(at.Attempt).U64(uint64(at.Node)).Bytes([]byte{at.Index})
}

// IsOrphan reports whether a piece is an orphan, as Gap defines it.
func IsOrphan(v *catalog.View, at Location) bool {
	return ResultMayBeLost(v, at.Attempt) && generations.Has(v, catalog.IDKey(at.Gen)) && !formerOrphans.Has(v, orphanKey(at))
}

// isSpared reports whether a piece that no generation lists must stay all the same: it is an orphan, or
// its generation is known only to a backup that lost commands took, or to another catalog.
func isSpared(v *catalog.View, at Location) bool {
	if !MayInherit(v, at.Gen) {
		return IsOrphan(v, at)
	}
	b := ReadBackups(v)
	return b.need(at.Gen, 0) || b.isForeign(at.Gen)
}

// WantsOrphan reports whether AdoptPieces would list the piece.
func WantsOrphan(v *catalog.View, at Location) bool {
	_, ok := withOrphan(v, at)
	return ok
}

// withOrphan returns the piece's generation with the piece listed, unless that
// would displace one that counts. The failure domain's cap does not apply: the
// shard may be needed to rebuild the others, and repair moves it afterwards.
func withOrphan(v *catalog.View, at Location) (g Generation, ok bool) {
	g, _ = GenerationByID(v, at.Gen)
	n := NodeByID(v, at.Node)
	if !IsOrphan(v, at) || n.Lost {
		return g, false
	}
	p := Piece{Node: n.ID, Attempt: at.Attempt, NodeStarts: n.Starts}
	onNode := func(q Piece) bool { return q.Node == n.ID }
	switch {
	case n.Role == Stager && at.Index == CopyIndex:
		if i := slices.IndexFunc(g.Copies, onNode); i >= 0 && pieceCounts(v, g.Copies[i]) {
			return g, false
		}
		g.Copies = append(slices.DeleteFunc(g.Copies, onNode), p)
	case n.Role == Host && at.Index < Shards:
		if len(g.Shards) == 0 {
			g.Shards = make(Pieces, Shards)
		}
		if pieceCounts(v, g.Shards[at.Index]) {
			return g, false
		}
		if i := slices.IndexFunc(g.Shards, onNode); i >= 0 && i != int(at.Index) {
			if !g.Shards[i].Missing {
				return g, false
			}
			g.Shards[i] = Piece{} // the host lost that shard, and was later given this one
		}
		g.Shards[at.Index] = p
	default:
		return g, false
	}
	return g, true
}

// AdoptPieces adds orphans to their generations, once they have been read and found good.
type AdoptPieces struct {
	Found      []Location
	NodeStarts map[catalog.NodeID]uint32 `cbor:"Lives,omitzero" since:"2"` // each node's Starts, from before the reads
	// Spare names orphans on stagers that are not needed, and that take room from uploads. Each is condemned, but only if all
	// 30 shards of its generation count. An unneeded orphan on a host is left until its generation is deleted.
	Spare []Location `cbor:",omitzero" since:"2"`
}

// Apply returns how many pieces it listed. It closes their attempts, so that no piece enters twice.
func (c AdoptPieces) Apply(tx *catalog.Tx) (adopted int, _ error) {
	settle := func(at Location) {
		attempts.Delete(tx, catalog.IDKey(at.Attempt))
		formerOrphans.Put(tx, orphanKey(at), struct{}{})
	}
	for _, at := range c.Found {
		starts, known := c.NodeStarts[at.Node]
		if g, ok := withOrphan(tx.View, at); ok && known && starts == NodeByID(tx.View, at.Node).Starts {
			old, _ := GenerationByID(tx.View, at.Gen)
			changeGeneration(tx, old, g)
			settle(at)
			adopted++
		}
	}
	for _, at := range c.Spare {
		if g, _ := GenerationByID(tx.View, at.Gen); OnStager(tx.View, at) && IsOrphan(tx.View, at) && HealthOf(tx.View, g).Shards == Shards {
			settle(at)
		}
	}
	return adopted, nil
}

// NodesSearched records that the nodes have been searched for orphans, and have none left that is known to be of use. Gap is
// what SearchRound returned before their inventories began.
type NodesSearched struct {
	Gap uint64
	IDs []catalog.NodeID
}

// Apply implements Command.
func (c NodesSearched) Apply(tx *catalog.Tx) (struct{}, error) {
	for _, id := range c.IDs {
		searchedNodes.Put(tx, catalog.IDKey(id), c.Gap)
	}
	return struct{}{}, nil
}

// IsSearched reports whether the node has been searched for the orphans of every gap.
func IsSearched(v *catalog.View, id catalog.NodeID) bool {
	gap, _ := searchedNodes.Get(v, catalog.IDKey(id))
	return gap == SearchRound(v)
}

// MayHaveBeenDeleted reports whether a generation cannot be read, and lost commands may be the reason. Cleanup deletes all of a
// bundle's pieces, so one of which a search has found some since the last gap has been lost in another way.
func MayHaveBeenDeleted(v *catalog.View, g Generation) bool {
	b := Assess(v, g)
	if b.Standing() > Lost || !v.Has(catalog.UndosPassOverLostFiles) {
		return b.Standing() <= Lost
	}
	return slices.ContainsFunc(b.Plain(), func(plain Bundle) bool {
		g, _ := GenerationByID(v, plain.Ref.Gen)
		return plain.Standing() <= Lost && g.HealthBy(func(p Piece, _ uint8) bool { return pieceCounts(v, p) && IsSearched(v, p.Node) }) == Health{}
	})
}
