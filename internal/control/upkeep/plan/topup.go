package plan

import (
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
)

// maxHeld is the most shards of one bundle that a top-up sends to stagers first. More would take more room than staging
// the bundle again.
const maxHeld = storage.ShardsNeeded

// TopUp returns the job that would give g all its shards for a push that is waiting, if there is one that could succeed
// now. Unlike a repair, it waits for no inventory.
func TopUp(p *fleet.Picture, g *storage.Generation) (job leaderapi.Job, ok bool) {
	job = leaderapi.Job{Ticket: leaderapi.Ticket{Kind: leaderapi.Repair, Gen: g.Ref.Gen}, Generation: *g}
	for i, piece := range g.Shards {
		if !p.Counts(piece) {
			job.Write = append(job.Write, uint8(i))
		}
	}
	near := fleet.Count(g, func(piece storage.Piece) bool { return p.Counts(piece) && p.Node(piece.Node).Up })
	job.Hold = len(job.Write) <= maxHeld && len(p.TargetStagers) >= storage.Copies
	return job, len(job.Write) > 0 && !fleet.Count(g, p.Counts).Durable() && len(g.Copies) == 0 && !p.CutOff && near.Readable() && p.Room(g) >= len(job.Write)
}
