package huffman

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/klauspost/compress/fse"
)

var le = binary.LittleEndian

// maxCodeLen is the length in bits of the longest code that Zstandard allows.
const maxCodeLen = 11

// encoder writes what huff0 reads. huff0's own encoder took most of the time of a block, which has dozens of
// short streams. journal/patch-coder.md has the figures.
type encoder struct {
	counts   [256]uint32
	lengths  [256]uint8
	codes    [256]uint16
	ofLength [maxCodeLen + 1]uint16 // how many codes have each length
	weights  fse.Scratch
	out      [256 + pieceLen*maxCodeLen/8]byte
}

// shrink returns the stored form of a piece, which lasts until the next call.
func (e *encoder) shrink(piece []byte) []byte {
	e.countBytes(piece)
	if int(e.counts[piece[0]]) == len(piece) {
		return piece[:1]
	}
	longest, total := e.chooseLengths(), 0
	for symbol, n := range e.counts {
		total += int(n) * int(e.lengths[symbol])
	}
	if total/8+4 > len(piece)-len(piece)/64 { // That saves too little for the time.
		return piece
	}
	e.assignCodes(longest)
	out := e.writeTable(longest)
	switch {
	case out == nil:
		return piece
	case len(piece) < interleavedLen:
		out = e.appendBits(out, piece)
	default:
		sizes, quarter := out[len(out):][:6], (len(piece)+3)/4
		out = out[:len(out)+len(sizes)]
		for i := range 3 {
			start := len(out)
			if out = e.appendBits(out, piece[i*quarter:][:quarter]); len(out)-start > math.MaxUint16 {
				return piece
			}
			le.PutUint16(sizes[2*i:], uint16(len(out)-start))
		}
		out = e.appendBits(out, piece[3*quarter:])
	}
	if len(out) >= len(piece) {
		return piece
	}
	return out
}

func (e *encoder) countBytes(piece []byte) {
	var counts [4][256]uint16 // With one table, each increment would wait for the last.
	for ; len(piece) >= 4; piece = piece[4:] {
		counts[0][piece[0]]++
		counts[1][piece[1]]++
		counts[2][piece[2]]++
		counts[3][piece[3]]++
	}
	for _, symbol := range piece {
		counts[0][symbol]++
	}
	for i := range e.counts {
		e.counts[i] = uint32(counts[0][i]) + uint32(counts[1][i]) + uint32(counts[2][i]) + uint32(counts[3][i])
	}
}

// rarestFirst lists the symbols that occur. It sorts them by the top five bits of their counts, which takes one pass.
func (e *encoder) rarestFirst() (symbols [256]uint8, n int) {
	var keys, present [256]uint8
	var starts [256]uint16
	for symbol, count := range &e.counts {
		dropped := bits.Len32(count >> 5)
		keys[uint8(n)], present[uint8(n)] = uint8(dropped<<4)+uint8(count>>(dropped&31)), uint8(symbol)
		n += int(min(count, 1))
	}
	for _, key := range keys[:n] {
		starts[key]++
	}
	var at uint16
	for key, size := range &starts {
		starts[key], at = at, at+size
	}
	for i, key := range keys[:n] {
		symbols[uint8(starts[key])] = present[i]
		starts[key]++
	}
	return symbols, n
}

