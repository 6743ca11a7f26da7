// Package plan decides which job a generation needs, given a picture of the fleet. It keeps no state and does no I/O,
// so a job can be planned when the need is found and again, from fresh facts, when a stager takes it.
package plan

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
)

// Job returns the job of one kind that g needs, if it needs one that could succeed now.
func Job(p *fleet.Picture, g *storage.Generation, kind leaderapi.Kind) (job leaderapi.Job, ok bool) {
	job = leaderapi.Job{Ticket: leaderapi.Ticket{Kind: kind, Gen: g.Ref.Gen}, Generation: *g}
	counted, near := fleet.Count(g, p.MayCount), fleet.Count(g, p.Reaches)
	staged := g.Staged()
	switch {
	case g.Ref.Gen == 0:
	case kind == leaderapi.Copy:
		job.Move = thinlyHeld(p, g)
		needed := len(job.Move) > 0 || len(g.Copies) > 0 && near.Readable() && (!counted.Durable() || holdsUpDrain(p, g))
		ok = needed && slices.ContainsFunc(p.TargetStagers, func(id catalog.NodeID) bool { return !slices.Contains(Sources(p, job), id) })
	case kind == leaderapi.Place && staged && fleet.Count(g, p.Proves).Shards == storage.Shards:
		// No shard needs writing. But the job's report frees the staged copies, once every shard is within reach. Until then
		// it gives up the shards on hosts that are down, so that the next job writes them to others.
		ok = near.Shards == storage.Shards || len(g.Copies) == 0 || !p.Rejoining && p.Room(g) >= storage.Shards-near.Shards
	case kind == leaderapi.Place && staged, kind == leaderapi.Repair && !staged && !p.CutOff:
		if near.Readable() {
			job.Write, job.Move = Shortfall(p, g)
			moveHeld(p, &job)
		} else {
			job.Move = movableOffDraining(p, g)
		}
		// Even a job that writes nothing frees the held shards of hosts that have returned.
		ok = len(job.Write)+len(job.Move) > 0 || slices.ContainsFunc(g.Held, func(h storage.HeldShard) bool { return p.Proves(g.Shards[h.Index]) })
	case kind == leaderapi.Recheck && !counted.Readable():
		// The bundle cannot be rebuilt. Read the pieces that are marked as missing again, in case some are good after all.
		for at, piece := range g.Pieces() {
			if n := p.Node(at.Node); piece.Missing && n.Up && !n.Lost {
				job.Check = append(job.Check, at)
			}
		}
		job.Rebuild, ok = true, len(job.Check) > 0
	}
	// The report of a placement that writes nothing also frees the copy on a draining stager, once enough others have one.
	return job, ok || kind == leaderapi.Place && hasDrainingCopy(p, g) && stayingCopies(p, g, p.Reaches) >= storage.Copies
}

// Placing reports whether g's placement can go on. While the hub looks cut off, a job is planned for the silent hosts too, and
// so shows nothing.
func Placing(p *fleet.Picture, g *storage.Generation) bool {
	_, ok := Job(p, g, leaderapi.Place)
	return ok && !p.CutOff
}

// holdsUpDrain reports whether g needs one more staged copy before that of a draining stager can go. While placement can go on,
// it does not at first, since placement frees all the copies. But hosts that answer probes may fail every write.
func holdsUpDrain(p *fleet.Picture, g *storage.Generation) bool {
	slow := slices.ContainsFunc(g.Copies, func(piece storage.Piece) bool { return p.Node(piece.Node).SlowToDrain })
	return hasDrainingCopy(p, g) && stayingCopies(p, g, p.MayCount) < storage.Copies && (slow || !Placing(p, g))
}

func hasDrainingCopy(p *fleet.Picture, g *storage.Generation) bool {
	return slices.ContainsFunc(g.Copies, func(piece storage.Piece) bool { return p.Node(piece.Node).Draining })
}

// stayingCopies counts g's staged copies that pass a test, on stagers that are not draining.
func stayingCopies(p *fleet.Picture, g *storage.Generation, test func(storage.Piece) bool) int {
	return fleet.Count(g, func(piece storage.Piece) bool { return test(piece) && !p.Node(piece.Node).Draining }).Copies
}

// Shortfall lists the shards of g that must be coded and written anew, and those that only have to move to another
// host. It lists no more than there are hosts for.
func Shortfall(p *fleet.Picture, g *storage.Generation) (write, move []uint8) {
	excess, _ := p.Crowded(g)
	for i := range uint8(storage.Shards) {
		if len(g.Shards) == 0 {
			write = append(write, i)
			continue
		}
		switch n := p.Node(g.Shards[i].Node); {
		case g.Shards[i].Missing && n.Awaited && len(g.Copies) == 0: // the host's inventory may yet find the shard
		case g.Shards[i].Missing && n.Target:
			// This goes first in case the list is cut short. Its host may take this shard again, but no other of g.
			write = slices.Insert(write, 0, i)
		case !p.Keeps(g, g.Shards[i]) || n.Draining && !n.Up:
			write = append(write, i)
		case n.Draining || excess[i]:
			move = append(move, i)
		}
	}
	if len(write)+len(move) == 0 {
		return nil, nil
	}
	room := p.Room(g)
	write = write[:min(len(write), room)]
	return write, move[:min(len(move), room-len(write))]
}

// movableOffDraining lists the shards that can be copied off draining hosts although their bundle cannot be rebuilt
// now. Any of them may be needed once other hosts return.
func movableOffDraining(p *fleet.Picture, g *storage.Generation) (move []uint8) {
	for i, piece := range g.Shards {
		if p.Reaches(piece) && p.Node(piece.Node).Draining {
			move = append(move, uint8(i))
		}
	}
	if len(move) == 0 {
		return nil
	}
	return move[:min(len(move), p.Room(g))]
}

// Sources lists the stagers that have a staged copy of the job's bundle. For a job that copies held shards between
// stagers, it lists those that hold all of them.
func Sources(p *fleet.Picture, job leaderapi.Job) (ids []catalog.NodeID) {
	if job.Kind == leaderapi.Copy && len(job.Move) > 0 {
		return holdersOfAll(p, &job.Generation, job.Move)
	}
	for _, piece := range job.Generation.Copies {
		if p.MayCount(piece) {
			ids = append(ids, piece.Node)
		}
	}
	return ids
}

// Compaction returns the job for a compaction, if it could succeed now.
func Compaction(p *fleet.Picture, v *catalog.View, g *storage.Generation, c *storage.Compaction) (leaderapi.Job, bool) {
	needed := storage.Carriers(v, c.Hash)
	if now := storage.PatchOf(v, c.Hash); now != nil && now.IsDeep() {
		needed = needed[:1] // the upload of an intermediate may stand in for the others
	}
	readable := !slices.ContainsFunc(needed, func(plain storage.Generation) bool { return !fleet.Count(&plain, p.Reaches).Readable() })
	ok := c.StillValid(v) && !p.CutOff && readable && p.Room(&storage.Generation{Ref: g.Ref}) >= storage.Shards
	return leaderapi.Job{Generation: *g, Compaction: c}, ok
}
