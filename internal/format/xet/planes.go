package xet

// This file has the scheme BytePlanes, which is Granary's own: see docs/formats.md.
//
// All that shrinks in a float is its exponent, which in bf16 and fp32 lies one bit below a byte's edge. Rotating the whole chunk by
// that bit gives each exponent a byte of its own, wherever the chunk was cut. So the coder need not know the floats' type or alignment.

import (
	"bytes"
	"slices"

	"granary/internal/format/fields"
	"granary/internal/format/tiers"
)

// leastForPlanes is the shortest chunk that the scheme takes.
const leastForPlanes = 1 << 10

// AppendShortest appends a frame of chunk in whichever scheme suits its bytes, BytePlanes included.
func (e *Encoder) AppendShortest(dst, chunk []byte) []byte {
	scheme := ChooseScheme(chunk)
	if len(chunk) < leastForPlanes {
		return e.Append(dst, chunk, scheme)
	}
	if scheme == GroupedLZ4 {
		if planes := e.planesOf(chunk); !haveRepeats(planes) {
			return e.appendPlanes(dst, chunk, planes, len(chunk))
		}
	}
	start := len(dst)
	dst = e.Append(dst, chunk, scheme)
	payload := len(dst) - start - FrameHeaderLen
	if scheme == LZ4 && payload < len(chunk)*3/4 { // Text stays in a form that stock clients read.
		return dst
	}
	planes := e.planesOf(chunk)
	if !slices.ContainsFunc(planes[:], func(plane []byte) bool { return !isNoise(plane) }) {
		return dst
	}
	e.other = e.appendPlanes(e.other[:0], chunk, planes, payload)
	if len(e.other) < len(dst)-start {
		return append(dst[:start], e.other...)
	}
	return dst
}

// Shorten appends whole frames to dst, each in a shorter scheme if one suits it. One that has lost a quarter already stays as it is.
func Shorten(dst, frames []byte) ([]byte, error) {
	e, d := Encoders.Get(), Decoders.Get()
	defer Encoders.Put(e)
	defer Decoders.Put(d)
	for len(frames) > 0 {
		h, err := ParseFrameHeader(frames)
		if err != nil {
			return nil, err
		}
		frame, start := frames[:min(h.Len, len(frames))], len(dst)
		frames = frames[len(frame):]
		if h.Scheme != BytePlanes && 4*h.Len > 3*h.Size {
			chunk, err := d.Decode(frame)
			if err != nil {
				return nil, err
			}
			dst = e.AppendShortest(dst, chunk)
		}
		if n := len(dst) - start; n == 0 || n >= len(frame) {
			dst = append(dst[:start], frame...)
		}
	}
	return dst, nil
}

func (e *Encoder) planesOf(chunk []byte) [4][]byte {
	n := len(chunk)
	e.rotated[0] = chunk[0]<<1 | chunk[n-1]>>7
	shiftRight(e.rotated[1:n], chunk, 7)
	Group(e.grouped[:n], e.rotated[:n])
	return Planes(e.grouped[:n])
}

// appendPlanes appends a frame of the chunk's planes, if they take a sixteenth less than rival bytes. A smaller gain is not worth
// decoding at every read. Otherwise the frame is uncompressed.
func (e *Encoder) appendPlanes(dst, chunk []byte, planes [4][]byte, rival int) []byte {
	start := len(dst)
	dst = appendFrameHeader(dst, BytePlanes, 0, 0)
	for _, plane := range planes {
		if isNoise(plane) {
			dst = tiers.PutPlain(dst, plane)
		} else {
			dst = tiers.Put(dst, plane, &e.huffman)
		}
	}
	payload := len(dst) - start - FrameHeaderLen
	if payload > rival-max(rival/16, 1) {
		return AppendUncompressed(dst[:start], chunk)
	}
	return appendFrameHeader(dst[:start], BytePlanes, payload, len(chunk))[:len(dst)]
}

// isNoise reports whether two bytes of a sample are equal at most a third more often than by chance.
func isNoise(plane []byte) bool {
	const places, each = 8, 32
	const byChance = places * each * (places*each - 1) / 2 / 256
	var counts [256]uint16
	pairs := 0
	for place := range places {
		for _, b := range plane[place*len(plane)/places:][:each] {
			pairs += int(counts[b])
			counts[b]++
		}
	}
	return pairs <= byChance*4/3
}

// haveRepeats reports whether some stretch of the elements has come before, as among zeros or copied rows. LZ4 may then do better.
func haveRepeats(planes [4][]byte) bool {
	const stretch, places = 16, 3
	noisy := slices.IndexFunc(planes[:], isNoise)
	if noisy < 0 {
		return true
	}
	plane := planes[noisy]
	for place := range places {
		end := (place + 1) * len(plane) / places
		if bytes.Contains(plane[:end-1], plane[end-stretch:end]) {
			return true
		}
	}
	return false
}

func (d *Decoder) decodePlanes(chunk, payload []byte) error {
	n, r := len(chunk), fields.Reader{Rest: payload}
	planes := Planes(d.grouped[:n])
	for i, room := range planes {
		planes[i] = tiers.Get(&r, room, &d.huffman)
	}
	if !r.Done() {
		return malformed("a chunk is not four byte planes of the stated size")
	}
	ungroupPlain(chunk, planes, ungroupVector(chunk, &planes))
	last := chunk[n-1]>>1 | chunk[0]<<7
	shiftRight(chunk[:n-1], chunk, 1)
	chunk[n-1] = last
	return nil
}

// shiftRight fills dst with src, taken as one little-endian number, shifted by 1 to 7 bits. src has one byte more, and may begin where dst does.
func shiftRight(dst, src []byte, bits uint) {
	i := shiftVector(dst, src, bits)
	for ; i+8 < len(src); i += 8 {
		le.PutUint64(dst[i:], le.Uint64(src[i:])>>(bits&7)|uint64(src[i+8])<<((64-bits)&63))
	}
	for ; i < len(dst); i++ {
		dst[i] = src[i]>>bits | src[i+1]<<(8-bits)
	}
}
