package faults

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// The promised redundancy. The product's own constants are not used, so that changing them is caught.
const (
	wantCopies = 3
	wantShards = 30
	copyIndex  = 0xff
)

// piece is a shard's or staged copy's file on one node. Its path starts at the node's folder.
type piece struct {
	node, path string
	gen        uint64
	attempt    uint64
	index      uint8
}

// piecesIn lists the finished pieces in a node's folder, whose names are GENERATION-ATTEMPT-INDEX in hex.
func piecesIn(dir, node string) (pieces []piece) {
	folders, _ := filepath.Glob(filepath.Join(dir, "*", "[0-9a-f]*"))
	for _, folder := range folders {
		entries, _ := os.ReadDir(folder) // the node may be wiped meanwhile
		for _, e := range entries {
			if name := e.Name(); len(name) == 36 {
				gen, err1 := strconv.ParseUint(name[:16], 16, 64)
				attempt, err2 := strconv.ParseUint(name[17:33], 16, 64)
				index, err3 := strconv.ParseUint(name[34:], 16, 8)
				if errors.Join(err1, err2, err3) == nil {
					pieces = append(pieces, piece{node, folder[len(dir):] + "/" + name, gen, attempt, uint8(index)})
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
func (c census) count(gen uint64) (copies, shards int) { return c.countWithout(gen, nil) }

// countWithHeld is count, but a shard that three stagers hold needs no host.
func (c census) countWithHeld(gen uint64) (copies, shards int) {
	stagers, held := map[uint8]map[string]bool{}, map[uint8]bool{}
	for p := range c[gen] {
		if p.index < wantShards && p.onStager() {
			if stagers[p.index] == nil {
				stagers[p.index] = map[string]bool{}
			}
			stagers[p.index][p.node] = true
			if len(stagers[p.index]) >= wantCopies {
				held[p.index] = true
			}
		}
	}
	copies, shards = c.countWithout(gen, held)
	return copies, shards + len(held)
}

func (p piece) onStager() bool { return strings.HasPrefix(p.node, "stager") }

func (c census) countWithout(gen uint64, ignored map[uint8]bool) (copies, shards int) {
	stagers, holders := map[string]bool{}, map[uint8][]string{}
	for p := range c[gen] {
		switch {
		case p.index == copyIndex:
			stagers[p.node] = true
		case p.onStager():
		default:
			holders[p.index] = append(holders[p.index], p.node)
		}
	}
	// A host may hold strays beside its shard, so match shards to hosts by augmenting paths.
	matched := map[string]uint8{}
	var match func(index uint8, tried map[string]bool) bool
	match = func(index uint8, tried map[string]bool) bool {
		for _, host := range holders[index] {
			if !tried[host] {
				tried[host] = true
				if other, taken := matched[host]; !taken || match(other, tried) {
					matched[host] = index
					return true
				}
			}
		}
		return false
	}
	for index := range holders {
		if !ignored[index] {
			match(index, map[string]bool{})
		}
	}
	return len(stagers), len(matched)
}
