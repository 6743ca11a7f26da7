package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/dev/sim"
	"granary/internal/format/erasure"
	"granary/internal/format/xet"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// fleet is 600 fake hosts. They answer probes, inventories and deletes as if they stored every bundle's shards. Only
// the shards of backups are real. A generation that the load command made is called loaded.
type fleet struct {
	hosts   [hosts]*fakeHost
	stagers [storage.Copies]*fakeHost // they are numbered after the hosts, and have only what is added to them
	deleted []atomic.Uint32           // for each loaded generation, a bit for each shard that has been deleted, or never was
	disk    *piece.Store              // the first host's loaded shards as real files, which are never deleted
}

type fakeHost struct {
	*fleet
	number  int
	id      catalog.NodeID // of a stager
	dir     string         // of its backups
	server  *httptest.Server
	down    atomic.Bool
	process atomic.Pointer[process]

	mu    sync.Mutex
	sums  []piece.Digest // of the loaded shards, by bucket
	added []piece.Info   // the shards that were placed during this run, by generation
}

// process is the part of a fake host that a restart replaces.
type process struct {
	boot    uint64
	backups *piece.Store
	routes  *http.ServeMux
}

// hostLink is the latency and bandwidth with which a host sends and receives the shards of backups.
var hostLink = sim.Faults{Latency: 50 * time.Millisecond, Bandwidth: 12_500_000}

func startFleet(ctx context.Context, hub shape, secret rpc.Secret, backupsDir string) (*fleet, error) {
	f := &fleet{deleted: make([]atomic.Uint32, hub.numbers()), disk: must(piece.Open(hub.diskDir(), 0))}
	start := func(number int, name string) *fakeHost {
		h := &fakeHost{fleet: f, number: number, dir: filepath.Join(backupsDir, name), sums: make([]piece.Digest, (firstGen+hub.numbers())>>bucketBits+1)}
		h.restart()
		h.server = httptest.NewServer(secret.Identity(name).Guard(h))
		return h
	}
	for i := range f.hosts {
		f.hosts[i] = start(i, hostName(i))
	}
	for i := range f.stagers {
		f.stagers[i] = start(hosts+i, stagerName(i))
	}
	return f, hub.eachBucket(ctx, func(bucket, from, to uint64) error {
		for gen := from; gen < to; gen++ {
			if !hub.hasShards(gen - firstGen) {
				f.deleted[gen-firstGen].Store(math.MaxUint32)
				continue
			}
			for i := range storage.Shards {
				if host := hostOf(gen, i); host != 0 { // the first reads its disk
					f.hosts[host].sums[bucket] += shard(gen, i, shardLen).Digest()
				}
			}
		}
		return nil
	})
}

// join gives the catalog the hosts' addresses. It also records them as verified, so that their shards count at once.
func (f *fleet) join(ctx context.Context, c *remote.Client) error {
	add := hostNodes()
	for i, h := range f.hosts {
		add.Nodes[i].URL, add.Nodes[i].BootID, add.Nodes[i].Disk = h.server.URL, h.boot(), h.diskID()
	}
	for i, h := range f.stagers {
		add.Nodes = append(add.Nodes, storage.Node{Name: stagerName(i), Role: storage.Stager, URL: h.server.URL, BootID: h.boot(), Disk: h.diskID()})
	}
	nodes, err := remote.Do(ctx, c, add)
	if err != nil {
		return err
	}
	for _, h := range f.stagers {
		h.id = nodes[h.number].ID
	}
	verified := storage.NodesVerified{NodeStarts: map[catalog.NodeID]uint32{}}
	for _, n := range nodes {
		verified.NodeStarts[n.ID] = n.Starts
	}
	_, err = remote.Do(ctx, c, verified)
	return err
}

func (f *fleet) stop() {
	for _, h := range slices.Concat(f.hosts[:], f.stagers[:]) {
		h.server.CloseClientConnections()
		h.server.Close()
	}
}

// place gives the hosts the shards of a new generation, and returns their receipts.
func (f *fleet) place(gen, attempt uint64, size int64) []storage.Receipt {
	all := receipts(gen)
	for i := range all {
		all[i].BootID = f.hosts[hostOf(gen, i)].add(piece.Info{Name: piece.Name{Gen: gen, Attempt: attempt, Index: uint8(i)}, Size: size})
	}
	return all
}

// add gives the host a piece, and returns the boot id for its receipt.
func (h *fakeHost) add(p piece.Info) uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	at, _ := h.findAdded(p.Name.Gen)
	h.added = slices.Insert(h.added, at, p)
	return h.boot()
}

var shardLen = erasure.ShardLen(ref(0, xet.Hash{}))

func shard(gen uint64, index int, size int64) piece.Info {
	return piece.Info{Name: piece.Name{Gen: gen, Attempt: gen, Index: uint8(index)}, Size: size}
}

