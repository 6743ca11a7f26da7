package catalog

import (
	"slices"
	"time"
)

// Gap is a run of numbers that this catalog skipped, because commands that it
// has lost may have issued them. Commands are lost by a restore, by accepting
// the loss of most control nodes' disks, and by starting them from old disks.
// Nothing shows the last of these, so every election among all members leaves a gap.
//
// Lost commands placed bundles and moved shards, and then deleted the pieces
// that this catalog lists. So the rule of Attempt has one exception. A piece is
// an orphan if its attempt is in a gap, or was open when one was left, and its
// generation exists and does not list it. An orphan is not condemned, and
// AdoptPieces can list it, once. From then on it is a piece like any other.
type Gap struct {
	From, To uint64 // both are in it
	Era      uint64 // of the election that left it, or zero
	Time     time.Time
}

var (
	gaps          = newTable[Gap](0x32).addedIn(V2)      // To
	lastGap       = newTable[Gap](0x33).addedIn(V2)      //
	cutAttempts   = newTable[struct{}](0x34).addedIn(V2) // attempt that was open when a gap was left, and has had no result since
	formerOrphans = newTable[struct{}](0x35).addedIn(V2) // generation, attempt, node, index
	searchedNodes = newTable[uint64](0x36).addedIn(V2)   // node: the last gap for whose orphans it was searched
)

func init() {
	registerCommand(V1, "SkipIDs", SkipIDs{})
	registerCommand(V1, "MarkRestored", MarkRestored{})
	registerCommand(V1, "AdoptPieces", AdoptPieces{})
	registerCommand(V2, "LeaveGap", LeaveGap{})
	registerCommand(V2, "NodesSearched", NodesSearched{})
}

// A catalog issues shortGap numbers in some weeks, and longGap in some years.
const shortGap, longGap = 1 << 28, 1 << 36

// SkipIDs is what a cluster of version 1 has in place of LeaveGap.
type SkipIDs struct{}

// Apply implements Command.
func (SkipIDs) Apply(tx *Tx) (struct{}, error) {
	tx.meta.LastID += shortGap
	return struct{}{}, nil
}

// LeaveGap is each leader's first command after an election among all control nodes.
type LeaveGap struct {
	Era   uint64 // names that election
	Lossy bool   // the operator has accepted that commands were lost
}

// Apply leaves one gap for each era.
func (c LeaveGap) Apply(tx *Tx) (struct{}, error) {
	switch {
	case tx.LastGap().Era == c.Era:
	case c.Lossy:
		tx.leaveGap(c.Era, longGap)
		tx.distrust()
	default:
		tx.leaveGap(c.Era, shortGap)
	}
	return struct{}{}, nil
}

// MarkRestored is the first step on a catalog restored from Backup, before any node serves it.
type MarkRestored struct {
	Backup Backup
	Floor  uint64 // is above any step that the lost catalog reached
}

// Apply also makes every gateway drop its cache.
func (c MarkRestored) Apply(tx *Tx) (struct{}, error) {
	if err := tx.Version().Allows(V2); err != nil {
		return struct{}{}, err
	}
	b := tx.Backups()
	c.Backup.LastID = tx.meta.LastID
	b.Latest, b.Kept, b.Restored, b.Abandoned = c.Backup.ID, append(b.Kept, c.Backup), true, false
	backups.put(tx, nil, b)
	tx.meta.Versions = Versions{Step: c.Floor, Names: c.Floor, Data: c.Floor}
	tx.leaveGap(0, longGap+c.Floor-min(c.Floor, tx.meta.LastID))
	tx.distrust()
	return struct{}{}, nil
}

// leaveGap skips at least n numbers. It skips more the later it runs, which
// covers an earlier start from this same state: that left no other trace.
func (tx *Tx) leaveGap(era, n uint64) {
	since := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	if last := tx.LastGap(); last.To != 0 {
		since = last.Time
	}
	n += uint64(max(tx.Now.Sub(since), 0)/time.Second) << 20
	gap := Gap{tx.meta.LastID + 1, tx.meta.LastID + n, era, tx.Now}
	tx.meta.LastID = gap.To
	gaps.put(tx, key{}.u64(gap.To), gap)
	lastGap.put(tx, nil, gap)
	for a := range tx.Attempts() {
		cutAttempts.put(tx, key{}.u64(a.ID), struct{}{})
	}
	b := tx.Backups()
	b.Unsearched = gap.To
	backups.put(tx, nil, b)
}

// distrust follows a loss that is certain. No piece counts until an inventory has
// found it, no node's number is given out again, and clients forget their bundles.
func (tx *Tx) distrust() {
	for _, n := range nodes.scan(tx.View, nil, nil) {
		_, _ = NodesDoubted{IDs: []NodeID{n.ID}}.Apply(tx) // it never refuses
	}
	tx.meta.LastNode += 1 << 14
	tx.meta.Epoch = max(tx.meta.Epoch, tx.meta.LastID)
	tx.newEpoch()
}

// LastGap returns the newest gap, or the zero Gap.
func (v *View) LastGap() Gap {
	gap, _ := lastGap.get(v, nil)
	return gap
}

