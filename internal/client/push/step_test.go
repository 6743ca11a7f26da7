package push

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"granary/internal/client/xetupload"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// idleHub takes everything, and does no work.
type idleHub struct{}

func (idleHub) Address() string                                                  { return "idle" }
func (idleHub) TakesPlanes() bool                                                { return true }
func (idleHub) FindChunk(context.Context, xet.Hash, func(io.Reader) error) error { return nil }
func (idleHub) SendBundle(context.Context, xet.Hash, [][]byte) error             { return nil }
func (idleHub) SendManifest(context.Context, []byte) error                       { return nil }
func (idleHub) SendStart(context.Context, []byte) error                          { return nil }

func (idleHub) SendPatched(context.Context, xet.Hash, [][]byte) (bool, error) { return false, nil }

// saveStep writes two versions of some safetensors files, which differ in 2% of their weights.
func saveStep(tb testing.TB, files, tensors, tensorLen int) (base, next string) {
	base, next = tb.TempDir(), tb.TempDir()
	rng, drawn := rand.New(rand.NewPCG(1, 1)), make([]uint16, 1<<16)
	for i := range drawn {
		drawn[i] = uint16(math.Float32bits(float32(rng.NormFloat64()/50)) >> 16)
	}
	for n := range files {
		var entries []string
		for i := range tensors {
			entries = append(entries, fmt.Sprintf(`"%d.%d":{"dtype":"BF16","shape":[%d],"data_offsets":[%d,%d]}`, n, i, tensorLen/2, i*tensorLen, (i+1)*tensorLen))
		}
		header := "{" + strings.Join(entries, ",") + "}"
		header += strings.Repeat(" ", -len(header)&7)
		data := append(binary.LittleEndian.AppendUint64(make([]byte, 0, 8+len(header)+tensors*tensorLen), uint64(len(header))), header...)
		weights, name := len(data), fmt.Sprintf("%d.safetensors", n)
		for len(data) < cap(data) {
			data = binary.LittleEndian.AppendUint16(data, drawn[uint16(rng.Uint64())])
		}
		must.Do(os.WriteFile(filepath.Join(base, name), data, 0o600))
		for at := weights; at < len(data); at += 2 * (1 + rng.IntN(99)) {
			data[at] ^= 1
		}
		must.Do(os.WriteFile(filepath.Join(next, name), data, 0o600))
	}
	return base, next
}

// stepOf returns the contents of a folder, with the files of another as their bases.
func stepOf(tb testing.TB, base, next string) (contents []xetupload.Content) {
	p := &Pusher{Folder: next}
	files, earlier := must.Get(p.list(next)), must.Get((&Pusher{Folder: base}).list(base))
	for _, f := range earlier {
		f.sha256 = strings.Repeat("0", 64)
	}
	v := newVersion(earlier, sizeOf(files))
	b := &bases{ctx: tb.Context(), versions: []func() version{func() version { return v }}}
	for _, f := range files {
		contents = append(contents, xetupload.Content{Size: f.size(), Data: &reader{file: f, left: f.size(), count: p.countRead},
			Base: func() *xetupload.Base { return b.baseOf(f, p.countRead) }})
	}
	return contents
}

// BenchmarkStep reads steps of 1 GiB. Its limit is SHA-256 over one of the files.
func BenchmarkStep(b *testing.B) {
	cpu := func() float64 {
		var used syscall.Rusage
		must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return float64(used.Utime.Nano() + used.Stime.Nano())
	}
	for _, shape := range []struct{ files, tensors int }{{1, 64}, {2, 32}, {2048, 1}, {2, 32 << 10}} {
		b.Run(fmt.Sprintf("%dx%d", shape.files, shape.tensors), func(b *testing.B) {
			const size = 1 << 30
			base, next := saveStep(b, shape.files, shape.tensors, size/shape.files/shape.tensors)
			b.SetBytes(size)
			before := cpu()
			for b.Loop() {
				must.Get(xetupload.Push(b.Context(), idleHub{}, nil, stepOf(b, base, next)))
			}
			b.ReportMetric((cpu()-before)/float64(b.N)/size, "CPU-s/GB")
		})
	}
}
