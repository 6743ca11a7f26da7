package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/consensus"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/rollout"
	"granary/internal/shardio"
)

// StatusRoute is for operators.
const StatusRoute Route[struct{}, Status] = "status"

// CacheReport names the heartbeat report that carries a gateway's cache.Stats.
const CacheReport = "cache"

// slowAt is the slowness from which the status names a host. Less than that is often noise.
const slowAt = 4

// Status is what the leader's upkeep knows, with what the other nodes report.
type Status struct {
	leaderapi.Status
	remote.Upgrade
	Controls  []consensus.Member  `json:"controls"`
	Cache     cache.Stats         `json:"cache"`      // summed over the live gateways
	SlowHosts []SlowHost          `json:"slow_hosts"` // the worst first
	Releases  []rollout.Release   `json:"releases"`
	Tags      []rollout.TagStatus `json:"tags"` // those that have followers
}

// SlowHost is a host that stagers or gateways avoid, as measured by the node that finds it
// slowest.
type SlowHost struct {
	Name           string  `json:"name"`
	Slowness       float64 `json:"slowness"` // its time for a shard, as a multiple of the usual
	LatencySeconds float64 `json:"latency_seconds"`
	BytesPerSecond int64   `json:"bytes_per_second"`
	Failing        bool    `json:"failing"`
}

// Status asks the leader for the cluster's status. The caller checks access.
func (s *Server) Status(ctx context.Context) (st Status, err error) {
	if st.Status, err = remote.Call(ctx, s.cluster, leaderapi.StatusMethod, struct{}{}); err != nil {
		return st, err
	}
	if st.Upgrade, err = s.cluster.Upgrade(ctx); err != nil {
		return st, err
	}
	if advice := st.Advice(); advice != "" {
		st.Warnings = append(st.Warnings, advice)
	}
	group, err := remote.Call(ctx, s.cluster, consensus.ReadStatus, struct{}{})
	st.Controls = group.Members
	st.addReports()
	if s.Releases != nil && err == nil {
		st.Releases, err = s.Releases(ctx, s.cluster)
	}
	if s.Tags != nil && err == nil {
		st.Tags, err = s.Tags(ctx, s.cluster)
	}
	return st, err
}

// addReports sums the nodes' cache statistics and finds the slow hosts. It skips a report that
// does not decode, since not every node sends each kind.
func (st *Status) addReports() {
	worst := map[string]shardio.HostScore{}
	for _, n := range st.Nodes {
		if n.State == leaderapi.Down || n.State == leaderapi.Lost {
			continue
		}
		var c cache.Stats
		if catalog.Unmarshal(n.Reports[CacheReport], &c) == nil {
			sum := &st.Cache
			sum.Size, sum.Memory, sum.Disk = sum.Size+c.Size, sum.Memory+c.Memory, sum.Disk+c.Disk
			sum.Served, sum.ToPeers = sum.Served+c.Served, sum.ToPeers+c.ToPeers
			sum.FromDisk, sum.FromPeers, sum.FromOrigin = sum.FromDisk+c.FromDisk, sum.FromPeers+c.FromPeers, sum.FromOrigin+c.FromOrigin
		}
		var scores shardio.Scores
		if catalog.Unmarshal(n.Reports[shardio.ScoresReport], &scores) == nil {
			for _, h := range scores.Slow {
				if (h.Failing || h.Slowness >= slowAt) && h.Slowness >= worst[h.Name].Slowness {
					worst[h.Name] = h
				}
			}
		}
	}
	st.SlowHosts = []SlowHost{}
	for _, h := range worst {
		st.SlowHosts = append(st.SlowHosts, SlowHost{h.Name, h.Slowness, h.Latency.Seconds(), h.BytesPerSecond, h.Failing})
	}
	slices.SortFunc(st.SlowHosts, func(a, b SlowHost) int {
		return cmp.Or(cmp.Compare(b.Slowness, a.Slowness), strings.Compare(a.Name, b.Name))
	})
}

// FewestShards is how many shards the weakest placed bundle has within reach.
func (st Status) FewestShards() int {
	for shards, bundles := range st.ShardsLeft {
		if bundles > 0 {
			return shards
		}
	}
	return storage.Shards
}

// Voters is how many control nodes take part in decisions.
func (st Status) Voters() (n int) {
	for _, m := range st.Controls {
		if m.State == consensus.StateLeader || m.State == consensus.StateVoter {
			n++
		}
	}
	return n
}

// RepairPause says why nothing is being repaired although something may need it, or is empty.
func (st Status) RepairPause() string {
	switch {
	case st.Repair.Waiting > 0 || st.Repair.Running > 0:
		return ""
	case st.Pending.Census:
		return "waiting for the new leader's count"
	case st.Bundles.Degraded > 0 || st.Bundles.Exposed > 0 || st.Bundles.Lost > 0:
		return "waiting for nodes to return, to join or to be given up"
	}
	return ""
}

