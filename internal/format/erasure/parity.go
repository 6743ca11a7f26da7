package erasure

import (
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"

	"granary/internal/must"
)

// togetherFrom is the number of parity blocks from which coding all 20 together is cheaper than coding each alone.
const togetherFrom = 6

// allParity lists the indexes of the parity shards.
var allParity = func() (indexes []int) {
	for i := Data; i < Shards; i++ {
		indexes = append(indexes, i)
	}
	return indexes
}()

// codeParity computes the parity blocks at indexes from the data blocks.
func codeParity(blocks [Shards][]byte, indexes []int) {
	if len(indexes) < len(allParity) {
		for _, i := range indexes {
			must.Do(rowCodes()[i-Data].Encode(slices.Concat(blocks[:Data], blocks[i:i+1])))
		}
		return
	}
	for half, code := range halfCodes() {
		must.Do(code.Encode(slices.Concat(blocks[:Data], blocks[Data+half*Data:][:Data])))
	}
}

var (
	// rowCodes has a code for each parity shard alone.
	rowCodes = sync.OnceValue(func() []reedsolomon.Encoder { return splitCode(1) })
	// halfCodes has two codes of 10 parity shards each, because the library uses its fast GFNI instructions for no
	// more than 10.
	halfCodes = sync.OnceValue(func() []reedsolomon.Encoder { return splitCode(Data) })
)

// splitCode divides the full code into smaller ones, each of which yields n consecutive parity shards. The library
// does not reveal the code's matrix, so it is recovered by coding the identity matrix.
func splitCode(n int) (codes []reedsolomon.Encoder) {
	rows := make([][]byte, Shards)
	for i := range rows {
		rows[i] = make([]byte, Data)
		if i < Data {
			rows[i][i] = 1
		}
	}
	must.Do(code().Encode(rows))
	for part := range slices.Chunk(rows[Data:], n) {
		codes = append(codes, must.Get(reedsolomon.New(Data, n, reedsolomon.WithCustomMatrix(part), reedsolomon.WithMaxGoroutines(1))))
	}
	return codes
}
