package xet

// Limits of the format.
const (
	MinChunkLen = 8 << 10 // except for a file's last chunk
	MaxChunkLen = 128 << 10

	MaxBundleChunks  = 8192
	MaxBundleDecoded = 64 << 20
	MaxBundleLen     = MaxBundleDecoded + MaxBundleChunks*FrameHeaderLen
)

const (
	gearWindow = 64
	cutBelow   = 1 << 48 // a chunk ends where the rolling hash's top 16 bits are zero
)

// Cut returns the length of the chunk at the start of data, which must hold
// MaxChunkLen bytes or else the whole rest of the file.
func Cut(data []byte) int {
	if len(data) <= MinChunkLen {
		return len(data)
	}
	data = data[:min(len(data), MaxChunkLen)]
	var h uint64
	for _, b := range data[MinChunkLen-gearWindow : MinChunkLen-1] {
		h = h<<1 + gear[b]
	}
	// Hash four bytes at a time until one of them is a cut. The last loop then finds which.
	rest := data[MinChunkLen-1:]
	for ; len(rest) > 4; rest = rest[4:] {
		g0, g2 := gear[rest[0]], gear[rest[2]]
		h2 := h<<2 + (g0<<1 + gear[rest[1]])
		h4 := h2<<2 + (g2<<1 + gear[rest[3]])
		if h<<1+g0 < cutBelow || h2 < cutBelow || h2<<1+g2 < cutBelow || h4 < cutBelow {
			break
		}
		h = h4
	}
	for i, b := range rest {
		if h = h<<1 + gear[b]; h < cutBelow {
			return len(data) - len(rest) + i + 1
		}
	}
	return len(data)
}

// ScanChunks is a bufio.SplitFunc that yields chunks. The scanner's buffer must exceed MaxChunkLen.
func ScanChunks(data []byte, atEOF bool) (advance int, chunk []byte, err error) {
	if len(data) == 0 || len(data) < MaxChunkLen && !atEOF {
		return 0, nil, nil
	}
	n := Cut(data)
	return n, data[:n], nil
}
