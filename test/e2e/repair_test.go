package e2e

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep"
	"granary/test/cluster"
)

// placed pushes a small checkpoint, waits until it is on the hosts, and lists those of its first bundle.
func placed(t *testing.T, c *cluster.Cluster) (*checkpoint.Checkpoint, []string) {
	t.Helper()
	cp := newCheckpoint(t, 16*mib, 2)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	return cp, whereabouts(t, c, cp)[0].Hosts
}

// whereabouts inspects every bundle of a checkpoint.
func whereabouts(t *testing.T, c *cluster.Cluster, cp *checkpoint.Checkpoint) (all []leaderapi.BundleInfo) {
	t.Helper()
	for _, file := range cp.Files {
		var f struct{ Bundles []leaderapi.BundleInfo }
		must(t, c.JSON(&f, "inspect", repo, file.Name, "--json"))
		all = append(all, f.Bundles...)
	}
	return all
}

// awaitBundles polls until every bundle of the checkpoint satisfies ok.
func awaitBundles(t *testing.T, c *cluster.Cluster, cp *checkpoint.Checkpoint, ok func(leaderapi.BundleInfo) bool) {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(200 * time.Millisecond) {
		all := whereabouts(t, c, cp)
		if !slices.ContainsFunc(all, func(b leaderapi.BundleInfo) bool { return !ok(b) }) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the bundles are still %+v", all)
		}
	}
}

func anyOf(names, wanted []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return slices.Contains(wanted, name) })
}

// wholeWithout is for awaitBundles: on 30 hosts, none of them these.
func wholeWithout(hosts ...string) func(leaderapi.BundleInfo) bool {
	return func(b leaderapi.BundleInfo) bool {
		return b.State == "placed" && len(b.Hosts) == 30 && !anyOf(b.Hosts, hosts)
	}
}

func fullStatus(t *testing.T, c *cluster.Cluster) (st leaderapi.Status) {
	t.Helper()
	must(t, c.JSON(&st, "status", "--json"))
	return st
}

func awaitStatus(t *testing.T, c *cluster.Cluster, ok func(leaderapi.Status) bool) leaderapi.Status {
	t.Helper()
	for deadline := time.Now().Add(cluster.Patience); ; time.Sleep(200 * time.Millisecond) {
		if st := fullStatus(t, c); ok(st) {
			return st
		} else if time.Now().After(deadline) {
			t.Fatalf("the status is still %+v", st)
		}
	}
}

func nodesIn(st leaderapi.Status, state leaderapi.NodeState) (names []string) {
	for _, n := range st.Nodes {
		if n.State == state {
			names = append(names, n.Name)
		}
	}
	return names
}

// sound reads every piece, and requires that none is bad or wanting.
func sound(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	var r leaderapi.FsckReport
	must(t, c.JSON(&r, "fsck", "--deep", "--json"))
	if r.Files == 0 || r.BadPieces+r.AtRisk+r.Lost != 0 {
		t.Fatalf("fsck --deep: %+v", r)
	}
}

// tight requires that, after a cleanup pass, the hosts hold 30 shards of each bundle and little else.
func tight(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	onTrial := int64(len(nodesIn(fullStatus(t, c), leaderapi.Sick))) // each has 30 test pieces of one block
	granary(t, c, "gc")
	sum, _, err := c.Stats()
	must(t, err)
	st := fullStatus(t, c)
	if most := 3*st.UniqueBytes*1005/1000 + (st.Bundles.Total+onTrial)*30*4096; sum.StoredBytes < 3*st.UniqueBytes || sum.StoredBytes > most {
		t.Fatalf("the hosts hold %d bytes for %d", sum.StoredBytes, st.UniqueBytes)
	}
}

