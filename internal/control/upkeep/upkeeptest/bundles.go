package upkeeptest

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"math"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// Place records a bundle whose shard i is on host(i), and returns the shards on hosts that exist. Those have the right
// size, but are all zeros.
func (r *Rig) Place(host func(i int) catalog.NodeID) (shards []storage.Location) {
	hash := xet.ChunkHash(fmt.Append(nil, rand.Text()))
	ref := bundle.Ref{Gen: must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: hash})).Gen, Hash: hash, BodyLen: 100, TableLen: uint32(bundle.TableLen(1))}
	var receipts []storage.Receipt
	for id := range catalog.NodeID(3) {
		receipts = append(receipts, storage.Receipt{Node: id + 1, BootID: 1, Index: storage.CopyIndex})
	}
	for i := range storage.Shards {
		at := storage.Location{Node: host(i), Gen: ref.Gen, Attempt: ref.Gen, Index: uint8(i)}
		receipts = append(receipts, storage.Receipt{Node: at.Node, BootID: r.Boots[at.Node], Index: at.Index})
		if r.Stores[at.Node] != nil {
			r.Put(at, disks.PieceLen(ref, at))
			shards = append(shards, at)
		}
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordUpload{Ref: ref, Receipts: receipts}))
	return shards
}

// Put writes a piece of zeros to a real host, without telling the catalog.
func (r *Rig) Put(at storage.Location, size int64) {
	must.Get(r.Stores[at.Node].Put(piece.Put{Name: piece.NameAt(at), Len: size}, bytes.NewReader(make([]byte, size))))
}

// InOrder is an argument for Place that puts the shards on the first 30 hosts.
func InOrder(i int) catalog.NodeID { return catalog.NodeID(4 + i) }

// Missing lists the pieces that the catalog has marked.
func (r *Rig) Missing() (pieces []storage.Location) {
	r.Control.View(func(v *catalog.View) {
		for g := range storage.Generations(v, 0) {
			for at, p := range g.Pieces() {
				if p.Missing {
					pieces = append(pieces, at)
				}
			}
		}
	})
	return pieces
}

// Seal places a bundle of real shards, and returns its generation. It first ends all trials, so that sick hosts take
// shards too.
func (r *Rig) Seal() storage.Generation {
	r.AdvanceTrials(storage.TrialOver)
	data := []byte(strings.Repeat(rand.Text(), 100))
	return r.SealOn(r.Picture().Roster, bundle.Ref{Hash: xet.ChunkHash(data), BodyLen: uint32(len(data))}, data)
}

// SealOn places the given bundle on the hosts of a roster.
func (r *Rig) SealOn(roster *remote.Roster, ref bundle.Ref, data []byte) (g storage.Generation) {
	g.Ref = ref
	g.Ref.Gen = must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenUpload{Hash: g.Ref.Hash})).Gen
	rand.Read(g.Key[:])
	var indexes []int
	for i := range storage.Shards {
		indexes = append(indexes, i)
	}
	hosts := shardio.NewWithRoster(r.Cluster.RPC, func() *remote.Roster { return roster })
	placed := must.Get(hosts.Place(r.Ctx, g, g.Ref.Gen, data, indexes))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordUpload{Ref: g.Ref, Key: g.Key, Receipts: placed.Receipts}))
	r.Control.View(func(v *catalog.View) { g, _ = storage.GenerationByID(v, g.Ref.Gen) })
	return g
}

// PiecesOn counts the files on some real hosts.
func (r *Rig) PiecesOn(ids ...catalog.NodeID) (n int) {
	for _, id := range ids {
		n += len(must.Get(r.Stores[id].List(piece.Range{ToGen: math.MaxUint64})).Pieces)
	}
	return n
}

// Counting is how many of a generation's shards count.
func (r *Rig) Counting(gen uint64) (shards int) {
	r.Control.View(func(v *catalog.View) { g, _ := storage.GenerationByID(v, gen); shards = storage.HealthOf(v, g).Shards })
	return shards
}

// HostsOf lists the host of each of g's shards.
func HostsOf(g storage.Generation) (ids []catalog.NodeID) {
	for _, shard := range g.Shards {
		ids = append(ids, shard.Node)
	}
	return ids
}

// Displace records a repair of g's first n shards on the same hosts, but writes nothing. So the catalog lists n new
// shards that no disk has, and the old ones stay on the disks as strays.
func (r *Rig) Displace(g storage.Generation, n int) {
	stored := make([]byte, g.Ref.Len())
	hosts := r.Disks.Shards()
	must.Get(hosts.Read(r.Ctx, g, 0, stored, nil))
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.MarkPieces{Missing: shardio.Locations(g)[:n]}))
	opened := must.Get(remote.Do(r.Ctx, r.Cluster, storage.OpenAttempts{Gens: []uint64{g.Ref.Gen}}))[0]
	outcome := storage.Outcome{Attempt: opened.Attempt, Gen: g.Ref.Gen}
	for _, at := range shardio.Locations(g)[:n] {
		outcome.Receipts = append(outcome.Receipts, storage.Receipt{Node: at.Node, BootID: r.Boots[at.Node], Index: at.Index})
	}
	must.Get(remote.Do(r.Ctx, r.Cluster, storage.RecordPieces{Outcomes: []storage.Outcome{outcome}}))
}

// OnDisk counts the shards that g lists and that their hosts have.
func (r *Rig) OnDisk(g storage.Generation) (n int) {
	for _, at := range shardio.Locations(g) {
		if f, err := r.Stores[at.Node].Open(piece.NameAt(at)); err == nil {
			f.Close()
			n++
		}
	}
	return n
}
