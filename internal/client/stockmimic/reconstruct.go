package stockmimic

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/format/xet"
	"granary/internal/pool"
)

const fetchesAtOnce = 4

// The stock client downloads a file one window after another, and asks the hub for a Plan for each.
// These are the lengths of the windows. The last is used for all the rest.
var windows = []int64{256e6, 512e6, 256e6, 8e9}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Trace is a digest of a download's plans and of the CRC-32C of every range that it fetched. Two downloads with the
// same Trace would decode to the same bytes.
type Trace [32]byte

// Span is a range in a Plan. A range of chunks excludes End, but a range of bytes includes it.
type Span struct{ Start, End int64 }

// Plan is what Xet calls a reconstruction: the runs of chunks that make up a window of a file, and the URLs that serve them.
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

// find returns a fetch for the range of the bundle that contains the chunks.
func (p *Plan) find(bundle string, chunks Span) (*fetch, error) {
	for _, source := range p.Xorbs[bundle] {
		for _, r := range source.Ranges {
			contains := r.Chunks.Start <= chunks.Start && chunks.End <= r.Chunks.End
			plausible := r.Bytes.Start <= r.Bytes.End && r.Bytes.End-r.Bytes.Start < 2*xet.MaxBundleLen
			if contains && plausible {
				return &fetch{bundle: bundle, url: source.URL, chunks: r.Chunks, bytes: r.Bytes}, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: the reconstruction has no URL for chunks %v of %s", ErrWrongBytes, chunks, bundle)
}

// fetches returns the ranges to fetch, each once and in the order of first use, and the range that each term needs.
func (p *Plan) fetches() (order, byTerm []*fetch, _ error) {
	type rangeID struct {
		bundle string
		first  int64
	}
	byID := map[rangeID]*fetch{}
	for _, t := range p.Terms {
		f, err := p.find(t.Hash, t.Range)
		if err != nil {
			return nil, nil, err
		}
		id := rangeID{t.Hash, f.chunks.Start}
		if byID[id] == nil {
			f.done = make(chan struct{})
			byID[id] = f
			order = append(order, f)
		}
		byID[id].uses++
		byTerm = append(byTerm, byID[id])
	}
	return order, byTerm, nil
}

// window is the bytes [start, end) of a file, which are downloaded by one Plan.
type window struct {
	*session
	file       string // its Xet hash
	start, end int64
}

// reconstruct downloads a file by Xet and writes it to w. If w is nil, it fetches the ranges but does not decode them.
func (s *Snapshot) reconstruct(ctx context.Context, e hubapi.Entry, w io.Writer) (Trace, error) {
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
func (s *Snapshot) Plan(ctx context.Context, e hubapi.Entry) (Plan, error) {
	return window{s.session, e.XetHash, 0, min(windows[0], e.Size)}.plan(ctx)
}

func (win window) plan(ctx context.Context) (p Plan, err error) {
	err = win.do(ctx, Request{Step: StepReconstruction, Method: http.MethodGet, URL: "/v2/reconstructions/" + win.file,
		Range: hubapi.ByteRange(win.start, win.end)}, JSON(&p))
	return p, err
}

func (win window) download(ctx context.Context, w, trace io.Writer) error {
	plan, err := win.plan(ctx)
	if err != nil {
		return err
	}
	order, byTerm, err := plan.fetches()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	out := &clip{w, plan.Skip, win.end - win.start}
	var decoder xet.Decoder
	fmt.Fprintln(trace, plan.Skip)
	started, reached := 0, 0 // how many of the fetches have been started, and how many have been needed by a term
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
			rangeBuffers.Put(new(f.data))
			f.data = nil
		}
	}
	return nil
}

var (
	rangeBuffers pool.Of[[]byte]
	skimBuffers  pool.Of[[128 << 10]byte]
)

func (win window) fetch(ctx context.Context, f *fetch, keep bool) {
	defer close(f.done)
	n := f.bytes.End + 1 - f.bytes.Start
	read := func(resp *http.Response) error {
		// If the hub has stored the bundle again since it gave the plan, the same chunks may have another compressed length.
		if resp.ContentLength > 0 && resp.ContentLength < 2*xet.MaxBundleLen {
			n = resp.ContentLength
		}
		if keep {
			if int64(len(f.data)) != n {
				f.data = slices.Grow((*rangeBuffers.Get())[:0], int(n))[:n]
			}
			_, err := io.ReadFull(resp.Body, f.data)
			f.crc = crc32.Checksum(f.data, castagnoli)
			return err
		}
		buf, sum := skimBuffers.Get(), crc32.New(castagnoli)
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
		r := Request{Step: StepFetch, Method: http.MethodGet, URL: url, Range: hubapi.ByteRange(f.bytes.Start, f.bytes.End+1), retry: rust}
		f.err = win.client.Do(ctx, r, read)
		if hubapi.Status(f.err) != http.StatusForbidden {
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

// clip is a writer that drops the first skip bytes, writes the next left bytes to w, and drops the rest.
type clip struct {
	w          io.Writer
	skip, left int64
}

func (c *clip) Write(p []byte) (int, error) {
	from := min(c.skip, int64(len(p)))
	n := min(c.left, int64(len(p))-from)
	c.skip -= from
	c.left -= n
	_, err := c.w.Write(p[from : from+n])
	return len(p), err
}
