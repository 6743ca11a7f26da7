package aesgcm

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"
)

// The assembly has one loop, which encrypts a group of eight vectors and meanwhile hashes a group of ciphertext.
// This file prepares its tables, and cuts a message into whole groups. Nothing here branches on a secret, or uses one
// as an index.

const (
	blockLen       = 16
	groupVectors   = 8
	mostLanes      = 4
	longestVector  = mostLanes * blockLen
	longestGroup   = groupVectors * longestVector
	longestContext = groupVectors * 2 * blockLen // a group of the shortest vectors
)

var le, be = binary.LittleEndian, binary.BigEndian

// vectorKey has all that the assembly reads. With two lanes, only the first half of each vector is used.
type vectorKey struct {
	// between multiplies every lane by the same powers of the hash key, so that each lane keeps a sum of its own from
	// one group to the next. last gives each lane of the last group its own power, after which they can be added up.
	between, last [groupVectors]multiplier

	reverse    vector // the shuffle that reverses the bytes of each block
	laneNumber vector // 0, 1, 2 and 3
	laneCount  vector // the number of lanes, in each lane
	polynomial vector

	roundKeys [15][blockLen]byte // a key of 16 bytes has only the last 11
	long      bool               // the key has 32 bytes
	lanes     int
}

type vector [mostLanes]element

// multiplier is powers of the hash key, with the XOR of their halves for Karatsuba's multiplication.
type multiplier struct{ power, halves vector }

// element is a member of GHASH's field, as the low and the high half of its block in reverse order.
// RFC 8452 explains this form in its appendix A.
type element [2]uint64

// reduction is the high half of the field's polynomial.
const reduction = 0xc2 << 56

func newVectorKey(secret []byte, block cipher.Block, lanes int) *vectorKey {
	k := &vectorKey{lanes: lanes, long: len(secret) == 32}
	k.expand(secret)

	var zero [blockLen]byte
	block.Encrypt(zero[:], zero[:])
	var powers [groupVectors*mostLanes + 1]element
	powers[1] = timesX(element{be.Uint64(zero[8:]), be.Uint64(zero[:8])})
	for i := 2; i <= groupVectors*lanes; i++ {
		powers[i] = multiply(powers[i-1], powers[1])
	}
	for lane := range lanes {
		for v := range groupVectors {
			toEnd := (groupVectors - v) * lanes
			k.between[v].set(lane, powers[toEnd])
			k.last[v].set(lane, powers[toEnd-lane])
		}
		k.reverse[lane] = element{0x08090a0b0c0d0e0f, 0x0001020304050607}
		k.laneNumber[lane], k.laneCount[lane], k.polynomial[lane] = element{uint64(lane)}, element{uint64(lanes)}, element{reduction}
	}
	return k
}

func (m *multiplier) set(lane int, e element) {
	m.power[lane], m.halves[lane] = e, element{e[0] ^ e[1]}
}

// expand computes the round keys, as in section 5.2 of FIPS 197. Package aes does not reveal its own.
func (k *vectorKey) expand(secret []byte) {
	n := len(secret) / 4
	rounds := k.roundKeys[len(k.roundKeys)-(n+7):]
	words, constant := make([]uint32, 4*len(rounds)), uint32(1)
	for i := range words {
		switch {
		case i < n:
			words[i] = le.Uint32(secret[4*i:])
		case i%n == 0:
			words[i] = words[i-n] ^ bits.RotateLeft32(substitute(words[i-1]), -8) ^ constant
			constant = constant<<1 ^ constant>>7*0x11b
		case i%4 == 0:
			words[i] = words[i-n] ^ substitute(words[i-1])
		default:
			words[i] = words[i-n] ^ words[i-1]
		}
		le.PutUint32(rounds[i/4][i%4*4:], words[i])
	}
}

func timesX(e element) element {
	carry := -(e[1] >> 63)
	return element{e[0]<<1 ^ carry&1, e[1]<<1 ^ e[0]>>63 ^ carry&reduction}
}