// shardOn finds a loaded generation's shard on a host.
func shardOn(host int, gen uint64) (piece.Info, bool) {
	d := (host - hostOf(gen, 0) + hosts) % hosts
	return shard(gen, d/stride, shardLen), host < hosts && d%stride == 0 && d/stride < storage.Shards
}

func (f *fleet) endOfLoad() uint64 { return firstGen + uint64(len(f.deleted)) }

func (h *fakeHost) restart() {
	backups, mux, pieces := must(piece.Open(h.dir, 0)), http.NewServeMux(), http.NewServeMux()
	backups.Register(pieces)
	mux.Handle(piece.PiecePath, sim.New(hostName(h.number), hostLink, nil).Wrap(pieces))
	rpc.Probe.Handle(mux, func(context.Context, struct{}) (rpc.Health, error) {
		return rpc.Health{Boot: h.boot(), Capacity: 1 << 45, Disk: h.diskID(), Supports: rpc.Supported}, nil
	})
	rpc.Method[piece.Range, piece.ListPage]("/v1/list").Handle(mux, h.list)
	rpc.Method[[]piece.Name, struct{}]("/v1/delete").Handle(mux, h.delete)
	piece.DigestMethod.Handle(mux, h.digests)
	h.process.Store(&process{must(backups.Health()).Boot, backups, mux})
}

func (h *fakeHost) boot() uint64 { return h.process.Load().boot }

func (h *fakeHost) diskID() uint64 { return uint64(h.number + 1) }

func (h *fakeHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if h.down.Load() {
		panic(http.ErrAbortHandler)
	}
	h.process.Load().routes.ServeHTTP(w, r)
}

// findAdded finds the first added shard from a generation on. The caller holds h.mu.
func (h *fakeHost) findAdded(gen uint64) (int, bool) {
	return slices.BinarySearchFunc(h.added, gen, func(p piece.Info, gen uint64) int { return cmp.Compare(p.Name.Gen, gen) })
}

// addedIn returns the added shards in a range. The caller holds h.mu.
func (h *fakeHost) addedIn(r piece.Range) []piece.Info {
	from, _ := h.findAdded(r.FromGen)
	to, _ := h.findAdded(r.ToGen)
	return h.added[from:max(from, to)]
}

// digests answers from sums that are kept for whole buckets, so no range may split a bucket's loaded shards. The
// leader's never do.
func (h *fakeHost) digests(ctx context.Context, ranges []piece.Range) (d piece.Digests, err error) {
	d.Sums = make([]piece.Digest, len(ranges))
	if h.number == 0 {
		if d, err = h.disk.Digests(ctx, ranges); err != nil {
			return d, err
		}
	}
	d.Boot = h.boot()
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, r := range ranges {
		for b := r.FromGen >> bucketBits; b<<bucketBits < r.ToGen && b < uint64(len(h.sums)); b++ {
			d.Sums[i] += h.sums[b]
		}
		d.Sums[i] += piece.DigestOf(h.addedIn(r))
	}
	return d, nil
}

func (h *fakeHost) list(_ context.Context, r piece.Range) (page piece.ListPage, _ error) {
	if r.FromGen >= piece.Reserved {
		return h.process.Load().backups.List(r)
	}
	if r.After != nil {
		r.FromGen = max(r.FromGen, r.After.Gen+1)
	}
	for gen := max(r.FromGen, firstGen); gen < min(r.ToGen, h.endOfLoad()) && len(page.Pieces) <= piece.MaxBatch; gen++ {
		if p, ok := shardOn(h.number, gen); ok && h.deleted[gen-firstGen].Load()&(1<<p.Name.Index) == 0 {
			page.Pieces = append(page.Pieces, p)
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	all := append(page.Pieces, h.addedIn(r)...)
	return piece.ListPage{Boot: h.boot(), Pieces: all[:min(len(all), piece.MaxBatch)], More: len(all) > piece.MaxBatch}, nil
}

func (h *fakeHost) delete(_ context.Context, names []piece.Name) (none struct{}, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, name := range names {
		at, added := h.findAdded(name.Gen)
		p, loaded := shardOn(h.number, name.Gen)
		switch bit := uint32(1) << name.Index; {
		case name.Gen >= piece.Reserved:
			err = cmp.Or(err, h.process.Load().backups.Delete(name))
		case added:
			h.added = slices.Delete(h.added, at, at+1)
		case loaded && name.Gen < h.endOfLoad() && h.deleted[name.Gen-firstGen].Or(bit)&bit == 0:
			h.sums[name.Gen>>bucketBits] -= p.Digest()
		}
	}
	return none, err
}

func hostName(i int) string { return fmt.Sprint("host-", i) }

func stagerName(i int) string { return fmt.Sprint("stager-", i) }