// chooseLengths builds Huffman's tree for two or more symbols, and then flattens what is too deep.
func (e *encoder) chooseLengths() (longest int) {
	symbols, n := e.rarestFirst()
	// The leaves are nodes 0 to n-1. Inner nodes start at 257, and are made in the order of their weights too.
	const firstInner = 257
	var weights [512]uint32
	var parents [512]uint16
	for i, symbol := range symbols[:n] {
		weights[i] = e.counts[symbol]
	}
	weights[n] = math.MaxUint32
	root := firstInner + n - 2
	for leaf, inner, next := 0, firstInner, firstInner; next <= root; next++ {
		var sum uint32
		weights[next] = math.MaxUint32
		for range 2 {
			child, isLeaf := inner, 0
			if weights[leaf] <= weights[inner] {
				child, isLeaf = leaf, 1
			}
			leaf, inner, sum, parents[child] = leaf+isLeaf, inner+1-isLeaf, sum+weights[child], uint16(next)
		}
		weights[next] = sum
	}
	var depths [512]uint8
	for i := root - 1; i >= firstInner; i-- {
		depths[i] = depths[parents[i]] + 1
	}
	ofLength := &e.ofLength
	clear(ofLength[:])
	excess := -1 << maxCodeLen
	for _, parent := range parents[:n] {
		length := min(depths[parent]+1, maxCodeLen)
		ofLength[length]++
		excess += 1 << (maxCodeLen - length)
	}
	for ; excess > 0; excess-- { // A shorter code grows by a bit, and one of the longest becomes its sibling.
		length := maxCodeLen - 1
		for ofLength[length] == 0 {
			length--
		}
		ofLength[length]--
		ofLength[length+1] += 2
		ofLength[maxCodeLen]--
	}
	clear(e.lengths[:])
	for length, many := range ofLength {
		for range many {
			n--
			e.lengths[symbols[n]], longest = uint8(length), length
		}
	}
	return longest
}

// assignCodes numbers the codes from the longest to the shortest, and by symbol within one length.
func (e *encoder) assignCodes(longest int) {
	var next [16]uint16
	var first uint16
	for length := longest; length > 0; length-- {
		next[length], first = first, (first+e.ofLength[length])/2
	}
	for symbol, length := range &e.lengths {
		if length > 0 {
			e.codes[symbol] = next[length%16]
			next[length%16]++
		}
	}
}

// writeTable starts the output with the weights of all symbols but the last. It returns nil if they cannot be written.
func (e *encoder) writeTable(longest int) []byte {
	const maxPlain = 128
	weights, last := e.out[256:512], 0
	clear(weights)
	for symbol, length := range &e.lengths {
		if length > 0 {
			weights[symbol], last = byte(longest)+1-length, symbol
		}
	}
	e.weights.TableLog, e.weights.MaxSymbolValue = 6, 0
	if last > 16 {
		if coded, err := fse.Compress(weights[:last], &e.weights); err == nil && len(coded) < last/2 {
			return append(append(e.out[:0], byte(len(coded))), coded...)
		}
	}
	if last > maxPlain {
		return nil
	}
	weights[last] = 0
	out := append(e.out[:0], byte(maxPlain-1+last))
	for i := 0; i < last; i += 2 {
		out = append(out, weights[i]<<4|weights[i+1])
	}
	return out
}

// appendBits appends the codes of the symbols, the last first, and then a bit that marks the end.
func (e *encoder) appendBits(out, symbols []byte) []byte {
	var pending uint64
	var used uint
	at, i := uint(len(out)), len(symbols)
	for ; i >= 4; i -= 4 {
		s := (*[4]byte)(symbols[i-4 : i])
		a, b, c, d := uint(e.lengths[s[3]]), uint(e.lengths[s[2]]), uint(e.lengths[s[1]]), uint(e.lengths[s[0]])
		low := uint64(e.codes[s[3]]) | uint64(e.codes[s[2]])<<(a&63)
		high := uint64(e.codes[s[1]]) | uint64(e.codes[s[0]])<<(c&63)
		pending |= (low | high<<((a+b)&63)) << (used & 7)
		used += a + b + c + d
		le.PutUint64(e.out[at:at+8], pending)
		at, pending, used = at+used/8, pending>>(used&56), used&7
	}
	for ; i > 0; i-- {
		pending |= uint64(e.codes[symbols[i-1]]) << used
		used += uint(e.lengths[symbols[i-1]])
	}
	le.PutUint64(e.out[at:], pending|1<<used)
	return e.out[:at+used/8+1]
}
