package upkeep

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
)

func (l *leader) status(ctx context.Context, _ struct{}) (leaderapi.Status, error) {
	if err := l.lookAround(ctx, 3*tick); err != nil {
		return leaderapi.Status{}, err
	}
	if c := l.census.Load(); l.picture.Load().bundles <= walkGens || c != nil && c.took <= quickCensus {
		if _, err := l.recount(ctx); err != nil {
			return leaderapi.Status{}, err
		}
	}
	st, err := l.describe()
	if err == nil {
		st.DeadBytes, err = l.deadBytes(ctx, st.DeadBytes)
	}
	return st, err
}

// smallFleet is the most nodes that are all probed for each status.
const smallFleet = 128

// lookAround brings the picture up to date before an answer, so that whoever has
// just killed or restarted a node is not told that all is well.
func (l *leader) lookAround(ctx context.Context, wait time.Duration) error {
	if err := l.confirm(ctx); err != nil {
		return err
	}
	if err := l.probeNow(ctx, wait, func(n *vitals) bool { return !n.probed || n.Role == storage.Stager && n.up() }); err != nil {
		return err
	}
	// A dead host refuses at once, and a slow one must not hold up every answer.
	small := len(l.picture.Load().members) <= smallFleet
	if err := l.probeNow(ctx, wait/3, func(n *vitals) bool { return small && n.Role == storage.Host }); err != nil {
		return err
	}
	return l.recordNodes()
}

