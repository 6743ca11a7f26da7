package filehash

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
)

// model is a chunk without its bytes.
type model struct {
	id, lead uint64
	size     int
	isNew    bool
}

func sizeOf(chunks []model) (n int) {
	for _, c := range chunks {
		n += c.size
	}
	return n
}

// world holds every bundle of a simulated upload.
type world struct {
	*rand.Rand
	bundles [][]model // by generation
	zeros   []byte
}

// chunk has a size as the client's chunker gives them: about 13% are cut at the limit.
func (w *world) chunk() model {
	return model{w.Uint64(), w.Uint64(), min(xet.MinChunkLen+int(w.ExpFloat64()*60_000), xet.MaxChunkLen), true}
}

func (w *world) store(chunks []model) (ref bundle.Ref, table bundle.Table) {
	for _, c := range chunks {
		binary.LittleEndian.PutUint64(w.zeros, c.lead)
		table = table.Append(xet.Hash{}, nil, w.zeros[:c.size])
	}
	w.bundles = append(w.bundles, chunks)
	return bundle.Ref{Gen: uint64(len(w.bundles) - 1)}, table
}

// replace returns new chunks in place of old ones. The first has their first bytes.
func (w *world) replace(old []model) (run []model) {
	for left := sizeOf(old); left > 0; {
		c := w.chunk()
		c.size = min(c.size, left)
		if len(old) == 1 {
			c.size = left
		}
		run, left = append(run, c), left-c.size
	}
	run[0].lead = old[0].lead
	return run
}

// scenario is a kind of upload.
type scenario struct {
	files, chunks int
	runLen, gap   int  // the most old chunks that one edit replaces, and that lie between two
	header        bool // every file's first chunk changes
	growth        int  // of the header
	distinct      int  // if it is not 0, the files after this many repeat the earlier ones, but for their first chunks
	others        int  // how many all-new files are sent too
	// These are shares of the files' bytes.
	leastRight, mostWrong float64
}

func (w *world) edit(old []model, s scenario) (version []model) {
	if s.header {
		version, old = w.replace(old[:1]), old[1:]
		if s.growth > 0 && version[0].size+s.growth <= xet.MaxChunkLen {
			version[0].size, version[0].lead = version[0].size+s.growth, version[0].lead+uint64(s.growth)
		}
	}
	for {
		start := 1 + w.IntN(s.gap)
		end := start + 1 + w.IntN(s.runLen)
		if end > len(old) {
			return append(version, old...)
		}
		version, old = append(append(version, old[:start]...), w.replace(old[start:end])...), old[end:]
	}
}

// upload calls send with the bundles that the stock client makes of the files. It reads eight at a time.
func (w *world) upload(versions [][]model, send func([]model)) {
	type reading struct {
		left, fresh []model
		size        int // of fresh
	}
	var open []*reading
	var ends []model
	for len(versions) > 0 || len(open) > 0 {
		for ; len(open) < 8 && len(versions) > 0; versions = versions[1:] {
			open = append(open, &reading{left: versions[0]})
		}
		i := w.IntN(len(open))
		r := open[i]
		step := min(len(r.left), 64)
		for _, c := range r.left[:step] {
			if c.isNew && r.size+c.size > xet.MaxBundleDecoded {
				send(r.fresh)
				r.fresh, r.size = nil, 0
			}
			if c.isNew {
				r.fresh, r.size = append(r.fresh, c), r.size+c.size
			}
		}
		r.left = r.left[step:]
		if len(r.left) > 0 {
			continue
		}
		open = slices.Delete(open, i, i+1)
		switch mine, theirs := r.size, sizeOf(ends); {
		case mine+theirs <= xet.MaxBundleDecoded:
			ends = append(ends, r.fresh...)
		case mine > theirs:
			send(r.fresh)
		default:
			send(ends)
			ends = r.fresh
		}
	}
	if len(ends) > 0 {
		send(ends)
	}
}

