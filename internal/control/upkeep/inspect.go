package upkeep

import (
	"cmp"
	"context"
	"slices"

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
			g := storage.CurrentGeneration(v, hash)
			if g.Patch == nil {
				out[i] = describe(p, hash, g)
			} else {
				out[i] = describePatched(p, g, storage.Carriers(v, hash))
			}
		}
	})
}

// describePatched gives a patched bundle the state of its weakest carrier, and the nodes of its pack.
func describePatched(p *fleet.Picture, g storage.Generation, carriers []storage.Generation) leaderapi.BundleInfo {
	patch := &leaderapi.PatchInfo{Size: int64(g.Patch.Len)}
	for i, c := range g.Patch.Carriers {
		patch.Carriers, patch.Repos = append(patch.Carriers, describe(p, c.Hash, carriers[i])), append(patch.Repos, c.Repo)
		if c.Pack && i > 0 {
			patch.Packs = append(patch.Packs, c.Hash.String())
		}
	}
	rank := func(b leaderapi.BundleInfo) int {
		h := storage.Health(*b.Reach)
		return slices.Index([]bool{b.State == "lost", !h.Readable(), b.State == "staged" && !h.Durable(), b.State == "degraded", b.State == "staged", true}, true)
	}
	weakest := slices.MinFunc(patch.Carriers, func(a, b leaderapi.BundleInfo) int {
		return cmp.Or(rank(a)-rank(b), a.Reach.Copies-b.Reach.Copies, a.Reach.Shards-b.Reach.Shards)
	})
	b := patch.Carriers[0]
	b.Hash, b.Generation, b.Size = g.Ref.Hash.String(), g.Ref.Gen, int64(g.Ref.BodyLen)
	b.State, b.Reach, b.Patch = weakest.State, weakest.Reach, patch
	return b
}

func describe(p *fleet.Picture, hash xet.Hash, g storage.Generation) leaderapi.BundleInfo {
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
	return b
}