func TestKilledHostsAreReplacedEvenIfTheLeaderDiesToo(t *testing.T) {
	c := start(t)
	cp, hosts := placed(t, c)
	must(t, c.Kill(hosts[:8]...))
	st := await(t, c, func(s cluster.Status) bool { return s.Bundles.Degraded > 0 })
	must(t, c.Kill(st.Leader))
	awaitBundles(t, c, cp, wholeWithout(hosts[:8]...))

	// They come back with shards that have been replaced, which must go.
	must(t, c.Revive(hosts[:8]...))
	awaitStatus(t, c, func(s leaderapi.Status) bool { return len(nodesIn(s, leaderapi.Up)) == len(s.Nodes) })
	tight(t, c)
	sound(t, c)

	// The rebuilt shards carry the file with only two of the first thirty.
	must(t, c.Wipe(hosts[10:]...))
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestRestartedEmptiedAndRolledBackHosts(t *testing.T) {
	c := start(t)
	first, _ := placed(t, c)
	hosts := c.Names("host")
	must(t, c.Kill(hosts[:12]...))
	for _, name := range hosts[:12] {
		must(t, c.Snapshot(name))
	}
	must(t, c.Revive(hosts[:12]...))
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		return len(nodesIn(s, leaderapi.Up)) == len(s.Nodes) && s.Bundles.Degraded == 0
	})
	if st := fullStatus(t, c); st.Repair.BadPieces != 0 {
		t.Errorf("a restart alone cost %d pieces", st.Repair.BadPieces)
	}

	cp := first.Next(checkpoint.Everything)
	push(t, c, repo, cp)
	await(t, c, cluster.Whole)
	for _, name := range hosts[:12] {
		must(t, c.Rollback(name))
	}
	must(t, c.Wipe(hosts[12:17]...))
	must(t, c.Revive(hosts[:17]...))
	must(t, os.Rename(c.NodeDir(hosts[17]), c.NodeDir(hosts[17])+".gone")) // under the running host
	granary(t, c, "fsck")                                                  // which waits until every host has been asked
	await(t, c, cluster.Whole)
	sound(t, c)
	tight(t, c)
}

// stopLying resets the hosts, lets the checks that may have met a lie end, and waits for repair.
func stopLying(t *testing.T, c *cluster.Cluster) {
	t.Helper()
	must(t, c.Sim("reset", "host"))
	awaitStatus(t, c, func(s leaderapi.Status) bool { return s.Repair.Checking == 0 })
	await(t, c, cluster.Whole)
}

func TestAuditsFindRottingAndLyingHosts(t *testing.T) {
	c := start(t)
	cp, hosts := placed(t, c)
	rotting, lying := hosts[:5], hosts[25:]
	_, before, err := c.Stats()
	must(t, err)
	for _, name := range rotting {
		_, err := c.Corrupt(name, 100, rand.New(rand.NewPCG(1, 1)))
		must(t, err)
	}
	must(t, c.Sim(append([]string{"set", "--corrupt", "1"}, lying...)...))
	granary(t, c, "fsck", "--deep")
	// Each of the ten has lost its place, unless repair has already sent it a new shard.
	now := whereabouts(t, c, cp)[0].Hosts
	_, after, err := c.Stats()
	must(t, err)
	for i, h := range after {
		bad := slices.Contains(rotting, h.Name) || slices.Contains(lying, h.Name)
		if bad && slices.Contains(now, h.Name) && h.Puts == before[i].Puts {
			t.Fatalf("%s keeps its place in %v", h.Name, now)
		}
	}
	stopLying(t, c)
	sound(t, c)

	// With no fsck, a reader's report is enough. It must meet a bad shard when 20 are.
	hosts = whereabouts(t, c, cp)[0].Hosts
	must(t, c.Sim(append([]string{"set", "--corrupt", "1"}, hosts[:20]...)...))
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
	awaitBundles(t, c, cp, func(b leaderapi.BundleInfo) bool { return !slices.Equal(b.Hosts, hosts) })
}

