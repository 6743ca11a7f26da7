package likeness

// This file reads for a walk, and samples the bases for its indexes.

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/xet"
)

const (
	// Bytes are read in pages, of which a walk keeps keptLen bytes.
	localPage, hubPage, keptLen = 4 << 10, 256 << 10, 4 << 20
	// On the hub, one walk reads at most mostHubPages, and an index is made from the tables if it covers more than mostSampled bytes.
	mostHubPages, mostSampled = 1024, 64 << 20
	// mostLeads bounds an index, to 80 MB. On the hub that covers 230 GB, and has room for chunks of shortChunk bytes on average.
	mostLeads, shortChunk = 4 << 20, 48 << 10
	// A search covers searchedPerByte bytes of the bases for each new one, or leastSearched if that is more.
	searchedPerByte, leastSearched = 4, 8 << 30
	// Leads are read for partLen bytes at a time, or for partLeads leads if they lie pages apart.
	partLen, partLeads      = 256 << 10, 256
	hubReadLen, readsAtOnce = 1 << 20, 6

	// walkMemory bounds what searching one file takes, apart from its plan and a large index of all the bases.
	walkMemory = keptLen + readsAtOnce*hubReadLen + 16*windowLen
)

// ReadFiles is a Matcher's Read for files whose IDs are their local paths.
func ReadFiles(_ context.Context, stretches patch.Request, into []byte) (err error) {
	var f *os.File
	defer func() { f.Close() }()
	for _, s := range stretches {
		if f == nil || f.Name() != s.Base {
			f.Close()
			if f, err = os.Open(s.Base); err != nil {
				return err
			}
		}
		if _, err := f.ReadAt(into[:s.Len], s.BaseOffset); err != nil {
			return err
		}
		into = into[s.Len:]
	}
	return nil
}

type reader struct {
	*Matcher
	ctx       context.Context
	pages     map[pageKey][]byte
	pagesRead int
	err       error // the first failure
}

type pageKey struct {
	file   string
	number int64
}

// read gives zeros if it fails.
func (r *reader) read(stretches patch.Request, into []byte) {
	if err := r.Read(r.ctx, stretches, into); err != nil {
		r.err = cmp.Or(r.err, err)
		clear(into)
	}
}

func (r *reader) isSpent() bool {
	return r.Hub != nil && r.pagesRead >= mostHubPages || r.ctx.Err() != nil
}

func (m *Matcher) pageLen() int64 {
	if m.Hub != nil {
		return hubPage
	}
	return localPage
}

// page returns a file's bytes from an offset to the end of their page.
func (r *reader) page(file string, size, at int64) []byte {
	n := r.pageLen()
	key := pageKey{file, at / n}
	if r.pages[key] == nil {
		if r.pages == nil || int64(len(r.pages))*n >= keptLen {
			r.pages = map[pageKey][]byte{}
		}
		r.pages[key] = make([]byte, min(n, size-key.number*n))
		if !r.isSpent() {
			r.read(patch.Request{{Base: file, BaseOffset: key.number * n, Len: len(r.pages[key])}}, r.pages[key])
		}
		r.pagesRead++
	}
	return r.pages[key][at%n:]
}

func (r *reader) readAt(file string, size int64, into []byte, at int64) {
	for n := 0; n < len(into); {
		n += copy(into[n:], r.page(file, size, at+int64(n)))
	}
}

// sampled is an Index whose leads are about grain bytes apart.
type sampled struct {
	*Index
	grain, longestStride int64
}

// grainFor weighs reading the leads of so many bytes against searching the bytes between two of them, once for each tensor.
func grainFor(size int64) int64 { return max(int64(math.Sqrt(float64(size)))/2&^7, 32, size/mostLeads) }

// reserve reports whether there is memory.
func (w *walk) reserve(size int64) (release func(), ok bool) {
	if w.Hub == nil {
		return func() {}, true
	}
	release, err := w.Hub.Reserve(w.ctx, size)
	w.err = cmp.Or(w.err, err)
	return release, err == nil
}

// indexOfAll is made once, for all files. It is empty if there is no memory for it.
func (w *walk) indexOfAll() sampled {
	w.indexing.Do(func() {
		var all patch.Request
		for i, left := 0, max(searchedPerByte*w.Size, leastSearched); i < len(w.Bases) && left > 0; i++ {
			all, left = append(all, patch.Segment{Base: w.Bases[i].ID, Len: int(w.Bases[i].Size)}), left-w.Bases[i].Size
		}
		room := min(all.Len()/shortChunk+16*len(all), mostLeads)
		if _, ok := w.reserve(MemoryPerChunk * int64(room)); !ok {
			w.indexErr = w.err
		} else if w.Hub == nil || all.Len() <= mostSampled {
			w.all, w.indexErr = w.sample(all)
		} else {
			w.all, w.indexErr = w.readTables(all, room)
		}
	})
	w.err = cmp.Or(w.err, w.indexErr)
	x := w.all
	x.longestStride = cmp.Or(x.longestStride, w.file.Size/leastProbes)
	return x
}