// IssuedID returns the number that lies a share, from 0 to 1, of the way through those outside gaps.
func (v *View) IssuedID(share float64) uint64 {
	issued := v.Meta().LastID
	for _, gap := range gaps.scan(v, nil, nil) {
		issued -= gap.To - gap.From + 1
	}
	id := uint64(share * float64(issued))
	for _, gap := range gaps.scan(v, nil, nil) {
		if id >= gap.From {
			id += gap.To - gap.From + 1
		}
	}
	return id
}

// lost reports whether lost commands may have recorded the attempt's result.
func (v *View) lost(attempt uint64) bool {
	if attempt > v.LastGap().To {
		return false
	}
	for _, gap := range gaps.scan(v, nil, key{}.u64(attempt)) {
		return attempt >= gap.From || cutAttempts.has(v, key{}.u64(attempt))
	}
	return false
}

// resultArrived notes the result of an open attempt. Its writer had no answer
// from a lost command, so this catalog is the one that decides about its pieces.
func (tx *Tx) resultArrived(attempt uint64) {
	if k := (key{}).u64(attempt); cutAttempts.has(tx.View, k) {
		cutAttempts.delete(tx, k)
	}
}

func orphanKey(at Location) key {
	return key{}.u64(at.Gen).u64(at.Attempt).u64(uint64(at.Node)).bytes([]byte{at.Index})
}

// Orphan reports whether a piece is one, as Gap explains.
func (v *View) Orphan(at Location) bool {
	return v.lost(at.Attempt) && generations.has(v, key{}.u64(at.Gen)) && !formerOrphans.has(v, orphanKey(at))
}

// spared reports whether a piece that no generation lists must stay all the same:
// it is an orphan, or its generation is known only to a backup that lost commands took.
func (v *View) spared(at Location) bool {
	return v.Orphan(at) || v.lost(at.Gen) && !generations.has(v, key{}.u64(at.Gen)) && v.Backups().need(at.Gen, 0)
}

// WantsOrphan reports whether AdoptPieces would list the piece.
func (v *View) WantsOrphan(at Location) bool {
	_, ok := v.withOrphan(at)
	return ok
}

// withOrphan returns the piece's generation with the piece listed, unless that
// would displace one that counts. The failure domain's cap does not apply: the
// shard may be needed to rebuild the others, and repair moves it afterwards.
func (v *View) withOrphan(at Location) (g Generation, ok bool) {
	g, _ = v.Generation(at.Gen)
	n := v.Node(at.Node)
	if !v.Orphan(at) || n.Lost {
		return g, false
	}
	p := Piece{Node: n.ID, Attempt: at.Attempt, Life: n.Life}
	onNode := func(q Piece) bool { return q.Node == n.ID }
	switch {
	case n.Role == Stager && at.Index == CopyIndex:
		if i := slices.IndexFunc(g.Copies, onNode); i >= 0 && v.counts(g.Copies[i]) {
			return g, false
		}
		g.Copies = append(slices.DeleteFunc(g.Copies, onNode), p)
	case n.Role == Host && at.Index < Shards:
		if len(g.Shards) == 0 {
			g.Shards = make(Pieces, Shards)
		}
		if v.counts(g.Shards[at.Index]) {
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

// AdoptPieces lists orphans that have been read and found good.
type AdoptPieces struct {
	Found []Location
	Lives map[NodeID]uint32 `cbor:",omitzero" since:"2"` // of their nodes, from before the reads
	// Spare names staged copies to condemn, which take room from uploads. That
	// happens only if all 30 shards count. A spare shard stays with its generation.
	Spare []Location `cbor:",omitzero" since:"2"`
}

// Apply returns how many it had a use for. It closes their attempts, so that no piece enters twice.
func (c AdoptPieces) Apply(tx *Tx) (adopted int, _ error) {
	settle := func(at Location) {
		attempts.delete(tx, key{}.u64(at.Attempt))
		formerOrphans.put(tx, orphanKey(at), struct{}{})
	}
	for _, at := range c.Found {
		life, known := c.Lives[at.Node]
		if g, ok := tx.withOrphan(at); ok && known && life == tx.Node(at.Node).Life {
			old, _ := tx.Generation(at.Gen)
			tx.changeGeneration(old, g)
			settle(at)
			adopted++
		}
	}
	for _, at := range c.Spare {
		if g, _ := tx.Generation(at.Gen); at.Index == CopyIndex && tx.Orphan(at) && tx.Health(g).Shards == Shards {
			settle(at)
		}
	}
	return adopted, nil
}

// NodesSearched says that the nodes have had an inventory since the gap that
// ends at Gap, and hold no orphan that is known to be of use.
type NodesSearched struct {
	Gap uint64
	IDs []NodeID
}

// Apply implements Command.
func (c NodesSearched) Apply(tx *Tx) (struct{}, error) {
	for _, id := range c.IDs {
		searchedNodes.put(tx, key{}.u64(uint64(id)), c.Gap)
	}
	return struct{}{}, nil
}

// Searched reports whether the node has been searched for the orphans of every gap.
func (v *View) Searched(id NodeID) bool {
	gap, _ := searchedNodes.get(v, key{}.u64(uint64(id)))
	return gap == v.LastGap().To
}