func TestFsckNamesLostFilesAndTheyReturnWithTheirHosts(t *testing.T) {
	c := start(t)
	cp, _ := placed(t, c)
	must(t, c.Sim("drop-caches")) // or a kept copy would save the file
	must(t, c.Sim("set", "host", "--corrupt", "1"))
	granary(t, c, "fsck") // they still list their shards
	_, err := c.Granary("fsck", "--deep")
	refused(t, err, cp.Files[0].Name)
	refused(t, err, repo)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })
	granary(t, c, "gc")
	stopLying(t, c)
	sound(t, c)

	hosts := whereabouts(t, c, cp)[0].Hosts
	must(t, c.Kill(hosts[:21]...))
	_, err = c.Granary("fsck")
	refused(t, err, cp.Files[0].Name)
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost > 0 })
	granary(t, c, "gc")
	must(t, c.Revive(hosts[:21]...))
	await(t, c, cluster.Whole)
	sound(t, c)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestLostAndRottenStagedCopiesAreReplaced(t *testing.T) {
	c := start(t, "--placement-wait=100ms")
	must(t, c.Sim("set", "host", "--stall", "1"))
	cp := newCheckpoint(t, 16*mib, 2)
	push(t, c, repo, cp)
	first := whereabouts(t, c, cp)[0].Stagers
	must(t, c.Wipe(first[0]))
	must(t, c.Pause(first[1]))
	awaitBundles(t, c, cp, func(b leaderapi.BundleInfo) bool { return len(b.Stagers) == 3 && !anyOf(b.Stagers, first[:2]) })

	// Only the new copies are left now.
	must(t, c.Wipe(first[1:]...))
	must(t, c.Revive(first...))
	awaitStatus(t, c, func(s leaderapi.Status) bool {
		return s.Bundles.Exposed == 0 && s.Staging.Used >= 3*s.UniqueBytes && !anyOf(slices.Concat(nodesIn(s, leaderapi.Verifying), nodesIn(s, leaderapi.Down), nodesIn(s, leaderapi.Lost)), first)
	})
	for _, name := range whereabouts(t, c, cp)[0].Stagers[:2] {
		_, err := c.Corrupt(name, 100, rand.New(rand.NewPCG(1, 1)))
		must(t, err)
	}
	must(t, c.Sim("reset", "host"))
	await(t, c, cluster.Whole)
	sound(t, c)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}

func TestStagersCutOffFromTheHostsGiveUpTheirJobs(t *testing.T) {
	c := start(t, "--placement-wait=100ms")
	must(t, c.Partition(c.Names("stager")[:4], c.Names("host"), false))
	placed(t, c)
	sound(t, c)
}

func TestCutOffHubRebuildsNothing(t *testing.T) {
	c := start(t)
	cp, _ := placed(t, c)
	before := whereabouts(t, c, cp)
	must(t, c.Partition(c.Names("host"), nil, false))
	st := awaitStatus(t, c, func(s leaderapi.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n leaderapi.NodeStatus) bool { return n.SilentSeconds > upkeep.Local.HostLostAfter.Seconds()+3 })
	})
	if lost := nodesIn(st, leaderapi.Lost); len(lost) > 0 || len(st.Warnings) == 0 {
		t.Fatalf("lost %v, with warnings %q", lost, st.Warnings)
	}
	must(t, c.Heal())
	await(t, c, cluster.Whole)
	if after := whereabouts(t, c, cp); !slices.EqualFunc(before, after, func(a, b leaderapi.BundleInfo) bool { return slices.Equal(a.Hosts, b.Hosts) }) {
		t.Fatalf("shards moved from %+v to %+v", before, after)
	}
}

func TestTooFewHostsHoldBundlesInStagingWithoutSpinning(t *testing.T) {
	c := start(t, "--placement-wait=100ms")
	first, _ := placed(t, c)
	dead := c.Names("host")[:15]
	must(t, c.Kill(dead...))
	cp := first.Next(checkpoint.Tensors) // which builds on degraded bundles
	awaitBundles(t, c, first, func(b leaderapi.BundleInfo) bool { return len(b.Hosts) == 25 && !anyOf(b.Hosts, dead) })
	push(t, c, repo, cp)
	awaitBundles(t, c, cp, func(b leaderapi.BundleInfo) bool { return len(b.Hosts) == 25 && len(b.Stagers) >= 3 })
	awaitStatus(t, c, func(s leaderapi.Status) bool { return s.Staging.Placing+s.Repair.Running == 0 })

	writes := func() float64 {
		return metric(t, c.Nodes("control"), `granary_catalog_request_seconds_count{op="OpenAttempts"}`)
	}
	before := writes()
	time.Sleep(3 * time.Second)
	if after := writes(); after != before || before == 0 {
		t.Errorf("attempts went from %v to %v with nowhere to write", before, after)
	}
	must(t, c.Revive(dead...))
	await(t, c, cluster.Whole)
	sound(t, c)
	tight(t, c)
}

