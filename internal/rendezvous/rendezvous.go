// Package rendezvous lets nodes agree on which of them is responsible for an item, without talking to each other.
//
// Each node gets a score for the item, which is a hash of both, and the highest score wins. When a node
// joins or leaves, only the items that it wins or had won change hands. Two nodes that disagree on who
// is up still agree on the order of those that both can see.
//
// The scores are part of the protocol between nodes, and decide where cached data lies on disk. They must
// be the same in every release.
package rendezvous

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Score is the score of a node for an item, where numbers identify both. It does not allocate
// for an item of up to two numbers.
func Score(node uint64, item ...uint64) uint64 {
	key := binary.LittleEndian.AppendUint64(make([]byte, 0, 3*8), node)
	for _, n := range item {
		key = binary.LittleEndian.AppendUint64(key, n)
	}
	return xxhash.Sum64(key)
}

// ScoreName is the score of a node that has a name, for an item that is identified by a hash.
func ScoreName(node string, item [32]byte) uint64 { return xxhash.Sum64(append(item[:], node...)) }

// Rank sorts the other nodes in place, highest score first. It returns those that score higher
// than the caller's own score, and then the rest.
func Rank[Node any](others []Node, own uint64, score func(Node) uint64) (above, below []Node) {
	slices.SortFunc(others, func(a, b Node) int { return cmp.Compare(score(b), score(a)) })
	n := 0
	for n < len(others) && score(others[n]) > own {
		n++
	}
	return others[:n], others[n:]
}
