package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"granary/internal/format/xet"
)

// tensorChunks is the length of a Hollow's tensors, which is 8 MiB in chunks of the usual size.
const tensorChunks = 128

// Hollow is a checkpoint on disk that has as many chunks as a real one, but a sixteenth of the bytes in its sparse files
// and a two-hundredth on the hub. Each chunk is a number of its own, then zeros, and then bytes that make the client cut
// there. It suits measurements of what depends only on the chunks.
type Hollow struct {
	Dir      string
	chunkLen int64
	cut      []byte
	files    [][]uint64 // the numbers of each file's chunks
	rng      *rand.Rand
}

// NewHollow writes a first version into dir.
func NewHollow(dir string, size, chunkLen int64, files int, rng *rand.Rand) (*Hollow, error) {
	if chunkLen <= xet.MinChunkLen || chunkLen >= xet.MaxChunkLen || size/chunkLen < int64(files) {
		return nil, fmt.Errorf("a chunk must have between %d and %d bytes, and each file needs one", xet.MinChunkLen, xet.MaxChunkLen)
	}
	h := &Hollow{Dir: dir, chunkLen: chunkLen, rng: rng}
	probe := make([]byte, xet.MinChunkLen+1)
	for h.cut = probe[xet.MinChunkLen-8 : xet.MinChunkLen]; xet.Cut(probe) != xet.MinChunkLen; {
		binary.LittleEndian.PutUint64(h.cut, rng.Uint64())
	}
	for range files {
		chunks := make([]uint64, size/chunkLen/int64(files))
		h.renew(chunks)
		h.files = append(h.files, chunks)
	}
	return h, errors.Join(os.MkdirAll(dir, 0o700), h.write())
}

func (h *Hollow) renew(chunks []uint64) {
	for i := range chunks {
		chunks[i] = h.rng.Uint64()
	}
}

// Chunks counts the chunks of all the files.
func (h *Hollow) Chunks() int { return len(h.files) * len(h.files[0]) }

// ReplaceTensors replaces every file's first chunk, as a new header would, and one tensor in 20. It returns how many chunks
// are new.
func (h *Hollow) ReplaceTensors() (changed int, _ error) {
	for _, chunks := range h.files {
		h.renew(chunks[:1])
		changed++
		for at := 1; at < len(chunks); at += tensorChunks {
			if h.rng.IntN(20) == 0 {
				tensor := chunks[at:min(at+tensorChunks, len(chunks))]
				h.renew(tensor)
				changed += len(tensor)
			}
		}
	}
	return changed, h.write()
}

// Shift moves the second half of each file to the start of the next, under new headers. It returns how many chunks are new.
func (h *Hollow) Shift() (changed int, _ error) {
	old := h.files
	h.files = nil
	for i, chunks := range old {
		before, half := old[(i+len(old)-1)%len(old)], (len(chunks)+1)/2
		h.files = append(h.files, append(append([]uint64{h.rng.Uint64()}, before[half:]...), chunks[1:half]...))
	}
	return len(old), h.write()
}

// write brings the files up to date. Each seam between two chunks lies in the middle of a page, so a chunk takes only one.
func (h *Hollow) write() error {
	const halfPage = 2048
	for i, chunks := range h.files {
		f, err := os.OpenFile(filepath.Join(h.Dir, fmt.Sprintf("part-%03d.bin", i)), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = f.WriteAt(binary.LittleEndian.AppendUint64(nil, chunks[0]), 0)
		for n := 1; n < len(chunks) && err == nil; n++ {
			seam := binary.LittleEndian.AppendUint64(h.cut[:8:8], chunks[n])
			_, err = f.WriteAt(seam, int64(n)*h.chunkLen+halfPage-8)
		}
		if err := errors.Join(err, f.Truncate(int64(len(chunks))*h.chunkLen), f.Close()); err != nil {
			return err
		}
	}
	return nil
}