func TestFailureDomainIsLostAndComesBack(t *testing.T) {
	c := start(t, "--domains=4", "--hosts=48")
	domains := map[string][]string{}
	for _, n := range c.Nodes("host") {
		domains[n.Domain] = append(domains[n.Domain], n.Name)
	}
	within := func(limit int) func(leaderapi.BundleInfo) bool {
		return func(b leaderapi.BundleInfo) bool {
			for _, hosts := range domains {
				if len(slices.DeleteFunc(slices.Clone(b.Hosts), func(h string) bool { return !slices.Contains(hosts, h) })) > limit {
					return false
				}
			}
			return wholeWithout()(b)
		}
	}
	cp, _ := placed(t, c)
	for _, b := range whereabouts(t, c, cp) {
		if !within(9)(b) {
			t.Fatalf("a domain has more than 9 of %v", b.Hosts)
		}
	}
	must(t, c.Kill(domains["domain-0"]...))
	awaitBundles(t, c, cp, wholeWithout(domains["domain-0"]...))
	must(t, c.Revive(domains["domain-0"]...))
	awaitBundles(t, c, cp, within(9))
	sound(t, c)
}

func TestStatusSaysHowManyDomainsCanBeLost(t *testing.T) {
	c := start(t, "--domains=15", "--hosts=45", "--host-lost-after=1h")
	cp, _ := placed(t, c)
	domainOf := map[string]string{}
	for _, n := range c.Nodes("host") {
		domainOf[n.Name] = n.Domain
	}
	fewest := storage.Shards
	for _, b := range whereabouts(t, c, cp) {
		shares := map[string]int{}
		for _, host := range b.Hosts {
			shares[domainOf[host]]++
		}
		left, lost := storage.Shards, 0
		for _, share := range slices.Backward(slices.Sorted(maps.Values(shares))) {
			left -= share
			if left >= storage.ShardsNeeded {
				lost++
			}
		}
		fewest = min(fewest, lost)
	}
	says := fmt.Sprintf("can be lost at once: %d.", fewest)
	await(t, c, func(cluster.Status) bool { return strings.Contains(granary(t, c, "status"), says) })
}

func TestDrainCopiesShardsWithoutRebuildingThem(t *testing.T) {
	c := start(t)
	cp, hosts := placed(t, c)
	moved := func() float64 { return metric(t, c.Nodes("stager"), `granary_shard_bytes_total{op="get"}`) }
	before := moved()
	granary(t, c, "drain", hosts[0], hosts[1])
	for _, b := range whereabouts(t, c, cp) {
		if !wholeWithout(hosts[:2]...)(b) {
			t.Fatalf("after the drain a bundle is %+v", b)
		}
	}
	if read := moved() - before; read != 0 {
		t.Errorf("the drain read %v bytes to rebuild bundles", read)
	}
	granary(t, c, "gc")
	_, stats, err := c.Stats()
	must(t, err)
	for _, h := range stats {
		if slices.Contains(hosts[:2], h.Name) && h.StoredBytes > 64<<10 {
			t.Errorf("%s still holds %d bytes", h.Name, h.StoredBytes)
		}
	}
	granary(t, c, "remove", hosts[0])
	granary(t, c, "remove", hosts[1])
	must(t, c.Wipe(hosts[:2]...))
	sound(t, c)
}

func TestUploadingALostFileAgainHealsIt(t *testing.T) {
	c := start(t)
	cp, _ := placed(t, c)
	hosts := c.Names("host")
	must(t, c.Sim("drop-caches")) // or a kept copy would save the file
	must(t, c.Wipe(hosts...))
	must(t, c.Revive(hosts...))
	await(t, c, func(s cluster.Status) bool { return s.Bundles.Lost == s.Bundles.Placed })
	push(t, c, repo, cp) // the client may pack the files into other bundles this time
	await(t, c, func(s cluster.Status) bool { return cluster.Drained(s) && s.Bundles.Lost == 0 })
	sound(t, c)
	must(t, c.Sim("drop-caches"))
	pull(t, c, repo, cp)
}
