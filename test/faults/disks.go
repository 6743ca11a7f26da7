package faults

import (
	"crypto/sha256"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"granary/test/cluster"
)

// The promised redundancy. The product's own constants are not used, so that changing them is caught.
const (
	wantCopies = 3
	wantShards = 30
	copyIndex  = 0xff
)

// piece is a shard's or staged copy's file on one node.
type piece struct {
	node, path string
	gen        uint64
	index      uint8
}

// piecesOn lists a node's finished pieces, whose names are GENERATION-ATTEMPT-INDEX in hex.
func piecesOn(c *cluster.Cluster, node string) (pieces []piece) {
	folders, _ := filepath.Glob(filepath.Join(c.NodeDir(node), "*", "[0-9a-f]*"))
	for _, folder := range folders {
		entries, _ := os.ReadDir(folder) // the node may be wiped meanwhile
		for _, e := range entries {
			if name := e.Name(); len(name) == 36 {
				gen, err1 := strconv.ParseUint(name[:16], 16, 64)
				index, err2 := strconv.ParseUint(name[34:], 16, 8)
				if err1 == nil && err2 == nil {
					pieces = append(pieces, piece{node, folder + "/" + name, gen, uint8(index)})
				}
			}
		}
	}
	return pieces
}

// census holds pieces by generation.
type census map[uint64]map[piece]bool

func (c census) add(pieces ...piece) {
	for _, p := range pieces {
		if c[p.gen] == nil {
			c[p.gen] = map[piece]bool{}
		}
		c[p.gen][p] = true
	}
}

// count returns on how many stagers a generation has a copy, and how many
// different shards it has on as many different hosts.
func (c census) count(gen uint64) (copies, shards int) {
	stagers, holders := map[string]bool{}, map[uint8][]string{}
	for p := range c[gen] {
		if p.index == copyIndex {
			stagers[p.node] = true
		} else {
			holders[p.index] = append(holders[p.index], p.node)
		}
	}
	// A host may hold strays beside its shard, so match shards to hosts by augmenting paths.
	matched := map[string]uint8{}
	var match func(index uint8, tried map[string]bool) bool
	match = func(index uint8, tried map[string]bool) bool {
		for _, host := range holders[index] {
			if other, taken := matched[host]; !tried[host] {
				if tried[host] = true; !taken || match(other, tried) {
					matched[host] = index
					return true
				}
			}
		}
		return false
	}
	for index := range holders {
		match(index, map[string]bool{})
	}
	return len(stagers), len(matched)
}

// disks reads the folders of stagers and hosts, and remembers what the faults
// did to them. A piece that a fault took is excused: it counts as if it were
// still there, until the hub has had its chance to repair. Whatever else is
// missing, the hub never wrote or deleted by itself.
type disks struct {
	cluster *cluster.Cluster
	nodes   []string // stagers first, since bundles move from them to hosts

	mu      sync.Mutex
	excused census
	lying   map[string]bool
	spoiled map[piece][32]byte // with the digest of the right bytes
}

func newDisks(c *cluster.Cluster) *disks {
	return &disks{cluster: c, nodes: append(c.Names("stager"), c.Names("host")...),
		excused: census{}, lying: map[string]bool{}, spoiled: map[piece][32]byte{}}
}

// excuse is called before a node's pieces are destroyed.
func (d *disks) excuse(node string) {
	pieces := piecesOn(d.cluster, node)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.excused.add(pieces...)
}

// setLying excuses all that a host holds for as long as it returns wrong bytes.
func (d *disks) setLying(host string, lying bool) {
	d.excuse(host)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lying[host] = lying
}

// spoil flips a bit in, cuts short or removes up to n of a node's pieces, which may be in use.
func (d *disks) spoil(node string, n int, rng *rand.Rand) error {
	pieces := piecesOn(d.cluster, node)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, i := range rng.Perm(len(pieces))[:min(n, len(pieces))] {
		p := pieces[i]
		data, err := os.ReadFile(p.path)
		if _, again := d.spoiled[p]; again || err != nil || len(data) == 0 {
			continue // cleanup got there first
		}
		d.excused.add(p)
		d.spoiled[p] = sha256.Sum256(data)
		switch at := rng.IntN(len(data)); rng.IntN(4) {
		case 0:
			err = os.Remove(p.path)
		case 1:
			err = os.Truncate(p.path, int64(at))
		default:
			var f *os.File
			if f, err = os.OpenFile(p.path, os.O_WRONLY, 0); err == nil {
				_, err = f.WriteAt([]byte{data[at] ^ 1<<rng.IntN(8)}, int64(at))
				err = errors.Join(err, f.Close())
			}
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// list returns the intact pieces, and with excuses also those that faults took.
// It reads the nodes one by one, so it can miss a piece that is being moved.
func (d *disks) list(excuses bool, into census) census {
	var found []piece
	for _, node := range d.nodes {
		found = append(found, piecesOn(d.cluster, node)...)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range found {
		if d.lying[p.node] {
			d.excused.add(p)
		}
		if want, ok := d.spoiled[p]; ok { // a rollback may have restored it
			if data, _ := os.ReadFile(p.path); sha256.Sum256(data) != want {
				continue
			}
		}
		into.add(p)
	}
	for _, pieces := range d.excused {
		if excuses {
			into.add(slices.Collect(maps.Keys(pieces))...)
		}
	}
	return into
}

// repaired ends the excuses of these generations, and forgets those that are on no disk.
func (d *disks) repaired(whole []uint64, present census) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, gen := range whole {
		delete(d.excused, gen)
	}
	maps.DeleteFunc(d.excused, func(gen uint64, _ map[piece]bool) bool { return present[gen] == nil })
}

// files returns the size of each file in a node's folder.
func (d *disks) files(node string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(d.cluster.NodeDir(node), func(path string, e fs.DirEntry, err error) error {
		if err == nil && e.Type().IsRegular() {
			if info, err := e.Info(); err == nil {
				sizes[path] = info.Size()
			}
		}
		return nil // files are deleted meanwhile
	})
	return sizes
}

// fullestStager is the most bytes that one stager's folder certainly held at
// one moment: those of the files that a second look still finds.
func (d *disks) fullestStager() (most int64) {
	for _, node := range d.cluster.Names("stager") {
		var sum int64
		first := d.files(node)
		for path, size := range d.files(node) {
			sum += min(size, first[path])
		}
		most = max(most, sum)
	}
	return most
}

// leftovers lists the files of stagers and hosts that hold any bytes.
func (d *disks) leftovers() (paths []string) {
	for _, node := range d.nodes {
		for path, size := range d.files(node) {
			if size > 0 {
				paths = append(paths, path)
			}
		}
	}
	return paths
}
