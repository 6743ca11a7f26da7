package faults

import (
	"context"
	"slices"

	controls "granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

// This file asks the hub which hosts it has put on trial for losing shards: see storage.Trial.

// trialIDs gives, for each sick host, the generation in the names of its test pieces.
type trialIDs map[string]uint64

func (r *run) runningTrials(ctx context.Context) (trialIDs, error) {
	nodes, err := controls.Read(ctx, r.watcher.catalog, storage.ListNodes{})
	trials := trialIDs{}
	for _, n := range nodes {
		if n.Trial.Running() {
			trials[n.Name] = n.Trial.ID
		}
	}
	return trials, err
}

// newlyOnTrial returns those of the hosts whose trial is not the one that they had before.
func (r *run) newlyOnTrial(ctx context.Context, hosts []string, before trialIDs) ([]string, error) {
	now, err := r.runningTrials(ctx)
	return slices.DeleteFunc(slices.Clone(hosts), func(host string) bool { return now[host] <= before[host] }), err
}

// fewTrustedHosts is fewHosts, but prefers those that earlier faults have not made sick. If it must take sick
// ones, then so must the hub. It also returns the trials that are running.
func (r *run) fewTrustedHosts(ctx context.Context) (hosts []string, trials trialIDs) {
	r.await(ctx, "the hub lists its nodes", func(ctx context.Context) (err error) {
		trials, err = r.runningTrials(ctx)
		return err
	})
	var sick []string
	for _, host := range r.nemesis.shuffled("host") {
		if trials[host] == 0 {
			hosts = append(hosts, host)
		} else {
			sick = append(sick, host)
		}
	}
	return append(hosts, sick...)[:few], trials
}
