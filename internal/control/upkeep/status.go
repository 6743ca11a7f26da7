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
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/control/recovery"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/health"
	"granary/internal/control/upkeep/repair"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/control/upkeep/verify"
)

// probeWait is how long an answer to the operator waits for fresh probes.
const probeWait = 3 * tenure.Tick

// Reporter puts together what the chores know, for the operator and for the metrics. It changes none of their state,
// apart from asking for fresh probes and a fresh census.
type Reporter struct {
	cfg    Config
	chores *Chores
}

// Grace serves leaderapi.GraceMethod.
func (r *Reporter) Grace(context.Context, struct{}) (time.Duration, error) { return r.cfg.GCGrace, nil }

// Status serves leaderapi.StatusMethod. It first brings up to date whatever is quick to count.
func (r *Reporter) Status(ctx context.Context, _ struct{}) (leaderapi.Status, error) {
	c := r.chores
	if err := c.Health.LookAround(ctx, probeWait); err != nil {
		return leaderapi.Status{}, err
	}
	last := c.Surveyor.Census()
	if c.Health.Picture().Bundles <= tenure.SnapshotGens || last != nil && last.Took <= repair.QuickSurvey {
		if _, err := c.Surveyor.Recount(ctx); err != nil {
			return leaderapi.Status{}, err
		}
	}
	st, err := r.Describe()
	if err == nil {
		st.DeadBytes, err = c.Cleaner.DeadBytes(ctx, st.DeadBytes)
	}
	return st, err
}

// Describe returns the status as far as it is known, without waiting for anything.
func (r *Reporter) Describe() (leaderapi.Status, error) {
	c := r.chores
	out := leaderapi.Status{Leader: r.cfg.Name, Warnings: []string{}}
	now, p, census := time.Now(), c.Health.Picture(), c.Surveyor.Census()
	if census == nil {
		census, out.Pending.Census = &repair.Census{By: p}, true
		out.CensusAgeSeconds = now.Sub(c.Tenure.Began).Seconds()
	} else {
		out.CensusAgeSeconds = census.Age(now).Seconds()
	}
	var drains map[catalog.NodeID]drain
	if err := c.Tenure.Read(func(v *catalog.View) {
		describeCatalog(v, census, &out)
		out.Backups = r.cfg.Backups.Health(v, p.AnswersWithSameDisk)
		out.Warnings = append(out.Warnings, recovery.Warnings(v, p, census.Lost > 0)...)
		out.Warnings = append(out.Warnings, c.Webhooks.Warnings(v)...)
		var waits []string
		drains, waits = r.drains(v, p, census)
		out.Warnings = append(out.Warnings, waits...)
	}); err != nil {
		return out, err
	}
	out.VitalDomains = slices.Sorted(maps.Keys(census.Vital))
	if !out.Pending.Census && census.DomainMargin != fleet.AnyDomains {
		out.DomainMargin = new(census.DomainMargin)
	}

	load := c.Dispatcher.Load()
	out.Staging.Placing = load.Running[leaderapi.Place]
	out.Repair = leaderapi.RepairStatus{Waiting: census.Waiting, WaitingBytes: census.WaitingBytes,
		Running: load.Running[leaderapi.Repair], Checking: load.Running[leaderapi.Recheck] + load.Running[leaderapi.Audit],
		ShardsRebuilt: load.ShardsRebuilt, BundlesAudited: c.Auditor.Audited(), BadPieces: c.Marker.Marked(), BytesPerSecond: load.BytesPerSecond}
	r.describeNodes(p, census, drains, now, &out)

	out.Keys = c.Health.Keys()
	out.Keys.Rotating = r.cfg.Rotating != nil && r.cfg.Rotating()
	var clocks consensus.Clocks
	if r.cfg.Clocks != nil {
		clocks = r.cfg.Clocks()
	}
	out.Warnings = append(out.Warnings, slices.Concat(warnings(p, census), health.GatewayWarnings(p), leaderapi.BackupWarnings(out.Backups),
		c.OtherCatalogs.Warnings(), c.Inventory.Strays().Warnings(), out.Keys.Warnings(), c.Health.ClockWarnings(clocks))...)
	return out, nil
}

// describeCatalog fills in the counts of bundles and bytes. The census may be older than the catalog, so its counts are
// capped by the catalog's.
func describeCatalog(v *catalog.View, census *repair.Census, out *leaderapi.Status) {
	m := v.Meta()
	staged, stagedBytes := m.Staged, m.StagedBytes
	for gen := range census.Abandoned {
		if g, _ := storage.GenerationByID(v, gen); len(g.Copies) > 0 && !storage.IsSuperseded(v, gen) {
			staged, stagedBytes = staged-1, stagedBytes-int64(g.Ref.BodyLen)
		}
	}
	out.Bundles = leaderapi.BundleCounts{Total: m.Bundles, Staged: staged, Placed: m.Placed,
		Degraded: min(census.Degraded(), m.Placed), Exposed: min(census.Exposed, staged), Lost: min(census.Lost, m.Bundles)}
	out.ShardsLeft = census.Short
	out.ShardsLeft[storage.Shards] += out.Bundles.Placed - out.Bundles.Degraded
	out.LogicalBytes, out.UniqueBytes, out.DeadBytes = m.LogicalBytes, m.UniqueBytes, min(m.DeadBytes, m.UniqueBytes)
	out.Patches = leaderapi.Patches{Bundles: m.Patched, LogicalBytes: m.PatchedBytes, StoredBytes: m.PatchBytes}
	out.Staging.BacklogBytes, out.Staging.BacklogAgeSeconds = stagedBytes, backlogAge(v, census).Seconds()
	out.LastCleanup = files.LastCleanup(v)
	out.UnauditedAgeSeconds = verify.UnauditedAge(v, clock.Now()).Seconds()
	if b, ok := storage.ReadBackups(v).Newest(); ok {
		out.LastBackup = b.Time
	}
}