// simulate returns how many bytes were guessed before a file's first mistake and after it, and the size of the files
// that have changed.
func (s scenario) simulate(seed uint64) (right, wrong, all int) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), zeros: make([]byte, xet.MaxChunkLen)}
	g, guesses := newGuesser(0), map[*draft][]model{}
	var olds, versions [][]model
	for range s.files {
		old := make([]model, s.chunks)
		for i := range old {
			old[i] = w.chunk()
			old[i].isNew = false
		}
		olds = append(olds, old)
		if s.distinct > 0 {
			copy(old[1:], olds[(len(olds)-1)%s.distinct][1:])
		}
		old[0].lead = 7 + 8*uint64(w.IntN(3)) // many headers have the same length
		var l fileread.Layout
		var tables []bundle.Table
		for part := range slices.Chunk(old, 900) {
			ref, table := w.store(part)
			l.Terms = append(l.Terms, files.Term{Bundle: uint32(len(l.Refs)), End: uint32(len(part)), Size: uint32(sizeOf(part))})
			l.Refs, tables = append(l.Refs, ref), append(tables, table)
		}
		version := w.edit(old, s)
		versions = append(versions, version)
		d := g.expect(l, edit{Size: int64(sizeOf(version)), Start: start{version[0].lead, version[0].id}})
		for i, t := range l.Terms {
			g.addOld(d, t, tables[i])
		}
	}
	sent := slices.Clone(versions)
	for range s.others {
		other := make([]model, 1+w.IntN(1500))
		for i := range other {
			other[i] = w.chunk()
		}
		sent = slices.Insert(sent, w.IntN(len(sent)), other)
	}
	w.upload(sent, func(chunks []model) {
		ref, table := w.store(chunks)
		var openings []uint64
		for _, c := range chunks {
			openings = append(openings, c.id)
		}
		for _, d := range g.add(ref, table, openings) {
			part := d.take()
			for _, t := range part.Terms {
				guesses[d] = append(guesses[d], w.bundles[part.Refs[t.Bundle].Gen][t.Start:t.End]...)
			}
		}
	})
	for i, d := range g.drafts {
		guess, n := guesses[d], 0
		for n < min(len(guess), len(versions[i])) && guess[n] == versions[i][n] {
			n++
		}
		right, wrong = right+sizeOf(guess[:n]), wrong+sizeOf(guess[n:])
		if slices.ContainsFunc(versions[i], func(c model) bool { return c.isNew }) {
			all += sizeOf(versions[i])
		}
	}
	return right, wrong, all
}

func TestGuessesAreMostlyRight(t *testing.T) {
	for name, s := range map[string]scenario{
		"small files":           {files: 16, chunks: 1000, runLen: 100, gap: 2000, header: true, leastRight: 0.9, mostWrong: 0.03},
		"tensors":               {files: 12, chunks: 20_000, runLen: 130, gap: 2500, header: true, leastRight: 0.95, mostWrong: 0.02},
		"the same header":       {files: 12, chunks: 20_000, runLen: 130, gap: 2500, leastRight: 0.95, mostWrong: 0.02},
		"a longer header":       {files: 12, chunks: 20_000, runLen: 130, gap: 2500, header: true, growth: 8, leastRight: 0.95, mostWrong: 0.02},
		"repeated tensors":      {files: 12, distinct: 3, chunks: 10_000, runLen: 130, gap: 1000, header: true, leastRight: 0.95, mostWrong: 0.02},
		"rows":                  {files: 12, chunks: 10_000, runLen: 2, gap: 120, header: true, leastRight: 0.95, mostWrong: 0.02},
		"beside all-new files":  {files: 12, chunks: 10_000, runLen: 130, gap: 2500, header: true, others: 6, leastRight: 0.9, mostWrong: 0.05},
		"runs of many bundles":  {files: 12, chunks: 20_000, runLen: 4000, gap: 50_000, header: true, leastRight: 0.6, mostWrong: 0.1},
		"nearly all chunks new": {files: 12, chunks: 4000, runLen: 16, gap: 1, header: true, leastRight: 0.9, mostWrong: 0.02},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var right, wrong, all float64
			for seed := range uint64(4) {
				r, w, a := s.simulate(seed)
				right, wrong, all = right+float64(r), wrong+float64(w), all+float64(a)
			}
			t.Logf("right %.3f, wrong %.3f", right/all, wrong/all)
			if right < s.leastRight*all || wrong > s.mostWrong*all {
				t.Error("too little was guessed, or too much wrongly")
			}
		})
	}
}

// Each of these bundles is full, and each of its chunks is an anchor of every file. None fits anywhere.
func TestBundlesThatAreMadeToPuzzleTakeLittleTime(t *testing.T) {
	w := &world{zeros: make([]byte, xet.MaxChunkLen)}
	g := newGuesser(0)
	for range maxTwins {
		ref, table := w.store([]model{{lead: 1, size: xet.MaxChunkLen}, {lead: 2, size: xet.MaxChunkLen}})
		term := files.Term{End: 2, Size: 2 * xet.MaxChunkLen}
		g.addOld(g.expect(fileread.Layout{Refs: []bundle.Ref{ref}, Terms: []files.Term{term}}, edit{Size: 1}), term, table)
	}
	const ample = 20 * time.Second // trying every way takes hours
	for began := time.Now(); g.bundles <= 2*maxWaiting; {
		ref, table := w.store(slices.Repeat([]model{{lead: 2, size: 9}}, xet.MaxBundleChunks))
		g.add(ref, table, make([]uint64, xet.MaxBundleChunks))
		if time.Since(began) > ample {
			t.Fatalf("%d bundles of %d bytes took %v", g.bundles, table.DecodedOffset(table.Chunks()), time.Since(began))
		}
	}
}
