package upkeep

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// room is how many more of g's shards the targets could take, one to a host and within the domain cap.
func (p *picture) room(g *storage.Generation) (room int) {
	taken, held := map[string]int{}, map[string]int{}
	for _, piece := range g.Shards {
		n := p.node(piece.Node)
		if n.target && !piece.Missing {
			taken[n.Domain]++
		}
		if !n.Draining && p.keeps(g, piece) {
			held[n.Domain]++
		}
	}
	for domain, targets := range p.targets {
		free := targets - taken[domain]
		if domain != "" {
			free = min(free, max(p.domainCap-held[domain], 0))
		}
		room += free
	}
	return room
}

// plan returns the job of one kind that g needs, if it needs one that could succeed now.
func (p *picture) plan(g *storage.Generation, kind leaderapi.Kind) (job leaderapi.Job, ok bool) {
	job = leaderapi.Job{Ticket: leaderapi.Ticket{Kind: kind, Gen: g.Ref.Gen}, Generation: *g}
	held, near := health(g, p.holds), health(g, p.reaches)
	staged := g.Staged()
	switch {
	case g.Ref.Gen == 0:
	case kind == leaderapi.Copy:
		job.Move = p.thinlyHeld(g)
		needed := len(job.Move) > 0 || len(g.Copies) > 0 && !held.Durable() && near.Readable()
		ok = needed && slices.ContainsFunc(p.stagers, func(id catalog.NodeID) bool { return !slices.Contains(p.holders(job), id) })
	case kind == leaderapi.Place && staged && health(g, p.proves).Shards == storage.Shards:
		// No shard needs writing. But the job's report frees the staged copies, once every shard is within reach.
		ok = near.Shards == storage.Shards || len(g.Copies) == 0
	case kind == leaderapi.Place && staged, kind == leaderapi.Repair && !staged && !p.cutOff:
		if near.Readable() {
			job.Write, job.Move = p.shortfall(g)
			p.moveHeld(&job)
		} else {
			job.Move = p.rescues(g)
		}
		// Even a job that writes nothing frees the held shards of hosts that have returned.
		ok = len(job.Write)+len(job.Move) > 0 || slices.ContainsFunc(g.Held, func(h storage.HeldShard) bool { return p.proves(g.Shards[h.Index]) })
	case kind == leaderapi.Recheck && !held.Readable():
		// The bundle cannot be rebuilt. Read the pieces that are marked as missing again, in case some are good after all.
		for at, piece := range g.Pieces() {
			if n := p.node(at.Node); piece.Missing && n.up && !n.Lost {
				job.Check = append(job.Check, at)
			}
		}
		job.Rebuild, ok = true, len(job.Check) > 0
	}
	return job, ok
}

// crowded lists shards beyond their domain's cap. They come about because the
// cap loosens while a domain is lost, and tightens when one returns or is added.
func (p *picture) crowded(g *storage.Generation) (excess [storage.Shards]bool, found bool) {
	if len(p.targets) < 2 {
		return excess, false
	}
	var domains [storage.Shards]string
	for i, piece := range g.Shards {
		if n := p.node(piece.Node); n.Domain != "" && p.reaches(piece) && !n.Draining {
			domains[i] = n.Domain
			earlier := 0
			for _, d := range domains[:i] {
				if d == n.Domain {
					earlier++
				}
			}
			excess[i] = earlier >= p.domainCap
			found = found || excess[i]
		}
	}
	return excess, found
}

// shortfall lists the shards to write and to move, as far as there are hosts for them.
func (p *picture) shortfall(g *storage.Generation) (write, move []uint8) {
	excess, _ := p.crowded(g)
	for i := range uint8(storage.Shards) {
		if len(g.Shards) == 0 {
			write = append(write, i)
			continue
		}
		switch n := p.node(g.Shards[i].Node); {
		case g.Shards[i].Missing && n.awaited && len(g.Copies) == 0: // the host's inventory may yet find the shard
		case g.Shards[i].Missing && n.target:
			write = slices.Insert(write, 0, i) // put first, since its host can take no other shard of g
		case !p.keeps(g, g.Shards[i]) || n.Draining && !n.up:
			write = append(write, i)
		case n.Draining || excess[i]:
			move = append(move, i)
		}
	}
	if len(write)+len(move) == 0 {
		return nil, nil
	}
	room := p.room(g)
	write = write[:min(len(write), room)]
	return write, move[:min(len(move), room-len(write))]
}

// rescues lists the shards that can be copied off draining hosts although their bundle
// cannot be rebuilt now. Any of them may be needed once other hosts return.
func (p *picture) rescues(g *storage.Generation) (move []uint8) {
	for i, piece := range g.Shards {
		if p.reaches(piece) && p.node(piece.Node).Draining {
			move = append(move, uint8(i))
		}
	}
	if len(move) == 0 {
		return nil
	}
	return move[:min(len(move), p.room(g))]
}

// suits reports whether the catalog would accept a stager's work on a kind of job.
func (p *picture) suits(stager catalog.NodeID, kind leaderapi.Kind) bool {
	n := p.node(stager)
	return n.ID != 0 && !n.Lost && (kind != leaderapi.Copy || n.target)
}

// holders lists the stagers that hold a copy of the job's bundle, or all the held shards that it is to copy.
func (p *picture) holders(job leaderapi.Job) (ids []catalog.NodeID) {
	if job.Kind == leaderapi.Copy && len(job.Move) > 0 {
		return p.holdersOfAll(&job.Generation, job.Move)
	}
	for _, piece := range job.Generation.Copies {
		if p.holds(piece) {
			ids = append(ids, piece.Node)
		}
	}
	return ids
}

// task turns a job into an entry for the queue.
func (p *picture) task(job leaderapi.Job) *task {
	g := &job.Generation
	t := &task{Ticket: job.Ticket, holders: p.holders(job)}
	shard := g.Ref.Len() / storage.ShardsNeeded
	t.traffic = shard * int64(len(job.Write)+2*len(job.Move)+len(job.Check))
	if len(job.Write)+len(job.Move) > 0 || job.Rebuild || job.Kind == leaderapi.Copy || len(g.Copies) > 0 {
		t.Memory = g.Ref.Len()
	}
	if len(job.Write) > 0 || job.Rebuild && !leaderapi.HasData(job.Check) {
		t.traffic += g.Ref.Len()
	}
	t.Memory = max(t.Memory, t.traffic/4, leastMemory) // a check needs little memory, but is charged so that checks cannot crowd the hosts
	// The rank is how many more losses the bundle can take.
	switch near := health(g, p.reaches); job.Kind {
	case leaderapi.Copy, leaderapi.Place:
		t.rank = near.Copies - 1
		if len(g.Copies) == 0 {
			// While its missing shards are safely held, a bundle is as safe as one that has all its copies. It moves
			// up by one place for each shard that a commit would find lacking.
			lacking := storage.Shards - near.Shards - near.SafelyHeld
			t.rank = storage.Copies - 1 - lacking
		}
	case leaderapi.Repair:
		t.rank = near.Shards - storage.ShardsNeeded
	}
	return t
}

// leastMemory is charged even to a tiny job, which still holds 30 connections.
const leastMemory = 8 << 20