// backlogAge is how long the oldest staged bundle has waited.
func backlogAge(v *catalog.View, census *repair.Census) (oldest time.Duration) {
	seen := 0
	for gen, since := range storage.StagedSince(v, 0) {
		if storage.IsSuperseded(v, gen) || census.Abandoned[gen] {
			continue
		}
		oldest = max(oldest, v.Age(since, clock.Now()))
		seen++
		if seen == tenure.SnapshotGens { // generations are in order of age, so the oldest has been seen
			break
		}
	}
	return oldest
}

// describeNodes fills in the list of nodes, and the totals over them.
func (r *Reporter) describeNodes(p *fleet.Picture, census *repair.Census, drains map[catalog.NodeID]drain, now time.Time, out *leaderapi.Status) {
	inReach := func(s leaderapi.NodeState) bool {
		return s == leaderapi.Up || s == leaderapi.Sick || s == leaderapi.Unwritable
	}
	for i := range p.Nodes {
		n := &p.Nodes[i]
		if n.Sick && inReach(n.State()) && r.chores.Index.HasShards(n.ID) {
			out.SickHolders++
		}
		node, exists := r.chores.Health.NodeStatus(n, now)
		if !exists {
			continue
		}
		if node.State == leaderapi.Unknown || inReach(census.By.Node(n.ID).State()) && !inReach(node.State) {
			switch n.Role {
			case storage.Host:
				out.Pending.Hosts++
			case storage.Stager:
				out.Pending.Stagers++
			}
		}
		if d, counted := drains[n.ID]; counted {
			node.PiecesLeft, node.PiecesStuck, node.AwaitsGiveUp = d.left, d.stuck, d.awaitsGiveUp
		} else if n.Draining {
			node.PiecesLeft = -1
		}
		if n.Role == storage.Stager && !n.Lost {
			out.Staging.Used += node.Used
			out.Staging.Capacity += roomOf(node)
		}
		out.Nodes = append(out.Nodes, node)
	}
}

// roomOf is what a node adds to the hub's capacity. A draining one adds none, since its pieces must fit on the others.
func roomOf(n leaderapi.NodeStatus) int64 {
	if n.Draining {
		return 0
	}
	return n.Capacity
}

// warnings says what puts bundles at risk, and what keeps placement or repair from going on.
func warnings(p *fleet.Picture, c *repair.Census) (all []string) {
	warn := func(when bool, format string, args ...any) {
		if when {
			all = append(all, fmt.Sprintf(format, args...))
		}
	}
	warn(c.Lost > 0, "%d bundles cannot be rebuilt unless lost nodes return. `granary fsck` names the files.", c.Lost)
	warn(c.Exposed > 0, "%d staged bundles have fewer than %d copies within reach.", c.Exposed, storage.Copies)
	warn(p.CutOff, "More than two thirds of the hosts are silent, so the hub may be cut off. Repair waits, and no host is declared lost. "+
		"If they are gone for good, `granary remove --force` each and upload their files again.")
	warn(len(c.Unread) > 0, "Some hosts answer probes, but neither the stagers nor the leader could read their shards: %s. Those count as out of reach "+
		"until they are read. Check these hosts and the hub's own link, and then run `granary fsck --deep`.", leaderapi.Few(p.Names(c.Unread)))
	var unwritable, full []string
	for _, n := range p.Nodes {
		if n.State() == leaderapi.Unwritable {
			unwritable = append(unwritable, n.Name)
		} else if n.LacksRoom && n.Up && !n.Lost && !n.Draining {
			full = append(full, n.Name)
		}
	}
	warn(len(unwritable) > 0, "Some nodes' disks fail or hang on writes: %s. `granary nodes` says why. Drain each, and replace its disk.", leaderapi.Few(unwritable))
	hosts := answeringTargets(p)
	warn(hosts < storage.Shards, "Only %d hosts can take shards. Bundles stay in staging until there are %d.", hosts, storage.Shards)
	warn(len(full) > 0 && p.RoomForBundle() < storage.Shards, "Some hosts are full: %s. The others can take only %d of a bundle's %d shards, "+
		"so new bundles stay in staging. Add hosts, or free some room.", leaderapi.Few(full), p.RoomForBundle(), storage.Shards)
	warn(len(p.TargetStagers) < storage.Copies, "Only %d stagers can take copies. Uploads wait until there are %d.", len(p.TargetStagers), storage.Copies)
	warn(len(c.Vital) > 0, "Some bundles have fewer than %d shards outside one failure domain, and would be lost with it: %q. Add hosts in other domains.",
		storage.ShardsNeeded, slices.Sorted(maps.Keys(c.Vital)))
	warn(c.Stuck > 0, "%d bundles wait for repair because every usable host or failure domain is full or has its share of them. Add hosts.", c.Stuck)
	return all
}

// answeringTargets counts the hosts that can take shards and answer the leader.
// Picture.TargetHosts can be higher: while most hosts are silent, they all stay targets.
func answeringTargets(p *fleet.Picture) (hosts int) {
	for _, n := range p.Nodes {
		if n.Role == storage.Host && n.Target && n.Up {
			hosts++
		}
	}
	return hosts
}
