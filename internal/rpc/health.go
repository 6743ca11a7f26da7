package rpc

// Health is a node's answer to the leader's probe.
type Health struct {
	Boot     uint64 // names this run of the node: it is random, and new at every start
	Used     int64  // bytes stored or reserved
	Capacity int64  // the most that Used can reach, given the cap and the disk

	Disk       uint64 `cbor:",omitzero"` // the id in the folder's stamp, or zero if it has none
	WantsStamp bool   `cbor:",omitzero"` // the folder is from the first release, and this node can stamp it
	Supports   int    `cbor:",omitzero"` // the highest cluster version; the first release states none

	// Unwritable says why the disk takes no writes although it is not full. Capacity is then equal to Used.
	Unwritable string `cbor:",omitzero"`

	// Rebuilt grows as a stager rebuilds and stores uploaded patches. While it does, the stager is busy and not stuck.
	Rebuilt int64 `cbor:",omitzero"`
}

// Probe is served by every host, stager and gateway.
const Probe Method[struct{}, Health] = "/v1/health"