// Safety answers "is my data safe?" in a sentence or two.
func (st Status) Safety() (safe bool, why string) {
	fewest := st.FewestShards()
	switch {
	case st.Bundles.Lost > 0:
		return false, fmt.Sprintf("LOST: %d of %d bundles cannot be rebuilt unless nodes return. `granary fsck` names the files.",
			st.Bundles.Lost, st.Bundles.Total)
	case fewest < storage.ShardsNeeded:
		return false, fmt.Sprintf("At risk: the weakest bundle has %d shards within reach and needs %d. Bring hosts back.",
			fewest, storage.ShardsNeeded)
	case st.Bundles.Exposed > 0:
		return false, fmt.Sprintf("At risk: %d staged bundles have fewer than %d copies within reach.", st.Bundles.Exposed, storage.Copies)
	case st.Pending.Census:
		return false, "Not known yet: the new leader is still counting the degraded and lost bundles."
	case st.Pending.Stagers > 0 && st.Bundles.Staged > 0, fewest-st.Pending.Hosts < storage.ShardsNeeded:
		return false, fmt.Sprintf("Not known yet: %d hosts and %d stagers have not been heard from, and the counts still include them. Ask again shortly.",
			st.Pending.Hosts, st.Pending.Stagers)
	case st.Pending.Hosts > 0:
		why = fmt.Sprintf("Safe, even without the hosts not heard from (%d): the weakest bundle can lose at least %d more.",
			st.Pending.Hosts, fewest-st.Pending.Hosts-storage.ShardsNeeded)
	case st.Bundles.Degraded > 0 && fewest == storage.Shards:
		why = "Safe: stagers hold the shards that hosts have lost, until other hosts take them."
	case st.Bundles.Degraded > 0:
		why = fmt.Sprintf("Safe, with less margin: the weakest bundle can lose %d more hosts.", fewest-storage.ShardsNeeded)
	case st.Bundles.Staged > 0:
		why = "Safe: every bundle is on 30 hosts, or in staging on its way there."
	case st.SickHolders > 0:
		why = "Safe: every bundle is on 30 hosts."
	default:
		why = "Safe: every bundle is on 30 hosts, and can lose any 20."
	}
	if st.SickHolders > 0 {
		why += fmt.Sprintf(" But that counts %d sick hosts, which have lost shards and may lose more.", st.SickHolders)
	}
	if len(st.VitalDomains) > 0 {
		why += fmt.Sprintf(" But losing one failure domain (%s) would lose bundles.", strings.Join(st.VitalDomains, " or "))
	} else if st.DomainMargin != nil && st.Pending.Hosts == 0 {
		why += fmt.Sprintf(" Whole failure domains that can be lost at once: %d.", *st.DomainMargin)
	}
	if voters := st.Voters(); voters < len(st.Controls) {
		why += fmt.Sprintf(" Only %d of %d control nodes vote.", voters, len(st.Controls))
	}
	return true, why
}

// Note says what is wrong with a node, or returns "" if nothing is.
func (st Status) Note(n leaderapi.NodeStatus) string {
	var notes []string
	add := func(format string, args ...any) { notes = append(notes, fmt.Sprintf(format, args...)) }
	silent := n.State == leaderapi.Down || n.State == leaderapi.Lost
	if silent {
		add("silent for %v (%.240s)", time.Duration(n.SilentSeconds)*time.Second, n.Error)
	} else if n.State == leaderapi.Unknown {
		add("no answer yet, after %v", time.Duration(n.SilentSeconds)*time.Second)
	} else if n.State == leaderapi.Verifying {
		add("restarted; its inventory is not done")
	} else if n.State == leaderapi.WrongFolder {
		add("its folder does not match the catalog, and is left alone")
	} else if n.State == leaderapi.Unwritable {
		add("its disk takes no writes (%.240s)", n.Error)
	}
	if n.State == leaderapi.Sick {
		add("sick: it has lost or damaged shards, and must keep test pieces for a while to be trusted again")
	}
	if n.BadPieces > 0 {
		add("%d bad pieces", n.BadPieces)
	}
	if i := slices.IndexFunc(st.SlowHosts, func(h SlowHost) bool { return h.Name == n.Name }); i >= 0 && !silent {
		if h := st.SlowHosts[i]; h.Failing {
			add("requests fail or hang")
		} else {
			add("%.0f times slower than usual (%s/s, %.0f ms)", h.Slowness, humanize.Bytes(uint64(h.BytesPerSecond)), h.LatencySeconds*1000)
		}
	}
	if n.Full {
		add("full")
	} else if n.Role != storage.Gateway && n.State != leaderapi.Unwritable && n.Capacity > 0 && n.Used > n.Capacity/10*9 {
		add("over 90%% full")
	}
	switch {
	case n.Draining && n.PiecesLeft == 0:
		add("drained, and ready to remove")
	case n.Draining && n.PiecesStuck > 0:
		add("draining, %d pieces left, of which %d cannot move", n.PiecesLeft, n.PiecesStuck)
	case n.Draining && n.PiecesLeft > 0:
		add("draining, %d pieces left", n.PiecesLeft)
	case n.Draining:
		add("draining")
	}
	return strings.Join(notes, "; ")
}
