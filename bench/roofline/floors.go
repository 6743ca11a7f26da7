package roofline

import (
	"cmp"
	"math"
	"slices"
)

// Use is a pass that a path needs, over so many bytes for each byte of the checkpoint.
type Use struct {
	Pass  Pass
	Bytes float64
	Why   string
}

// Floor is the least that a path must do for each byte of the checkpoint.
type Floor struct {
	Uses          []Use
	Network       float64 // bytes between all nodes and the client
	Written, Read float64 // bytes on the disks of those whose processor time counts
}

// CPU returns the seconds that those passes take for a gigabyte of the checkpoint.
func (m Machine) CPU(uses ...Use) (seconds float64) {
	for _, u := range uses {
		seconds += u.Bytes * m.Cost(u.Pass).CPU
	}
	return seconds
}

// cheapest returns the way that takes the least processor time, of those that this machine has.
func (m Machine) cheapest(ways ...[]Use) []Use {
	ways = slices.DeleteFunc(ways, func(way []Use) bool { return math.IsNaN(m.CPU(way...)) })
	return slices.MinFunc(ways, func(a, b []Use) int { return cmp.Compare(m.CPU(a...), m.CPU(b...)) })
}

// SecondsToWrite is how long the disk takes for a gigabyte, in the quickest of the ways that were timed.
func (m Machine) SecondsToWrite() float64 {
	seconds := min(m.Cost(NewFile).Wall, m.Cost(Overwrite).Wall)
	if direct := m.Cost(DirectWrite).Wall; direct < seconds {
		return direct
	}
	return seconds
}

// A new byte is stored as three staged copies, and as shards of three times its size.
const copies, shardBytes = 3, 3

// HubPush is the hub's floor for a push in which that share of the bytes is new. Hosts and the client are not the hub,
// so a hop to or from them costs half. No promise needs the gateways' cache, so it is left out.
func (m Machine) HubPush(share float64, tls bool) Floor {
	stored, hop := share*m.Compression, Hop
	if tls {
		hop = TLSHop
	}
	writing := func(p Pass) []Use { return []Use{{p, copies * stored, "three staged copies"}} }
	uses := slices.Concat([]Use{
		{Check, 1 - share, "the SHA-256 of what the hub has already"},
		{Hop, stored / 2, "receiving from the client"},
		{Decode, share, "new chunks, once for both hashes"},
		{ChunkHashes, share, "checking new chunks"},
		{SHA256, share, "the SHA-256 of new chunks"},
		{hop, copies * stored, "sending to three stagers"},
		{CRC, (1 + copies + 1) * stored, "the table; each copy as it arrives; the one that is coded"},
	}, m.cheapest(writing(NewFile), writing(Overwrite), writing(DirectWrite)), []Use{
		{Read, stored, "reading one copy back"},
	}, m.cheapest([]Use{{Shards, stored, "making 30 shards"}}, []Use{
		{Code, stored, "making 30 shards"},
		{Copy, shardBytes * stored, "checking them, at the speed of memory"},
		{Seal, shardBytes * stored, "sealing them"},
	}), []Use{
		{hop, shardBytes * stored / 2, "sending them to the hosts"},
	})
	return Floor{Uses: slices.DeleteFunc(uses, func(u Use) bool { return u.Bytes == 0 }),
		Network: (1 + copies + shardBytes) * stored, Written: copies * stored, Read: m.Compression}
}
