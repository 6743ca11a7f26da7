package upkeep

import (
	"context"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/format/xet"
)

// Inspect serves leaderapi.InspectMethod. It says where each bundle's pieces lie.
func (r *Reporter) Inspect(ctx context.Context, hashes []xet.Hash) ([]leaderapi.BundleInfo, error) {
	if err := r.chores.Health.LookAround(ctx, probeWait); err != nil {
		return nil, err
	}
	p, out := r.chores.Health.Picture(), make([]leaderapi.BundleInfo, len(hashes))
	return out, r.chores.Tenure.Read(func(v *catalog.View) {
		for i, hash := range hashes {
			g, _ := storage.GenerationByID(v, storage.BundleByHash(v, hash).Ref.Gen)
			b := leaderapi.BundleInfo{Hash: hash.String(), State: "placed", Generation: g.Ref.Gen, Size: int64(g.Ref.BodyLen),
				Stagers: []string{}, Hosts: []string{}, Reach: new(leaderapi.Reach(fleet.Count(&g, p.Reaches)))}
			for at, piece := range g.Pieces() {
				switch name := p.Node(at.Node).Name; {
				case !p.Remains(*piece):
				case g.Holds(at):
					b.Held = append(b.Held, name)
				case at.Index == storage.CopyIndex:
					b.Stagers = append(b.Stagers, name)
				default:
					b.Hosts = append(b.Hosts, name)
				}
			}
			switch {
			case !fleet.Count(&g, p.Remains).Readable():
				b.State = "lost"
			case len(g.Copies) > 0:
				b.State = "staged"
			case fleet.Count(&g, p.Reaches).Shards < storage.Shards:
				b.State = "degraded"
			}
			out[i] = b
		}
	})
}
