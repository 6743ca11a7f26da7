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
	rest, h := skipUncut(data[MinChunkLen-1:], h)
	for i, b := range rest {
		if h = h<<1 + gear[b]; h < cutBelow {
			return len(data) - len(rest) + i + 1
		}
	}
	return len(data)
}

// skipUncut rolls the hash over eight bytes at a time, and stops before the first eight that have a cut. It takes two bytes in
// one step, which halves the chain of operations that wait for each other.
func skipUncut(data []byte, h uint64) (rest []byte, _ uint64) {
	table, at := &gear, 0
	for ; at < len(data)-8; at += 8 {
		b := (*[8]byte)(data[at : at+8 : at+8])
		next, cut := rollTwo(h, table[b[0]], table[b[1]])
		if cut {
			break
		} else if next, cut = rollTwo(next, table[b[2]], table[b[3]]); cut {
			break
		} else if next, cut = rollTwo(next, table[b[4]], table[b[5]]); cut {
			break
		} else if next, cut = rollTwo(next, table[b[6]], table[b[7]]); cut {
			break
		}
		h = next
	}
	return data[at:], h
}

func rollTwo(h, first, second uint64) (next uint64, cut bool) {
	next = h<<2 + (first<<1 + second)
	return next, h<<1+first < cutBelow || next < cutBelow
}

// ScanChunks is a bufio.SplitFunc that yields chunks. The scanner's buffer must exceed MaxChunkLen.
func ScanChunks(data []byte, atEOF bool) (advance int, chunk []byte, err error) {
	if len(data) == 0 || len(data) < MaxChunkLen && !atEOF {
		return 0, nil, nil
	}
	n := Cut(data)
	return n, data[:n], nil
}