func (w *walk) readTables(files patch.Request, room int) (x sampled, err error) {
	x = sampled{Index: NewIndex(room), grain: xet.MaxChunkLen}
	for i := 0; i < len(files) && len(x.chunks) < mostLeads/8*7; i++ {
		at := 0
		err = cmp.Or(err, w.Hub.EachTerm(w.ctx, files[i].Base, func(table bundle.Table, start, end int) {
			x.addTerm(files[i].Base, at, end-start, leadsOf(table, start))
			at += table.DecodedOffset(end) - table.DecodedOffset(start)
		}))
	}
	return x, err
}

// indexOfRest has the stretches of a plan's bases that it does not use, or their ends if they are long. It is empty unless it
// is much finer than the one before.
func (w *walk) indexOfRest(plan patch.Plan, coarser int64) (x sampled) {
	used := slices.Clone(plan)
	for _, base := range patch.Request(plan).Bases() {
		used = append(used, patch.Segment{Base: base, BaseOffset: w.sizes[base]})
	}
	slices.SortFunc(used, func(a, b patch.Segment) int {
		return cmp.Or(cmp.Compare(a.Base, b.Base), cmp.Compare(a.BaseOffset, b.BaseOffset))
	})
	var rest patch.Request
	var at int64
	for i, s := range used {
		if i > 0 && s.Base != used[i-1].Base {
			at = 0
		}
		if n, end := s.BaseOffset-at, 4*gapless*coarser; n > 2*end {
			rest = append(rest, patch.Segment{Base: s.Base, BaseOffset: at, Len: int(end)}, patch.Segment{Base: s.Base, BaseOffset: s.BaseOffset - end, Len: int(end)})
		} else if n >= probeLen {
			rest = append(rest, patch.Segment{Base: s.Base, BaseOffset: at, Len: int(n)})
		}
		at = max(at, s.BaseOffset+int64(s.Len))
	}
	if len(rest) > 0 && 2*grainFor(int64(rest.Len())) <= coarser && (w.Hub == nil || rest.Len() <= mostSampled && len(rest) <= mostHubPages) {
		var err error
		x, err = w.sample(rest)
		w.err = cmp.Or(w.err, err)
	}
	return x
}

// sample reads the leads of some stretches of the bases. Those that cannot be read are zero, which matches nothing.
func (w *walk) sample(stretches patch.Request) (sampled, error) {
	grain := grainFor(int64(stretches.Len()))
	isSparse, perPart := grain > w.pageLen(), max(partLen/grain, 1)
	if isSparse {
		perPart = partLeads
	}
	var parts patch.Request
	for _, s := range stretches {
		for at := int64(0); at+8 <= int64(s.Len); at += perPart * grain {
			parts = append(parts, s.Clip(at, min(at+perPart*grain, int64(s.Len))))
		}
	}
	found, room := make([][]uint64, len(parts)), 0
	var reading errgroup.Group
	reading.SetLimit(readsAtOnce)
	// On the hub a call costs as much as a megabyte, so several parts share one.
	first, size := 0, 0
	for i, part := range parts {
		found[i] = make([]uint64, (int64(part.Len)-8)/grain+1)
		room, size = room+len(found[i])+memoryPerTerm/MemoryPerChunk, size+part.Len
		if w.Hub != nil && i+1 < len(parts) && size+parts[i+1].Len <= hubReadLen && i+1-first < partLeads {
			continue
		}
		some, into := parts[first:i+1], found[first:i+1]
		reading.Go(func() error { return w.readLeads(some, into, grain, isSparse) })
		first, size = i+1, 0
	}
	err := reading.Wait()
	x := sampled{NewIndex(room), grain, longestStride * grain}
	for i, part := range parts {
		x.addTerm(part.Base, int(part.BaseOffset), len(found[i]), func(j int) (uint64, int) {
			if j == len(found[i])-1 {
				return found[i][j], part.Len - j*int(grain)
			}
			return found[i][j], int(grain)
		})
	}
	return x, err
}

// readLeads fills in the leads of some parts, by one call. If they are sparse, it reads nothing else.
func (w *walk) readLeads(parts patch.Request, leads [][]uint64, grain int64, isSparse bool) error {
	request := parts
	if isSparse {
		request = nil
		for i, part := range parts {
			for j := range int64(len(leads[i])) {
				request = append(request, part.Clip(part.Offset+j*grain, part.Offset+j*grain+8))
			}
		}
	}
	data := make([]byte, request.Len())
	if err := cmp.Or(w.ctx.Err(), w.Read(w.ctx, request, data)); err != nil {
		return err
	}
	for i, part := range parts {
		step, length := int(grain), part.Len
		if isSparse {
			step, length = 8, 8*len(leads[i])
		}
		for j := range leads[i] {
			leads[i][j] = binary.LittleEndian.Uint64(data[j*step:])
		}
		data = data[length:]
	}
	return nil
}
