package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"

	"granary/internal/catalog/storage"
	"granary/internal/client/admincall"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/rollout"
)

func init() {
	addCommand(operating, "status", "Say whether the data is safe, and what is slow.", &statusCmd{})
}

// These keep the status to about one screen.
const mostNotes, mostReleases = 15, 3

type statusCmd struct{ report }

func (c *statusCmd) Run(ctx context.Context) error {
	st, err := admincall.Call(ctx, c.Client, admin.StatusRoute, struct{}{})
	return c.print(st, err, func(t *table) {
		_, verdict := st.Safety()
		t.row(verdict)
		for _, warning := range st.Warnings {
			t.row(warning)
		}
		t.row()
		printData(t, st)
		printNodes(t, st)
		printTags(t, st.Tags)
		printReleases(t, st.Releases)
	})
}

func printData(t *table, st admin.Status) {
	line := func(label, format string, args ...any) { t.row(label, fmt.Sprintf(format, args...)) }
	line("Data", "%s of files, stored as %s before coding%s", size(st.LogicalBytes), size(st.UniqueBytes),
		share(st.LogicalBytes-st.UniqueBytes, st.LogicalBytes, " (%.0f%% saved)"))
	if p := st.Patches; p.Bundles > 0 {
		line("Patches", "%s of weights are stored as %s of patches", size(p.LogicalBytes), size(p.StoredBytes))
	}
	if st.DeadBytes > 0 {
		line("Dead", "about %s of what is stored, which cleanup will free", size(st.DeadBytes))
	}
	damage := fmt.Sprintf("%d degraded, %d lost", st.Bundles.Degraded, st.Bundles.Lost)
	if st.Pending.Census {
		damage = "degraded and lost not yet counted"
	} else if st.Pending != (leaderapi.Pending{}) {
		damage += " so far"
	}
	line("Bundles", "%d placed, %d staged, %s", st.Bundles.Placed, st.Bundles.Staged, damage)
	if st.Bundles.Degraded > 0 {
		var groups []string
		for shards, bundles := range st.ShardsLeft {
			if bundles > 0 {
				groups = append(groups, fmt.Sprintf("%d with %d", bundles, shards))
			}
		}
		line("Shards left", "%s (counted %v ago)", strings.Join(groups, ", "), seconds(st.CensusAgeSeconds))
	}
	backlog := "no backlog"
	if st.Staging.BacklogBytes > 0 {
		backlog = fmt.Sprintf("%s to place, the oldest for %v", size(st.Staging.BacklogBytes), seconds(st.Staging.BacklogAgeSeconds))
	}
	line("Staging", "%s of %s used; %s", size(st.Staging.Used), size(st.Staging.Capacity), backlog)
	repair := cmp.Or(st.RepairPause(), "idle")
	if r := st.Repair; r.Waiting > 0 || r.Running > 0 {
		repair = fmt.Sprintf("%s (%s) to go, %d under way, at up to %s/s", count(r.Waiting, "bundle"), size(r.WaitingBytes), r.Running, size(r.BytesPerSecond))
	}
	line("Repair", "%s; %s rebuilt and %s found under this leader", repair, count(st.Repair.ShardsRebuilt, "shard"), count(st.Repair.BadPieces, "bad piece"))
	if age := st.UnauditedAgeSeconds; age >= 2*86400 {
		line("Audit", "the oldest unaudited bundle has waited %.0f days", math.Ceil(age/86400))
	} else if age > 0 {
		line("Audit", "the oldest unaudited bundle has waited %v", seconds(age))
	}
	line("Cache", "%s in memory and %s on disk, of %s; %s served%s", size(st.Cache.Memory), size(st.Cache.Disk), size(st.Cache.Size),
		size(st.Cache.Served), share(st.Cache.Served-st.Cache.FromOrigin, st.Cache.Served, ", %.0f%% from cache"))
	line("Upkeep", "last cleanup: %s; last catalog backup: %s", when(st.LastCleanup), when(st.LastBackup))
}

// withinReach counts the pieces of a bundle that could be read now.
func withinReach(b leaderapi.BundleInfo) string {
	switch {
	case b.Reach == nil:
		return "-"
	case b.Reach.Copies > 0:
		return fmt.Sprintf("%d of %d copies", b.Reach.Copies, storage.Copies)
	}
	return count(int64(storage.Health(*b.Reach).AllShards()), "shard")
}

func printNodes(t *table, st admin.Status) {
	var notes [][2]string
	for _, m := range st.Controls {
		if m.State != consensus.StateLeader && m.State != consensus.StateVoter {
			notes = append(notes, [2]string{m.Name, m.State})
		}
	}
	t.row("Control", fmt.Sprintf("%d of %d vote; %s leads", len(st.Controls)-len(notes), len(st.Controls), st.Leader))
	for _, r := range []struct {
		role  storage.Role
		label string
	}{{storage.Gateway, "Gateways"}, {storage.Stager, "Stagers"}, {storage.Host, "Hosts"}} {
		var all, up, unknown int
		var used, capacity int64
		for _, n := range st.Nodes {
			if n.Role != r.role {
				continue
			}
			all++
			if n.State == leaderapi.Unknown {
				unknown++
			} else if n.State != leaderapi.Down && n.State != leaderapi.Lost {
				up, used, capacity = up+1, used+n.Used, capacity+n.Capacity
			}
			if note := st.Note(n); note != "" {
				notes = append(notes, [2]string{n.Name, note})
			}
		}
		text := fmt.Sprintf("%d of %d answer", up, all)
		if unknown > 0 {
			text += fmt.Sprintf(", %d not known yet", unknown)
		}
		if r.role == storage.Host {
			text += fmt.Sprintf("; %s of %s used", size(used), size(capacity))
		}
		t.row(r.label, text)
	}
	if len(notes) > 0 {
		t.row()
	}
	for _, note := range notes[:min(len(notes), mostNotes)] {
		t.row(note[0], note[1])
	}
	if len(notes) > mostNotes {
		t.row(fmt.Sprintf("and %d more: see 'granary nodes'", len(notes)-mostNotes))
	}
}

func printTags(t *table, tags []rollout.TagStatus) {
	for i, tag := range tags[:min(len(tags), mostNotes)] {
		if i == 0 {
			t.row()
		}
		tag.Live.Stragglers, tag.Prepared.Stragglers = nil, nil // `granary release` names them all.
		printTag(t, tag)
	}
}

func printReleases(t *table, releases []rollout.Release) {
	for _, r := range releases[:min(len(releases), mostReleases)] {
		t.row()
		title := fmt.Sprintf("Pulls of %s at %.7s by %s", r.Repo, r.Commit, cmp.Or(r.User, "callers with no token"))
		if r.Begun > 0 {
			title += ", since " + when(r.Started)
		}
		t.row(title)
		t.row(fmt.Sprintf("  %s; %s from the hub, %s from peers", r.Counts(), size(r.HubBytes), size(r.PeerBytes)))
		for _, s := range r.Stragglers {
			t.row("  "+s.Name, cmp.Or(s.Rack, "-"), s.Note())
		}
	}
	if len(releases) > mostReleases {
		t.row()
		t.row("More commits were pulled: see the status page, or --json")
	}
}
