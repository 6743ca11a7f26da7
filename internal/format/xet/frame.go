package xet

import (
	"errors"
	"fmt"
	"slices"

	"granary/internal/format/huffman"
	"granary/internal/format/tiers"
	"granary/internal/pool"

	"github.com/pierrec/lz4/v4"
)

// ErrMalformed is wrapped by every error about input that breaks the format or its limits.
var ErrMalformed = errors.New("malformed Xet data")

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
}

// A frame is a chunk as it lies in a bundle: a header, then the compressed bytes.
const (
	FrameHeaderLen = 8
	// MaxFrameLen leaves room for a client that keeps a chunk which compression made longer.
	MaxFrameLen = FrameHeaderLen + MaxChunkLen + 1024
)

// Scheme is a frame's compression.
type Scheme uint8

// The schemes.
const (
	Uncompressed Scheme = iota
	LZ4
	GroupedLZ4 // bytes are grouped by their offset modulo 4 first, which suits floats
	// BytePlanes is Granary's own, and suits floats better: see planes.go. Its number is far from those that Xet may add.
	BytePlanes Scheme = 71
)

// FrameHeader is the start of a frame.
type FrameHeader struct {
	Scheme Scheme
	Len    int // the length of the whole frame, header included
	Size   int // the length of the decoded chunk
}

// ParseFrameHeader reads the header at the start of b.
func ParseFrameHeader(b []byte) (FrameHeader, error) {
	if len(b) < FrameHeaderLen {
		return FrameHeader{}, malformed("a chunk header is cut short")
	}
	h := FrameHeader{Scheme: Scheme(b[4]), Len: FrameHeaderLen + int(le.Uint32(b)>>8), Size: int(le.Uint32(b[4:]) >> 8)}
	switch {
	case b[0] != 0:
		return FrameHeader{}, malformed("unknown chunk version %d", b[0])
	case h.Scheme > GroupedLZ4 && h.Scheme != BytePlanes:
		return FrameHeader{}, malformed("unknown compression scheme %d", h.Scheme)
	case h.Size == 0 || h.Size > MaxChunkLen || h.Len > MaxFrameLen:
		return FrameHeader{}, malformed("a chunk must hold 1 to %d bytes", MaxChunkLen)
	case h.Scheme == Uncompressed && h.Len != FrameHeaderLen+h.Size:
		return FrameHeader{}, malformed("an uncompressed chunk has two different sizes")
	case h.Scheme == BytePlanes && (h.Size < leastForPlanes || h.Len >= FrameHeaderLen+h.Size):
		return FrameHeader{}, malformed("a chunk in byte planes must hold at least %d bytes, and take fewer than it holds", leastForPlanes)
	}
	return h, nil
}

// Decoder decodes frames without allocating. The zero value is ready, and serves one goroutine.
type Decoder struct {
	grouped [MaxChunkLen + tiers.Slack]byte
	chunk   [MaxChunkLen]byte
	huffman huffman.Decoder
}

// Decoders keeps idle decoders for reuse.
var Decoders pool.Of[Decoder]

// Decode returns the chunk in frame, which must be exactly one frame.
// The result points into frame or into d, and lasts until the next call.
func (d *Decoder) Decode(frame []byte) ([]byte, error) {
	h, err := parseWholeFrame(frame)
	if err != nil {
		return nil, err
	}
	if h.Scheme == Uncompressed {
		return frame[FrameHeaderLen:], nil
	}
	return d.Append(d.chunk[:0], frame)
}

// Append appends the chunk in frame to dst.
func (d *Decoder) Append(dst, frame []byte) ([]byte, error) {
	h, err := parseWholeFrame(frame)
	if err != nil {
		return nil, err
	}
	dst = slices.Grow(dst, h.Size)[:len(dst)+h.Size]
	chunk, payload := dst[len(dst)-h.Size:], frame[FrameHeaderLen:]
	switch h.Scheme {
	case Uncompressed:
		copy(chunk, payload)
	case LZ4:
		err = decodeLZ4(chunk, payload)
	case GroupedLZ4:
		err = decodeLZ4(d.grouped[:h.Size], payload)
		Ungroup(chunk, d.grouped[:h.Size])
	case BytePlanes:
		err = d.decodePlanes(chunk, payload)
	}
	if err != nil {
		return nil, err
	}
	return dst, nil
}

func parseWholeFrame(frame []byte) (FrameHeader, error) {
	h, err := ParseFrameHeader(frame)
	if err == nil && h.Len != len(frame) {
		err = malformed("a chunk has %d bytes but its header says %d", len(frame), h.Len)
	}
	return h, err
}

// Encoder encodes frames without allocating. The zero value is ready, and serves one goroutine.
type Encoder struct {
	lz4              lz4.CompressorCCompat
	huffman          huffman.Coder
	grouped, rotated [MaxChunkLen]byte
	other            []byte
}

// Encoders keeps idle encoders for reuse.
var Encoders pool.Of[Encoder]

// Append appends a frame of chunk, which has 1 to MaxChunkLen bytes, to dst.
// It is left uncompressed if scheme does not make it shorter.
func (e *Encoder) Append(dst, chunk []byte, scheme Scheme) []byte {
	start := len(dst)
	dst = slices.Grow(dst, FrameHeaderLen+len(chunk))[:start+FrameHeaderLen+len(chunk)]
	payload, n := dst[start+FrameHeaderLen:], 0
	switch scheme {
	case LZ4:
		n = encodeLZ4(&e.lz4, payload, chunk)
	case GroupedLZ4:
		Group(e.grouped[:len(chunk)], chunk)
		n = encodeLZ4(&e.lz4, payload, e.grouped[:len(chunk)])
	case BytePlanes:
		if len(chunk) >= leastForPlanes {
			return e.appendPlanes(dst[:start], chunk, e.planesOf(chunk), len(chunk))
		}
	case Uncompressed:
	}
	if n == 0 {
		return AppendUncompressed(dst[:start], chunk)
	}
	return appendFrameHeader(dst[:start], scheme, n, len(chunk))[:start+FrameHeaderLen+n]
}

// AppendUncompressed appends an uncompressed frame of chunk to dst.
func AppendUncompressed(dst, chunk []byte) []byte {
	return append(AppendUncompressedHeader(dst, len(chunk)), chunk...)
}

// AppendUncompressedHeader appends the header of an uncompressed frame for a chunk of n bytes to dst.
func AppendUncompressedHeader(dst []byte, n int) []byte {
	return appendFrameHeader(dst, Uncompressed, n, n)
}

func appendFrameHeader(dst []byte, scheme Scheme, payloadLen, chunkLen int) []byte {
	return le.AppendUint32(le.AppendUint32(dst, uint32(payloadLen)<<8), uint32(chunkLen)<<8|uint32(scheme))
}

// ChooseScheme guesses the better compression for chunk. In arrays of numbers
// the bytes at one offset modulo 4 (the exponents) repeat far more than at another.
func ChooseScheme(chunk []byte) Scheme {
	const sample = 1024
	var counts [4][256]uint16
	var repeats [4]int
	middle := chunk[max(len(chunk)-sample, 0)/2:]
	for i, b := range middle[:min(len(middle), sample)] {
		repeats[i%4] += int(counts[i%4][b])
		counts[i%4][b]++
	}
	if slices.Max(repeats[:]) > 2*slices.Min(repeats[:]) {
		return GroupedLZ4
	}
	return LZ4
}