// describe puts together what is known, without waiting for anything.
func (l *leader) describe() (leaderapi.Status, error) {
	out := leaderapi.Status{Leader: l.Name, Warnings: []string{}}
	now, p, c := time.Now(), l.picture.Load(), l.census.Load()
	if c == nil {
		c, out.Pending.Census = &census{by: p, began: l.began}, true
	}
	var drains map[catalog.NodeID]backup.Drain
	if err := l.read(func(v *catalog.View) {
		m := v.Meta()
		out.Bundles = leaderapi.BundleCounts{Total: m.Bundles, Staged: m.Staged, Placed: m.Placed,
			Degraded: min(c.degraded(), m.Placed), Exposed: min(c.exposed, m.Staged), Lost: min(c.lost, m.Bundles)}
		out.LogicalBytes, out.UniqueBytes, out.Staging.BacklogBytes = m.LogicalBytes, m.UniqueBytes, m.StagedBytes
		out.LastCleanup, out.DeadBytes = files.LastCleanup(v), min(m.DeadBytes, m.UniqueBytes)
		out.UnauditedAgeSeconds = unauditedAge(v, clock.Now()).Seconds()
		if b := storage.ReadBackups(v); len(b.Kept) > 0 {
			out.LastBackup = b.Kept[len(b.Kept)-1].Time
		}
		out.Backups, drains = l.backupHealth(v, p), l.drainsOf(v, p, c)
		n := 0
		out.Warnings = append(out.Warnings, orphanWarnings(v, p, c)...)
		for gen, since := range storage.StagedSince(v, 0) {
			if storage.IsSuperseded(v, gen) {
				continue
			}
			out.Staging.BacklogAgeSeconds = max(out.Staging.BacklogAgeSeconds, v.Age(since, clock.Now()).Seconds())
			n++
			if n == walkGens { // generations are in order of age, so the oldest has been seen
				break
			}
		}
	}); err != nil {
		return out, err
	}
	copy(out.ShardsLeft[:], c.short[:])
	out.ShardsLeft[storage.Shards] += out.Bundles.Placed - out.Bundles.Degraded
	out.SickHolders = sickHolders(p, l.index)
	out.CensusAgeSeconds = now.Sub(c.began).Seconds()
	var clocks consensus.Clocks
	if l.Clocks != nil {
		clocks = l.Clocks()
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	out.Staging.Placing = l.queue.running[leaderapi.Place]
	out.Repair = leaderapi.RepairStatus{Waiting: c.waiting, WaitingBytes: c.bytes,
		Running: l.queue.running[leaderapi.Repair] + l.queue.running[topUps], Checking: l.queue.running[leaderapi.Recheck] + l.queue.running[leaderapi.Audit],
		ShardsRebuilt: l.rebuilt.Load(), BundlesAudited: l.audited.Load(), BadPieces: l.badPieces.Load(), BytesPerSecond: l.limits(now).rate}
	for _, st := range p.nodes {
		n := l.live.nodes[st.ID]
		if n == nil {
			continue
		}
		node := leaderapi.NodeStatus{Name: st.Name, Role: st.Role, URL: st.URL, Domain: st.Domain, State: st.state(), Draining: st.Draining,
			Used: n.health.Used, Capacity: n.health.Capacity, ProbeSeconds: n.took.Seconds(), BadPieces: n.bad, Error: n.err, Reports: n.reports}
		// A node can be found down between one picture and the next.
		if st.up && node.State != leaderapi.Down && node.State != leaderapi.Lost && (n.unconfirmed(now) || !n.up()) {
			node.State = leaderapi.Unknown
		}
		then := c.by.node(st.ID).state()
		if node.State == leaderapi.Unknown || (then == leaderapi.Up || then == leaderapi.Sick) && node.State != leaderapi.Up && node.State != leaderapi.Sick {
			switch st.Role {
			case storage.Host:
				out.Pending.Hosts++
			case storage.Stager:
				out.Pending.Stagers++
			}
		}
		if !st.up || node.State == leaderapi.Unknown {
			node.SilentSeconds = now.Sub(n.heard).Seconds()
		}
		if d, counted := drains[st.ID]; counted {
			node.PiecesLeft, node.PiecesStuck = d.Left, d.Stuck
		} else if st.Draining {
			node.PiecesLeft = -1
		}
		if st.Role == storage.Stager && !st.Lost {
			out.Staging.Used += node.Used
			out.Staging.Capacity += node.Capacity
		}
		out.Nodes = append(out.Nodes, node)
	}
	out.Keys = l.keys(p)
	out.VitalDomains = slices.Sorted(maps.Keys(c.vital))
	out.Warnings = append(out.Warnings, slices.Concat(warnings(p, c), leaderapi.BackupWarnings(out.Backups), l.live.otherCatalogWarnings(), l.live.folderWarnings(), out.Keys.Warnings(), l.live.clockWarnings(clocks))...)
	return out, nil
}

// sickHolders counts the sick hosts that have a shard which is not known to be missing.
func sickHolders(p *picture, x *index) (hosts int) {
	firsts := x.firsts()
	for _, n := range p.nodes {
		if n.state() == leaderapi.Sick && slices.ContainsFunc(firsts, func(first uint64) bool {
			_, shards := x.digest(n.ID, first)
			return shards > 0
		}) {
			hosts++
		}
	}
	return hosts
}

func warnings(p *picture, c *census) (all []string) {
	warn := func(when bool, format string, args ...any) {
		if when {
			all = append(all, fmt.Sprintf(format, args...))
		}
	}
	warn(c.lost > 0, "%d bundles cannot be rebuilt unless lost nodes return. `granary fsck` names the files.", c.lost)
	warn(c.exposed > 0, "%d staged bundles have fewer than %d copies within reach.", c.exposed, storage.Copies)
	warn(p.cutOff, "More than two thirds of the hosts are silent, so the hub may be cut off. Repair waits, and no host is declared lost. "+
		"If they are gone for good, `granary remove --force` each and upload their files again.")
	hosts := p.answeringTargets()
	warn(hosts < storage.Shards, "Only %d hosts can take shards. Bundles stay in staging until there are %d.", hosts, storage.Shards)
	warn(len(p.stagers) < storage.Copies, "Only %d stagers can take copies. Uploads wait until there are %d.", len(p.stagers), storage.Copies)
	warn(len(c.vital) > 0, "Some bundles have fewer than %d shards outside one failure domain, and would be lost with it: %q. Add hosts in other domains.",
		storage.ShardsNeeded, slices.Sorted(maps.Keys(c.vital)))
	warn(c.stuck > 0, "%d bundles wait for repair because every usable host or failure domain has its share of them. Add hosts.", c.stuck)
	return all
}

func (l *leader) inspect(ctx context.Context, hashes []xet.Hash) ([]leaderapi.BundleInfo, error) {
	if err := l.lookAround(ctx, 3*tick); err != nil {
		return nil, err
	}
	p, out := l.picture.Load(), make([]leaderapi.BundleInfo, len(hashes))
	return out, l.read(func(v *catalog.View) {
		for i, hash := range hashes {
			g, _ := storage.GenerationByID(v, storage.BundleByHash(v, hash).Ref.Gen)
			b := leaderapi.BundleInfo{Hash: hash.String(), State: "placed", Generation: g.Ref.Gen, Size: int64(g.Ref.BodyLen),
				Stagers: []string{}, Hosts: []string{}, Reach: new(leaderapi.Reach(health(&g, p.reaches)))}
			for at, piece := range g.Pieces() {
				switch name := p.node(at.Node).Name; {
				case !p.remains(*piece):
				case g.Holds(at):
					b.Held = append(b.Held, name)
				case at.Index == storage.CopyIndex:
					b.Stagers = append(b.Stagers, name)
				default:
					b.Hosts = append(b.Hosts, name)
				}
			}
			switch {
			case !health(&g, p.remains).Readable():
				b.State = "lost"
			case len(g.Copies) > 0:
				b.State = "staged"
			case health(&g, p.reaches).Shards < storage.Shards:
				b.State = "degraded"
			}
			out[i] = b
		}
	})
}
