// Package upkeep starts the leader's background work, routes requests to it, and reports the cluster's status.
//
// The work itself is in the packages below this one. Each owns its state, and chores.go wires them together:
//
//   - health probes the nodes, and publishes a fleet.Picture of how each stands. All the others read that picture.
//   - repair surveys the generations, and finds those that are short of pieces.
//   - verify finds the pieces that nodes have lost or damaged, with inventories and audits, and marks them.
//   - cleanup gives back the space of what nothing refers to.
//   - patching has new versions of weights stored as patches.
//   - dispatch hands the jobs of those four to stagers, and plan decides what is in each job.
//   - control/recovery deals with what lost commands have left behind.
//
// They share three packages: tenure for loops and reads of the catalog, disks for calls to the nodes, and shardindex for
// finding the shards on a host.
//
// Safety rests on none of their state. Only pieces that the catalog has condemned are deleted, as
// disks.Client.DeleteCondemned explains. So each new leader starts afresh, from the catalog and from probes.
package upkeep
