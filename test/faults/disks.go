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
	"strings"
	"sync"

	"granary/test/cluster"
)

// disks reads the folders of stagers and hosts, and remembers what the faults
// did to them. A piece that a fault took is excused: it counts as if it were
// still there, until the hub has had its chance to repair. Whatever else is
// missing, the hub never wrote or deleted by itself.
type disks struct {
	cluster *cluster.Cluster
	nodes   []string // stagers first, since bundles move from them to hosts

	moving    sync.RWMutex        // held while a fault moves a folder, so that no listing misses it
	elsewhere map[string][]string // the folders of nodes that have been swapped or cloned

	mu      sync.Mutex
	excused census
	lying   map[string]bool
	spoiled map[piece][32]byte // with the digest of the right bytes
}

func newDisks(c *cluster.Cluster) *disks {
	return &disks{cluster: c, nodes: append(c.Names("stager"), c.Names("host")...),
		excused: census{}, elsewhere: map[string][]string{},
		lying: map[string]bool{}, spoiled: map[piece][32]byte{}}
}

// folders is where a node's pieces lie now. Only the nemesis, which moves them, may ask without holding moving.
func (d *disks) folders(node string) []string {
	if dirs := d.elsewhere[node]; dirs != nil {
		return dirs
	}
	return []string{d.cluster.NodeDir(node)}
}

func (d *disks) piecesOn(nodes ...string) (pieces []piece) {
	for _, node := range nodes {
		for _, dir := range d.folders(node) {
			pieces = append(pieces, piecesIn(dir, node)...)
		}
	}
	return pieces
}

// move runs a fault that moves folders, and that notes in elsewhere where they now are.
func (d *disks) move(fault func() error) error {
	d.moving.Lock()
	defer d.moving.Unlock()
	return fault()
}

// excuse is called before a node's pieces are destroyed.
func (d *disks) excuse(node string) { d.excusePieces(d.piecesOn(node)...) }

func (d *disks) excusePieces(pieces ...piece) {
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
	pieces := d.piecesOn(node)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, i := range rng.Perm(len(pieces))[:min(n, len(pieces))] {
		p := pieces[i]
		path := d.cluster.NodeDir(node) + p.path
		data, err := os.ReadFile(path)
		if _, again := d.spoiled[p]; again || err != nil || len(data) == 0 {
			continue // cleanup got there first
		}
		d.excused.add(p)
		d.spoiled[p] = sha256.Sum256(data)
		switch at := rng.IntN(len(data)); rng.IntN(4) {
		case 0:
			err = os.Remove(path)
		case 1:
			err = os.Truncate(path, int64(at))
		default:
			var f *os.File
			if f, err = os.OpenFile(path, os.O_WRONLY, 0); err == nil {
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
	d.moving.RLock()
	defer d.moving.RUnlock()
	found := d.piecesOn(d.nodes...)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range found {
		if d.lying[p.node] {
			d.excused.add(p)
		}
		if want, ok := d.spoiled[p]; ok { // a rollback may have restored it
			if data, _ := os.ReadFile(d.folders(p.node)[0] + p.path); sha256.Sum256(data) != want {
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

// filesIn returns the room that each file under a folder takes. It leaves out the given folders.
func filesIn(dir string, but ...string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if slices.Contains(but, path) {
			return fs.SkipDir
		}
		if err == nil && e.Type().IsRegular() {
			if info, err := e.Info(); err == nil {
				sizes[path] = cluster.Occupied(info)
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
		first := filesIn(d.cluster.NodeDir(node))
		for path, size := range filesIn(d.cluster.NodeDir(node)) {
			sum += min(size, first[path])
		}
		most = max(most, sum)
	}
	return most
}

// space is the bytes in the whole cluster's folder.
func (d *disks) space() (sum int64) {
	var twice []string // a faulty disk shows files that lie elsewhere in that folder
	for _, n := range d.cluster.Nodes("") {
		if d.cluster.HasFaultyDisk(n.Name) {
			twice = append(twice, n.Dir)
		}
	}
	for _, size := range filesIn(d.cluster.Dir, twice...) {
		sum += size
	}
	return sum
}

// leftovers lists the files of stagers and hosts that hold any bytes, but for the test pieces of hosts on trial, and
// a host's list of bad shards. That is a leftover too if it has anything but names, or more than it may.
func (d *disks) leftovers(trials trialIDs) (paths []string) {
	for _, node := range d.nodes {
		files := filesIn(d.cluster.NodeDir(node))
		for _, p := range d.piecesOn(node) {
			if p.gen == trials[node] {
				delete(files, d.cluster.NodeDir(node)+p.path)
			}
		}
		for _, name := range []string{"doubts", "doubts.new"} {
			const longestList = 37 << 10 // 1,024 lines of 37 bytes
			path := filepath.Join(d.cluster.NodeDir(node), name)
			text, err := os.ReadFile(path)
			if err == nil && len(text) <= longestList && strings.Trim(string(text), "0123456789abcdef-\n") == "" && strings.HasPrefix(node, "host") {
				delete(files, path)
			}
		}
		for path, size := range files {
			if size > 0 {
				paths = append(paths, path)
			}
		}
	}
	return paths
}
