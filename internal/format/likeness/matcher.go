package likeness

// This file plans a whole file. The usual one has the layout of its previous version, which a small sample shows.

import (
	"cmp"
	"context"
	"encoding/binary"
	"regexp"
	"slices"
	"sync"

	"granary/internal/format/bundle"
	"granary/internal/format/patch"
	"granary/internal/format/safetensors"
)

const (
	// A probe compares probeLen bytes. A file's sample has one for each probedEvery bytes, within these limits.
	probeLen, probedEvery   = 256, 128 << 10
	leastProbes, mostProbes = 16, 128
	// mostCandidates is how many bases are tried by their offsets for one file.
	mostCandidates = 3
	// searchesAtOnce bounds the memory of one Matcher on the hub.
	searchesAtOnce = 4
)

// File is a file of a checkpoint.
type File struct {
	ID   string // what a plan calls it
	Path string // only says which bases to try first
	Size int64
}

// Matcher finds what the files of a new version can be compared with. Once its fields are set it is safe for concurrent use.
type Matcher struct {
	// Bases are the earlier files. Of those that fit about equally well, the first is preferred.
	Bases []File
	// Read fills into with stretches of files, old or new, which each segment's Base, BaseOffset and Len name.
	Read func(ctx context.Context, stretches patch.Request, into []byte) error
	// Size is that of all the new files. A search covers the first bases, up to a few times as many bytes.
	Size int64
	// Hub is set if the files are on the hub, where each read is dear.
	Hub Hub

	splitting, indexing sync.Once
	words               [][]string // of each base's path
	sizes               map[string]int64
	all                 sampled // the index of all the bases
	indexErr            error
	searching           chan struct{} // has an element for each search on the hub
	patience            patience

	listing sync.Once
	tensors map[safetensors.Identity]patch.Segment // of the bases: see headers.go
}

// Hub has what a Matcher needs of the hub to search its files.
type Hub interface {
	// EachTerm visits the chunks [start, end) of each term of a file.
	EachTerm(ctx context.Context, id string, visit func(table bundle.Table, start, end int)) error
	// Reserve waits for memory.
	Reserve(ctx context.Context, size int64) (release func(), _ error)
}

// Result is what has been found out about a file.
type Result struct {
	// Plan is nil unless much of the file resembles the bases. Where a part does not, its neighbour's segment goes on, since
	// the coder leaves a useless base aside.
	Plan patch.Plan
	// IsCompressed says that its bytes look random, so that another version will hardly resemble it.
	IsCompressed bool
	// IsUnsure says that the file or one of its likeliest bases could not be read, so another try may find more.
	IsUnsure bool
}

// Plan matches one file. Bytes that cannot be read resemble nothing, so the result is of use even with an error.
func (m *Matcher) Plan(ctx context.Context, f File) (Result, error) {
	w := &walk{reader: reader{Matcher: m, ctx: ctx}, file: f}
	isLeftOut := !m.patience.allows(f, m.Hub != nil)
	if f.Size < leastProbes*2*probeLen || isLeftOut && m.Hub != nil { // Only a push needs to know whether it is compressed.
		return Result{}, nil
	}
	places := w.places()
	data := w.probes(places, pairing{base: f.ID})
	if w.err != nil {
		return Result{IsUnsure: true}, w.err
	}
	r := Result{IsCompressed: looksRandom(data)}
	if isLeftOut {
		return r, nil
	}
	best, least, unlike := pairing{}, 1.0, places
	for _, p := range m.candidates(f) {
		if r.IsCompressed && m.sizes[p.base] != f.Size {
			continue // Only weights of four bits or so look random and keep their size.
		}
		// A sample cannot tell near versions apart, so an earlier one gives way only to a clearly better one.
		if share, failed := compareProbes(places, data, w.probes(places, p)); share < least && 8*len(failed) <= 7*len(places) {
			best, least, unlike = p, share-0.15, failed
		}
		if least < 0 {
			break
		}
	}
	r.IsUnsure = w.err != nil
	if len(unlike) > 0 && !r.IsCompressed && len(m.Bases) > 0 {
		r.Plan = w.search(best, unlike)
	}
	if r.Plan == nil && best.base != "" {
		r.Plan = w.spread(patch.Plan{best.segment(max(0, -best.shift), max(0, -best.shift)+1)})
	}
	m.patience.note(r.Plan != nil)
	return r, cmp.Or(ctx.Err(), w.err)
}

// pairing compares each byte of a file with the one that is shift further on in a base.
type pairing struct {
	base  string
	shift int64
}

func pairingOf(s patch.Segment) pairing { return pairing{s.Base, s.BaseOffset - s.Offset} }

func (p pairing) segment(from, to int64) patch.Segment {
	return patch.Segment{Offset: from, Len: int(to - from), Base: p.base, BaseOffset: from + p.shift}
}

// candidates pairs a file with the same offsets of the likeliest bases. If only a header has changed, the ends are aligned.
func (m *Matcher) candidates(f File) (all []pairing) {
	for _, b := range m.Likeliest(f) {
		all = append(all, pairing{b.ID, 0}, pairing{b.ID, b.Size - f.Size})
	}
	return slices.Compact(all)
}

