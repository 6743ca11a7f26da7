package hubclient

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"sync"

	"granary/internal/format/xet"
)

const fetchesAtOnce = 4

// windows are the lengths for which the stock client asks reconstructions. The last repeats.
var windows = []int64{256e6, 512e6, 256e6, 8e9}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Trace is a digest of what decides a download's bytes: its terms, and the
// CRC-32C of every range that it fetched.
type Trace [32]byte

// Span is a range of chunks, End excluded, or of bytes, End included.
type Span struct{ Start, End int64 }

// Plan is a reconstruction.
type Plan struct {
	Skip  int64 `json:"offset_into_first_range"`
	Terms []struct {
		Hash   string
		Length int64 `json:"unpacked_length"`
		Range  Span
	}
	Xorbs map[string][]struct {
		URL    string
		Ranges []struct{ Chunks, Bytes Span }
	}
}

// fetch is one range of one bundle. It is fetched once, and kept until the last term that needs it.
type fetch struct {
	bundle, url   string
	chunks, bytes Span
	uses          int

	done chan struct{}
	data []byte
	crc  uint32
	err  error
}

// find returns the range that holds the chunks.
func (p *Plan) find(bundle string, chunks Span) (*fetch, error) {
	for _, source := range p.Xorbs[bundle] {
		for _, r := range source.Ranges {
			if r.Chunks.Start <= chunks.Start && chunks.End <= r.Chunks.End && r.Bytes.Start <= r.Bytes.End && r.Bytes.End-r.Bytes.Start < 2*xet.MaxBundleLen {
				return &fetch{bundle: bundle, url: source.URL, chunks: r.Chunks, bytes: r.Bytes}, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: the reconstruction has no URL for chunks %v of %s", ErrWrongBytes, chunks, bundle)
}

// window is one reconstruction of a file, and what is fetched for it.
type window struct {
	*session
	file       string
	start, end int64
}

// reconstruct writes a file to w, or only reads past its bytes if w is nil.
func (s *Snapshot) reconstruct(ctx context.Context, e Entry, w io.Writer) (Trace, error) {
	trace := sha256.New()
	for i, at := 0, int64(0); at < e.Size; i++ {
		end := min(at+windows[min(i, len(windows)-1)], e.Size)
		if err := (window{s.session, e.XetHash, at, end}).download(ctx, w, trace); err != nil {
			return Trace{}, fmt.Errorf("%s: %w", e.Path, err)
		}
		at = end
	}
	return Trace(trace.Sum(nil)), nil
}

// Plan asks for a large file's first reconstruction, and fetches nothing.
func (s *Snapshot) Plan(ctx context.Context, e Entry) (Plan, error) {
	return window{s.session, e.XetHash, 0, min(windows[0], e.Size)}.plan(ctx)
}

func (win window) plan(ctx context.Context) (p Plan, err error) {
	err = win.do(ctx, Request{Step: StepReconstruction, Method: http.MethodGet, URL: "/v2/reconstructions/" + win.file,
		Range: byteRange(win.start, win.end)}, JSON(&p))
	return p, err
}

func (win window) download(ctx context.Context, w, trace io.Writer) error {
	plan, err := win.plan(ctx)
	if err != nil {
		return err
	}
	type rangeID struct {
		bundle string
		first  int64
	}
	byID, byTerm := map[rangeID]*fetch{}, make([]*fetch, len(plan.Terms))
	var order []*fetch
	for i, t := range plan.Terms {
		f, err := plan.find(t.Hash, t.Range)
		if err != nil {
			return err
		}
		id := rangeID{t.Hash, f.chunks.Start}
		if byID[id] == nil {
			f.done = make(chan struct{})
			byID[id], order = f, append(order, f)
		}
		byTerm[i] = byID[id]
		byTerm[i].uses++
	}

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	out := &clip{w, plan.Skip, win.end - win.start}
	var decoder xet.Decoder
	fmt.Fprintln(trace, plan.Skip)
	started, reached := 0, 0
	for i, t := range plan.Terms {
		f := byTerm[i]
		if reached < len(order) && order[reached] == f {
			for ; started < min(reached+fetchesAtOnce, len(order)); started++ {
				go win.fetch(ctx, order[started], w != nil)
			}
			reached++
		}
		<-f.done
		if f.err != nil {
			return f.err
		}
		fmt.Fprintln(trace, t, f.chunks, f.bytes, f.crc)
		if w == nil {
			continue
		}
		if err := f.decode(&decoder, t.Range, t.Length, out); err != nil {
			return err
		}
		f.uses--
		if f.uses == 0 {
			buffers.Put(new(f.data))
			f.data = nil
		}
	}
	return nil
}

var skimBuffers = sync.Pool{New: func() any { return new([128 << 10]byte) }}

func (win window) fetch(ctx context.Context, f *fetch, keep bool) {
	defer close(f.done)
	n := f.bytes.End + 1 - f.bytes.Start
	read := func(resp *http.Response) error {
		// The same chunks have another length if their bundle was stored anew during the download.
		if resp.ContentLength > 0 && resp.ContentLength < 2*xet.MaxBundleLen {
			n = resp.ContentLength
		}
		if keep {
			if int64(len(f.data)) != n {
				f.data = buffer(int(n))[:n]
			}
			_, err := io.ReadFull(resp.Body, f.data)
			f.crc = crc32.Checksum(f.data, castagnoli)
			return err
		}
		buf, sum := skimBuffers.Get().(*[128 << 10]byte), crc32.New(castagnoli)
		defer skimBuffers.Put(buf)
		got, err := io.CopyBuffer(sum, resp.Body, buf[:])
		f.crc = sum.Sum32()
		if err == nil && got != n {
			return io.ErrUnexpectedEOF
		}
		return err
	}
	// Only a 403 makes the stock client ask for new URLs.
	url := f.url
	for range maxTries {
		r := Request{Step: StepFetch, Method: http.MethodGet, URL: url, Range: byteRange(f.bytes.Start, f.bytes.End+1), retry: rust}
		f.err = win.client.Do(ctx, r, read)
		if Status(f.err) != http.StatusForbidden {
			return
		}
		plan, err := win.plan(ctx)
		var fresh *fetch
		if err == nil {
			fresh, err = plan.find(f.bundle, f.chunks)
		}
		if err != nil {
			f.err = err
			return
		}
		url = fresh.url
	}
}

// decode writes the given chunks, which must come to length bytes.
func (f *fetch) decode(decoder *xet.Decoder, chunks Span, length int64, w io.Writer) error {
	rest := f.data
	for i := f.chunks.Start; i < chunks.End; i++ {
		header, err := xet.ParseFrameHeader(rest)
		if err != nil || header.Len > len(rest) {
			return fmt.Errorf("%w: chunk %d of %s has a bad header", ErrWrongBytes, i, f.bundle)
		}
		if i >= chunks.Start {
			chunk, err := decoder.Decode(rest[:header.Len])
			if err != nil {
				return fmt.Errorf("%w: chunk %d of %s: %w", ErrWrongBytes, i, f.bundle, err)
			}
			if _, err := w.Write(chunk); err != nil {
				return err
			}
			length -= int64(len(chunk))
		}
		rest = rest[header.Len:]
	}
	if length != 0 {
		return fmt.Errorf("%w: chunks %v of %s have the wrong length", ErrWrongBytes, chunks, f.bundle)
	}
	return nil
}

// clip drops the first skip bytes, and whatever follows the next left.
type clip struct {
	w          io.Writer
	skip, left int64
}

func (c *clip) Write(p []byte) (int, error) {
	from := min(c.skip, int64(len(p)))
	n := min(c.left, int64(len(p))-from)
	c.skip, c.left = c.skip-from, c.left-n
	_, err := c.w.Write(p[from : from+n])
	return len(p), err
}