// multiply returns a times b, divided by x to the power of 128, which is the product that the assembly computes too.
func multiply(a, b element) (product element) {
	for i := range 128 {
		add := -(b[i/64] >> (i % 64) & 1)
		low, high := product[0]^a[0]&add, product[1]^a[1]&add
		odd := -(low & 1)
		product = element{low>>1 | high<<63, high>>1 ^ odd&(1<<63|reduction>>1)}
	}
	return product
}

// message is the state of sealing or opening one message.
type message struct {
	counter [blockLen]byte // the next block to encrypt for the key stream
	sum     [blockLen]byte // the hash so far
	mask    [blockLen]byte // the part of the key stream that hides the tag

	// The ends of a message are not whole groups, so they pass through these buffers. What is hashed lies at the end
	// of its buffer, because zeros before it leave an empty hash empty.
	stream [2 * longestGroup]byte
	hashed [2 * longestGroup]byte
}

func (k *vectorKey) groupLen() int { return groupVectors * k.lanes * blockLen }

// begin hashes the context, and makes the mask.
func (k *vectorKey) begin(m *message, nonce Nonce, context []byte) {
	copy(m.counter[:], nonce[:])
	be.PutUint32(m.counter[len(nonce):], 1)
	hashed, stream := m.hashed[:k.groupLen()], m.stream[:k.groupLen()]
	copy(hashed[len(hashed)-padded(len(context)):], context)
	k.run(m, stream, stream, hashed)
	m.mask = [blockLen]byte(stream)
	be.PutUint32(m.counter[len(nonce):], 2)
}

// end hashes the ciphertext that follows the last whole group, and the lengths, and returns the tag. Meanwhile it
// encrypts the first group in m.stream.
func (k *vectorKey) end(m *message, rest []byte, contextLen, messageLen int) (tag [TagLen]byte) {
	n := padded(len(rest)) + blockLen
	hashed := m.hashed[:k.groupLen()]
	if n > len(hashed) {
		hashed = m.hashed[:2*k.groupLen()]
	}
	clear(hashed)
	blocks := hashed[len(hashed)-n:]
	copy(blocks, rest)
	be.PutUint64(blocks[n-16:], 8*uint64(contextLen))
	be.PutUint64(blocks[n-8:], 8*uint64(messageLen))
	subtle.XORBytes(blocks, blocks[:blockLen], m.sum[:])
	clear(m.sum[:])
	k.run(m, m.stream[:len(hashed)], m.stream[:len(hashed)], hashed)
	subtle.XORBytes(tag[:], m.sum[:], m.mask[:])
	return tag
}

func padded(n int) int { return (n + blockLen - 1) &^ (blockLen - 1) }

// seal needs a plain of at least one group. The hash is a group behind the encryption, whose output it reads.
func (k *vectorKey) seal(out []byte, nonce Nonce, context, plain, suffix []byte) {
	var m message
	k.begin(&m, nonce, context)
	group, n := k.groupLen(), len(plain)+len(suffix)
	whole := len(plain) &^ (group - 1)

	sum := m.sum
	k.run(&m, out[:group], plain[:group], m.hashed[:group])
	m.sum = sum // there was no ciphertext to hash yet
	k.run(&m, out[group:whole], plain[group:whole], out[:whole-group])
	rest := append(append(m.stream[:0], plain[whole:]...), suffix...)
	k.run(&m, m.stream[:group], m.stream[:group], out[whole-group:whole])
	copy(out[whole:], rest)

	tag := k.end(&m, out[whole:n], len(context), n)
	copy(out[n:], tag[:])
}

func (k *vectorKey) open(plain []byte, nonce Nonce, context, sealed []byte) (authentic bool) {
	var m message
	k.begin(&m, nonce, context)
	n := len(plain)
	whole := n &^ (k.groupLen() - 1)
	k.run(&m, plain[:whole], sealed[:whole], sealed[:whole])
	copy(m.stream[:], sealed[whole:n])
	tag := k.end(&m, sealed[whole:n], len(context), n)
	copy(plain[whole:], m.stream[:])
	return subtle.ConstantTimeCompare(tag[:], sealed[n:]) == 1
}
