// Package upkeep is the leader's background work. It probes nodes, hands jobs to stagers,
// compares what nodes hold with the catalog, and runs cleanup.
//
// # How it works
//
// Probes feed liveness, which publishes a picture: how every node stands at one moment. A census
// judges every generation by one picture, and plans a job for each that is short of pieces. The
// queue gives jobs to the stagers that poll for them, and a job is planned again as it is handed
// out. The decisions are in liveness.go, plan.go and queue.go, which do no I/O.
//
// The index says which shards lie on each host, so that neither a census nor an inventory reads the whole catalog.
//
// An inventory compares a node's listing with the catalog, where their digests differ. It marks the pieces that the node lacks.
// Of those that the catalog does not list there, it deletes the strays and keeps the orphans, which
// lost commands wrote. Audits and spot checks read pieces, to find damage that a listing cannot show.
//
// # Why a delete is safe
//
// A piece's name holds its generation and the attempt that wrote it, and neither number is reused.
// The catalog accepts at most one result for an attempt. So once the attempt is closed and the
// generation does not list the piece, it never will: the piece is condemned. Only condemned pieces
// are deleted, so an order to delete is right however late it arrives.
//
// Safety therefore rests on none of this package's state, and a deposed leader that wakes with old
// plans can waste work but cannot lose data. A new leader starts from the catalog and from probes.
// All that it inherits is how long hosts have been silent, and the trials of those that have lost shards.
package upkeep
