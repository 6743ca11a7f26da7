package shardio

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/dev/sim"
	"granary/internal/format/erasure"
	"granary/internal/format/erasure/erasuretest"
	"granary/internal/must"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// rig is a fleet of real stores behind real sockets, in this process.
type rig struct {
	*Fleet
	t         *testing.T
	ctx       context.Context
	hosts     map[catalog.NodeID]*rigHost
	members   []remote.Member
	domainCap int
	lastID    uint64
}

type rigHost struct {
	*sim.Node
	store *piece.Store
	die   func()
}

func newRig(t *testing.T, hosts int) *rig {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r := &rig{t: t, ctx: ctx, hosts: map[catalog.NodeID]*rigHost{}, domainCap: 8}
	for i := range hosts {
		id, name := catalog.NodeID(i+1), fmt.Sprint("host-", i)
		h, mux := &rigHost{Node: sim.New(name, sim.Faults{}, nil), store: must.Get(piece.Open(t.TempDir(), 0))}, http.NewServeMux()
		h.store.Register(mux)
		server := httptest.NewServer(h.Wrap(mux))
		t.Cleanup(func() { h.Reset(); server.Close() })
		h.die = func() { r.members[i].URL = refusingURL(t) }
		health := must.Get(h.store.Health())
		r.hosts[id] = h
		r.members = append(r.members, remote.Member{Up: true, Capacity: health.Capacity,
			Node: storage.Node{ID: id, Name: name, Role: storage.Host, URL: server.URL, BootID: health.Boot, Verified: true}})
	}
	r.forget()
	return r
}

// refusingURL holds a port without listening on it. A closed server's port could pass to another test.
func refusingURL(t *testing.T) string {
	fd := must.Get(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	t.Cleanup(func() { syscall.Close(fd) })
	must.Do(syscall.Bind(fd, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	return fmt.Sprint("http://127.0.0.1:", must.Get(syscall.Getsockname(fd)).(*syscall.SockaddrInet4).Port)
}

// forget makes the fleet one that has seen nothing yet.
func (r *rig) forget() {
	r.Fleet = NewWithRoster(rpc.NewClient(rpc.NewSecret(), "test"), func() *remote.Roster { return remote.NewRoster(r.members, r.domainCap) })
}

// faults are the ways in which a host fails without its roster entry saying so.
var faults = map[string]func(*rigHost){
	"dead":    func(h *rigHost) { h.die() },
	"stalled": func(h *rigHost) { h.Set(sim.Change{Stall: new(1.0)}) },
	"failing": func(h *rigHost) { h.Set(sim.Change{Error: new(1.0)}) },
	"far":     func(h *rigHost) { h.Set(sim.Change{Latency: new(time.Hour)}) },
	"slow":    func(h *rigHost) { h.Set(sim.Change{Bandwidth: new(int64(200))}) },
}

func (r *rig) newBundle(bodyLen int) (storage.Generation, []byte) {
	r.lastID++
	ref, stored := erasuretest.Bundle(r.lastID, bodyLen, 4444)
	return storage.Generation{Ref: ref, Key: [32]byte{byte(r.lastID)}}, stored
}

func (r *rig) placeNew(bodyLen int) (storage.Generation, []byte) {
	r.t.Helper()
	g, stored := r.newBundle(bodyLen)
	r.lastID++
	return r.record(g, must.Get(r.Place(r.ctx, g, r.lastID, stored, nil))), stored
}

// record takes in the receipts of attempt lastID, and checks that all 30 shards are whole on 30 hosts.
func (r *rig) record(g storage.Generation, p Placement) storage.Generation {
	r.t.Helper()
	g.Shards = append(slices.Clone(g.Shards), make(storage.Pieces, erasure.Shards-len(g.Shards))...)
	for _, receipt := range p.Receipts {
		g.Shards[receipt.Index] = storage.Piece{Node: receipt.Node, Attempt: r.lastID}
	}
	seen := map[catalog.NodeID]bool{0: true}
	for i, piece := range g.Shards {
		if seen[piece.Node] {
			r.t.Fatalf("shard %d has no host of its own: %v", i, g.Shards)
		}
		seen[piece.Node] = true
		f := must.Get(r.hosts[piece.Node].store.Open(shardName(g, i)))
		must.Get(erasure.NewCoder(g.Ref, g.Key).CheckShard(f, shardOf(shardName(g, i))))
		f.Close()
		if slices.Contains(p.Strays, storage.Location{Node: piece.Node, Gen: g.Ref.Gen, Attempt: piece.Attempt, Index: uint8(i)}) {
			r.t.Fatalf("shard %d is called a stray", i)
		}
	}
	return g
}

func (r *rig) hostOf(g storage.Generation, index int) *rigHost { return r.hosts[g.Shards[index].Node] }

// rot damages the block at off in a shard on disk.
func (r *rig) rot(g storage.Generation, index int, off int64) {
	piece := must.Get(r.hostOf(g, index).store.Open(shardName(g, index)))
	defer piece.Close()
	f := must.Get(os.OpenFile(piece.Name(), os.O_WRONLY, 0))
	defer f.Close()
	must.Get(f.WriteAt([]byte("rotten"), off+9))
}

// expectRead checks the bytes, and that each prefix was right when it was announced.
func (r *rig) expectRead(g storage.Generation, stored []byte, off, n int) []storage.Location {
	r.t.Helper()
	dst, final := make([]byte, n), 0
	damaged, err := r.ReadParts(r.ctx, g, int64(off), [][]byte{dst[:n/3], nil, dst[n/3:]}, func(ready int) {
		if ready <= final || !bytes.Equal(dst[final:ready], stored[off+final:off+ready]) {
			r.t.Errorf("bytes %d to %d were announced wrong", final, ready)
		}
		final = ready
	})
	if err != nil || final != n || !bytes.Equal(dst, stored[off:off+n]) {
		r.t.Fatalf("%d bytes at %d: %d arrived: %v", n, off, final, err)
	}
	return damaged
}
