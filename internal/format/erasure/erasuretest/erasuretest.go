// Package erasuretest makes bundles and shards for tests. It seals as the first release
// did, with no check of what it is given, so a shard can authenticate and yet be wrong.
package erasuretest

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/klauspost/reedsolomon"

	"granary/internal/format/bundle"
	"granary/internal/must"
)

// Bundle returns a random body and then its table, with the given lengths. The table
// has as many chunks as fit, and is padded with zeros.
func Bundle(gen uint64, bodyLen, tableLen int) (bundle.Ref, []byte) {
	body, table := make([]byte, bodyLen), bundle.Table{}
	must.Get(rand.NewChaCha8([32]byte{byte(gen), byte(bodyLen)}).Read(body))
	chunks := (tableLen - bundle.TableLen(0)) / (bundle.TableLen(1) - bundle.TableLen(0))
	for frame := range slices.Chunk(body, (bodyLen+chunks-1)/chunks) {
		table = table.Append([32]byte{}, frame, frame)
	}
	for table.Chunks() < chunks {
		table = table.Append([32]byte{}, nil, nil)
	}
	table = append(table, make([]byte, tableLen-len(table))...)
	return table.Ref(gen, [32]byte{}), append(body, table...)
}

// Shards codes and seals stored, which is a body and then a table.
func Shards(ref bundle.Ref, key [32]byte, stored []byte) (shards [30][]byte) {
	code := must.Get(reedsolomon.New(10, 20, reedsolomon.WithCauchyMatrix()))
	aead := must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key[:]))))
	context := slices.Concat([]byte{1, 0}, binary.BigEndian.AppendUint64(nil, ref.Gen), ref.TableSum[:])
	number := byte(0)
	for _, section := range [][]byte{stored[:ref.BodyLen], stored[ref.BodyLen:]} {
		for stripe := range slices.Chunk(section, 640<<10) {
			blocks := must.Get(code.Split(slices.Clone(stripe)))
			must.Do(code.Encode(blocks))
			for i, block := range blocks {
				shards[i] = aead.Seal(append(shards[i], 1, 0), []byte{3: byte(i), 11: number}, block, context)
			}
			number++
		}
	}
	return shards
}

// Flipped returns the shards that Shards would make if a bit of byte off had flipped in memory first.
func Flipped(ref bundle.Ref, key [32]byte, stored []byte, off int) [30][]byte {
	stored = slices.Clone(stored)
	stored[off] ^= 1
	return Shards(ref, key, stored)
}
