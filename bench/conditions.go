package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strconv"
	"strings"

	"granary/test/cluster"
)

// The two fleets.
const (
	calm  = "calm"
	rough = "rough"
)

// onFleet opens the hub, and calls first to push the first versions while all is well. It then calls later under the
// conditions of the calm or the rough fleet. A new cluster has a deployment's delays throughout.
func (f roughFlags) onFleet(ctx context.Context, fleet string, flags targetFlags, rng *rand.Rand, first, later func(*target) error) error {
	return flags.with(func(hub *target) error {
		if fleet == rough && hub.cluster == nil {
			return errors.New("the rough fleet needs a new cluster, or --attach")
		}
		if _, err := hub.deploy(ctx, 0); err != nil {
			return err
		}
		if err := first(hub); err != nil {
			return err
		}
		if fleet == calm {
			if _, err := hub.deploy(ctx, 0); err != nil {
				return err
			}
			return later(hub)
		}
		if _, err := hub.deploy(ctx, f.lostHosts(len(hub.cluster.Names("host")))); err != nil {
			return err
		}
		return f.during(hub, rng, func() error { return later(hub) })
	})
}

// sized returns the flags of a cluster whose stagers together have room for staging bytes, and its gateways' caches
// together for caches.
func (f targetFlags) sized(staging, caches float64) targetFlags {
	const leastCache, leastStaging = 64 << 20, 128 << 20
	f.CacheSize = fmt.Sprint(max(int64(caches)/int64(f.Gateways), leastCache))
	f.Up = append([]string{fmt.Sprint("--staging-size=", max(int64(staging)/int64(f.Stagers), leastStaging))}, f.Up...)
	return f
}

// stagerCaps returns the flags of `granary sim set` that cap each stager, and says what an earlier release gets instead.
func (f targetFlags) stagerCaps() []string {
	link, disk := int64(f.StagerLink), int64(f.StagerDisk)
	if link == 0 && disk == 0 {
		return nil
	}
	if f.offers("--disk-bandwidth", "sim", "--dir", ".", "set") {
		return []string{"--bandwidth", strconv.FormatInt(link, 10), "--disk-bandwidth", strconv.FormatInt(disk, 10)}
	}
	// Such a release sends a gateway whatever a check reads from a stager's disk, so the link can stand for the disk.
	if link == 0 || disk > 0 && disk < link {
		link = disk
	}
	fmt.Printf("%s caps only the requests that a stager serves, here at %.0f MB/s. Its own calls, to hosts and to other stagers, are not capped.\n", f.Binary, mb(link))
	return []string{"--bandwidth", strconv.FormatInt(link, 10)}
}

// capStagers applies the caps. A stager that restarts forgets them.
func (t *target) capStagers() error {
	if t.cluster == nil || t.caps == nil {
		return nil
	}
	return t.cluster.Sim(append(append([]string{"set"}, t.cluster.Names("stager")...), t.caps...)...)
}

// offers reports whether the help of one of the binary's commands mentions a flag or a subcommand.
func (f targetFlags) offers(word string, command ...string) bool {
	help, _ := cluster.Output(exec.Command(f.Binary, append(command, "--help")...)) // a binary that cannot run fails later
	return strings.Contains(help, word)
}
