package e2e

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

const fromOrigin = `granary_cache_loaded_bytes_total{source="origin"}`

// released pushes a checkpoint, waits until only the hosts have it, and returns its stored size.
func released(t *testing.T, c *cluster.Cluster, cp *checkpoint.Checkpoint) float64 {
	t.Helper()
	push(t, c, repo, cp)
	stored := await(t, c, cluster.Drained).UniqueBytes
	must(t, c.Sim("drop-caches"))
	return float64(stored)
}

// pullEverywhere runs two clients on each gateway at once.
func pullEverywhere(c *cluster.Cluster, gateways []string, cp *checkpoint.Checkpoint) error {
	var g errgroup.Group
	for _, gateway := range gateways {
		for _, version := range []string{cluster.Current, cluster.V132} {
			client := c.Client(version)
			client.Endpoint = gateway
			g.Go(func() error { return download(client, repo, cp) })
		}
	}
	return g.Wait()
}

// originBytes is what the gateways take from staging and hosts during job.
func originBytes(t *testing.T, gateways []cluster.Node, job func()) float64 {
	t.Helper()
	before := metric(t, gateways, fromOrigin)
	job()
	return metric(t, gateways, fromOrigin) - before
}

// passedOver reports whether load has made a gateway give up on another, which rightly costs a second fetch.
func passedOver(t *testing.T, c *cluster.Cluster) bool {
	return metric(t, c.Nodes("gateway"), "granary_cache_peer_failures_total") > 0
}

func TestCrowdCostsTheHostsOneCopy(t *testing.T) {
	c, cp := start(t), newCheckpoint(t, 80*mib, 4)
	stored, gateways := released(t, c, cp), c.Nodes("gateway")
	got := originBytes(t, gateways, func() { must(t, pullEverywhere(c, c.Gateways(), cp)) })
	if got > 1.05*stored && !passedOver(t, c) {
		t.Fatalf("the gateways fetched %.0f bytes for a checkpoint of %.0f", got, stored)
	}
}

func TestDownloadAfterAPushNeedsNoHosts(t *testing.T) {
	c, placed, fresh := start(t), newCheckpoint(t, 40*mib, 4), newCheckpoint(t, 40*mib, 4)
	gateways := c.Nodes("gateway")
	// The hosts' own counters would include audits.
	fromHosts := func() float64 { return metric(t, gateways, "granary_shard_bytes_total") }
	push(t, c, "admin/placed", placed)
	await(t, c, cluster.Drained)
	pull(t, c, "admin/placed", placed)
	push(t, c, repo, fresh)
	must(t, pullEverywhere(c, c.Gateways(), fresh))
	// Load can make a gateway give up on a stager, and it is then right to ask the hosts.
	gaveUp := metric(t, gateways, `granary_kept_read_bytes_total{result="failed"}`) > 0
	if got := fromHosts(); got > 0 && !gaveUp {
		t.Errorf("the gateways read %.0f bytes from the hosts", got)
	}

	must(t, c.Sim("drop-caches"))
	pull(t, c, "admin/placed", placed)
	if got := fromHosts(); got < 20*mib {
		t.Errorf("with no kept copies, the gateways counted only %.0f bytes from the hosts", got)
	}
}

func TestWarmedReleaseNeedsNoHosts(t *testing.T) {
	c, cp := start(t), newCheckpoint(t, 40*mib, 4)
	released(t, c, cp)
	if out := granary(t, c, "warm", repo, "--revision", "main"); !strings.Contains(out, "Loaded") {
		t.Fatalf("warm printed %q", out)
	}
	got := originBytes(t, c.Nodes("gateway"), func() { must(t, pullEverywhere(c, c.Gateways(), cp)) })
	if got > 0 && !passedOver(t, c) {
		t.Fatalf("the gateways fetched %.0f bytes of a warmed release", got)
	}
	_, err := c.Granary("warm", repo, "--revision", "nowhere")
	refused(t, err, "nowhere")
}

func cachedBytes(c *cluster.Cluster, gateway string) (sum float64) {
	pages, _ := filepath.Glob(filepath.Join(c.NodeDir(gateway), "pages-*", "*"))
	for _, page := range pages {
		if info, err := os.Stat(page); err == nil {
			sum += float64(info.Size())
		}
	}
	return sum
}

func TestCacheSurvivesAKillAndServesNoFlippedBit(t *testing.T) {
	t.Parallel()
	c, cp := cluster.New(t, cluster.Options{Gateways: 1}), newCheckpoint(t, 40*mib, 2)
	stored, gateways := released(t, c, cp), c.Nodes("gateway")
	pull(t, c, repo, cp)
	for end := time.Now().Add(cluster.Patience); cachedBytes(c, "gateway-0") < stored && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	must(t, c.Kill("gateway-0"))
	flipped, err := c.Corrupt("gateway-0", 5, rand.New(rand.NewPCG(1, 1)))
	must(t, errors.Join(err, c.Revive("gateway-0")))
	status(t, c)
	pull(t, c, repo, cp)
	if got := metric(t, gateways, fromOrigin); flipped != 5 || got == 0 || got > stored/2 {
		t.Fatalf("with %d files spoilt, the gateway fetched %.0f bytes of %.0f", flipped, got, stored)
	}
}

func TestPullsOutliveAStalledAndADeadGateway(t *testing.T) {
	t.Parallel()
	c, cp := cluster.New(t, cluster.Options{Gateways: 4, Args: []string{"--host-bandwidth=1MB"}}), newCheckpoint(t, 40*mib, 8)
	released(t, c, cp)
	living, before := c.Nodes("gateway")[:2], metric(t, c.Nodes("gateway")[:2], "granary_cache_served_bytes_total")
	done := make(chan error)
	go func() { done <- pullEverywhere(c, c.Gateways()[:2], cp) }()
	for end := time.Now().Add(cluster.Patience); metric(t, living, "granary_cache_served_bytes_total") == before && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	must(t, errors.Join(c.Pause("gateway-2"), c.Kill("gateway-3"), <-done, c.Resume("gateway-2"), c.Revive("gateway-3")))
	must(t, pullEverywhere(c, c.Gateways()[2:], cp))
}

func TestScrapsPullWithEveryKindOfRequest(t *testing.T) {
	c, cp := start(t), newCheckpoint(t, 32*mib, 2)
	for range 3 {
		push(t, c, repo, cp)
		cp = cp.Next(checkpoint.Rows)
	}
	released(t, c, cp)
	for _, env := range []string{"HF_XET_CLIENT_ENABLE_MULTIRANGE_FETCHING=false", "HF_XET_CLIENT_ENABLE_MULTIRANGE_FETCHING=true", "HF_XET_CLIENT_RECONSTRUCTION_API_VERSION=1", "HF_HUB_DISABLE_XET=1"} {
		client := c.Client(cluster.Current)
		client.Env = append(client.Env, env)
		if err := download(client, repo, cp); err != nil {
			t.Errorf("with %s: %v", env, err)
		}
	}
	must(t, download(c.Client(cluster.V036), repo, cp))
}
