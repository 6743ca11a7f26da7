package main

// This file loses a provider during `bench beside`, and counts how the shards are spread over the providers.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

// providers is the number of failure domains.
const providers = 10

// hurryVerdicts has silent hosts given up within seconds and not after an hour, so that a short run sees what follows too.
// Repair gets its default budget. It does nothing unless a provider is to be lost.
func (r *stateRun) hurryVerdicts(ctx context.Context) error {
	if !r.Provider {
		return nil
	}
	defer r.pinNodes()
	return errors.Join(r.hub.runControls("--host-lost-after=5s"), r.hub.awaitNodes(ctx))
}

// loseProvider kills one provider's hosts once staging is half full, if the run is to lose one.
func (r *stateRun) loseProvider(ctx context.Context) error {
	if !r.Provider {
		return nil
	}
	if _, err := r.hub.cluster.AwaitWithin(ctx, func(st cluster.Status) bool { return 2*st.Staging.Used >= st.Staging.Capacity }); err != nil {
		return err
	}
	hosts := r.hub.cluster.Nodes("host")
	var names []string
	for _, n := range hosts {
		if n.Domain == hosts[0].Domain {
			names = append(names, n.Name)
		}
	}
	fmt.Printf("%d hosts of %s are killed\n", len(names), hosts[0].Domain)
	return r.hub.cluster.Kill(names...)
}

// noteSpread samples, for each placed bundle of a repository's files, the most shards that one provider has.
func (r *stateRun) noteSpread(figure, repo string, files []*checkpoint.File) error {
	domainOf, bundles := map[string]string{}, map[int]int{}
	for _, n := range r.hub.cluster.Nodes("host") {
		domainOf[n.Name] = n.Domain
	}
	for _, f := range files {
		found, err := r.hub.cluster.Inspect(repo, f.Name)
		if err != nil {
			return err
		}
		for _, b := range found.Bundles {
			shares := map[string]int{}
			for _, host := range b.Hosts {
				shares[domainOf[host]]++
			}
			if len(shares) > 0 {
				most := slices.Max(slices.Collect(maps.Values(shares)))
				bundles[most]++
				r.add(figure, float64(most))
			}
		}
	}
	fmt.Println("bundles by their most shards with one provider:", bundles)
	return nil
}