// Likeliest lists the few bases of about a file's size whose paths are most like its own. It reads nothing.
func (m *Matcher) Likeliest(f File) (bases []File) {
	m.splitting.Do(func() {
		m.sizes, m.searching = map[string]int64{}, make(chan struct{}, searchesAtOnce)
		for _, b := range m.Bases {
			m.words, m.sizes[b.ID] = append(m.words, wordsOf(b.Path)), b.Size
		}
	})
	type ranked struct{ base, likeness int }
	var best []ranked
	words := wordsOf(f.Path)
	for i, b := range m.Bases {
		if max(f.Size, b.Size)-min(f.Size, b.Size) >= f.Size/16 {
			continue
		}
		r, at := ranked{i, 2 * pathLikeness(words, m.words[i])}, len(best)
		if b.Size == f.Size {
			r.likeness++
		}
		for at > 0 && best[at-1].likeness < r.likeness {
			at--
		}
		best = slices.Insert(best, at, r)[:min(len(best)+1, mostCandidates)]
	}
	for _, r := range best {
		bases = append(bases, m.Bases[r.base])
	}
	return bases
}

// places spreads a sample over the file, unevenly so that it does not fall into step with the layers.
func (w *walk) places() (places []int64) {
	n := int64(leastProbes)
	if w.Hub == nil {
		n = min(max(w.file.Size/probedEvery, leastProbes), mostProbes)
	}
	step := w.file.Size / n
	for i := range n {
		places = append(places, i*step+(step-probeLen)*((i*40503+32768)%65536)/65536)
	}
	return places
}

// probes reads what the places are compared with, in one call. A place outside the base gets the nearest bytes inside.
func (w *walk) probes(places []int64, p pairing) []byte {
	stretches, data := make(patch.Request, len(places)), make([]byte, len(places)*probeLen)
	for i, at := range places {
		stretches[i] = patch.Segment{Base: p.base, BaseOffset: min(max(at+p.shift, 0), w.sizeOf(p.base)-probeLen), Len: probeLen}
	}
	size := w.sizeOf(p.base)
	if w.Hub == nil || size > hubPage {
		w.read(stretches, data)
		return data
	}
	for i, s := range stretches { // One page serves all that is asked of such a file.
		w.readAt(p.base, size, data[i*probeLen:][:probeLen], s.BaseOffset)
	}
	return data
}

// compareProbes returns about what share of their size the probes' patch takes, and the places of those that are unlike their base.
func compareProbes(places []int64, data, base []byte) (share float64, unlike []int64) {
	var all distances
	for i, at := range places {
		d := distancesOf(data[i*probeLen:][:probeLen], base[i*probeLen:])
		all = distances{all.near + d.near, all.far + d.far}
		if d.gain() < 0 {
			unlike = append(unlike, at)
		}
	}
	return float64(all.near) / float64(all.far+1), unlike
}

// PartlyAlike reports whether a quarter of some bytes, by a sample, resemble those at the same offsets of their base.
func PartlyAlike(data, base []byte) bool {
	alike := 0
	for i := range leastProbes {
		at := i * len(data) / leastProbes
		if distancesOf(data[at:min(at+probeLen, len(data))], base[at:]).gain() > 0 {
			alike++
		}
	}
	return 4*alike >= leastProbes
}

// distances are those of some bytes from their base, and from unrelated bytes of the same sort.
type distances struct{ near, far int }

func distancesOf(data, base []byte) (d distances) {
	words := len(data) / 8
	for i := range words {
		word := binary.LittleEndian.Uint64(data[8*i:])
		d.near += distance(word, binary.LittleEndian.Uint64(base[8*i:]))
		d.far += distance(word, binary.LittleEndian.Uint64(base[8*((i+1)%words):]))
	}
	return d
}

// gain is negative unless the bytes resemble their base. For unrelated weights near is far, give or take 4% in a probe.
func (d distances) gain() int { return 17*d.far - 20*d.near }

// looksRandom reports whether two bytes of most probes are hardly more often equal than by chance. In 8-bit weights, which
// come nearest, they are so 1.3 times as often. A few probes may have met headers.
func looksRandom(data []byte) bool {
	const byChance = probeLen * (probeLen - 1) / 2 / 256
	var equal, probes int
	for probe := range slices.Chunk(data, probeLen) {
		var seen [256]int
		pairs := 0
		for _, b := range probe {
			pairs += seen[b]
			seen[b]++
		}
		if pairs < 2*byChance {
			equal, probes = equal+pairs, probes+1
		}
	}
	return 4*probes*probeLen >= 3*len(data) && 20*equal < 23*probes*byChance
}

var wordPattern = regexp.MustCompile(`[0-9]+|/|[^0-9/]+`)

// wordsOf cuts a path into numbers, slashes and the text between them, and returns the last first.
func wordsOf(name string) []string {
	words := wordPattern.FindAllString(name, -1)
	slices.Reverse(words)
	return words
}

// pathLikeness counts the words that two paths have in the same place, from their ends. So a file is most like the one
// that differs from it only in the number of the step, whether that is in its folder or in its name.
func pathLikeness(a, b []string) (n int) {
	for i := range min(len(a), len(b)) {
		if a[i] == b[i] {
			n++
		}
	}
	return n
}
