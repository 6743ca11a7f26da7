package filehash

import (
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

// model is a chunk without its bytes.
type model struct {
	id, lead uint64
	size     int
}

// world holds every bundle of a simulated upload.
type world struct {
	*rand.Rand
	bundles [][]model // by generation
	zeros   []byte
}

func (w *world) chunk(size int) model { return model{w.Uint64(), w.Uint64(), size} }

func (w *world) store(chunks []model) (ref bundle.Ref, table bundle.Table) {
	for _, c := range chunks {
		for i := range 8 {
			w.zeros[i] = byte(c.lead >> (8 * i))
		}
		table = table.Append(xet.Hash{}, nil, w.zeros[:c.size])
	}
	w.bundles = append(w.bundles, chunks)
	return bundle.Ref{Gen: uint64(len(w.bundles) - 1)}, table
}

// edit replaces runs of old in place. It returns the new version as far as its last new chunk, and the new chunks.
func (w *world) edit(old []model, longest int) (version, sent []model) {
	for from := 0; ; {
		start := from + w.IntN(60)
		end := start + 1 + w.IntN(longest)
		if end > len(old) {
			return version, sent
		}
		left, run := 0, []model{}
		for _, c := range old[start:end] {
			left += c.size
		}
		for left > 0 {
			size := min(xet.MinChunkLen+w.IntN(100_000), left)
			run, left = append(run, w.chunk(size)), left-size
		}
		if end-start > 1 && w.IntN(50) == 0 { // as when the old and the new chunk are both cut at the limit
			run = append([]model{w.chunk(old[start].size)}, w.chunk(old[start+1].size))
			end = start + 2
		}
		run[0].lead = old[start].lead
		version, sent, from = slices.Concat(version, old[from:start], run), append(sent, run...), end
	}
}

// Several files are edited at once, with runs that are shorter and longer than a bundle.
func TestSplicerGuessesEditsInPlace(t *testing.T) {
	const fileList, perBundle, rounds = 3, 40, 100
	var guessed, possible int
	for seed := range uint64(rounds) {
		w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), zeros: make([]byte, xet.MaxChunkLen)}
		var splicers [fileList]*splicer
		var versions [fileList][]model
		var queues [fileList][][]model
		for f := range fileList {
			old := make([]model, 1000)
			for i := range old {
				old[i] = w.chunk(xet.MinChunkLen + w.IntN(100_000))
			}
			old[0].lead = 7 // the same header
			ref, table := w.store(old)
			splicers[f] = newSplicer([]bundle.Ref{ref})
			splicers[f].addOld(files.Term{End: uint32(len(old))}, table)
			version, sent := w.edit(old, []int{3, 30, 90}[seed%3])
			versions[f], queues[f] = version, slices.Collect(slices.Chunk(sent, perBundle))
		}
		for slices.ContainsFunc(queues[:], func(q [][]model) bool { return len(q) > 0 }) {
			if f := w.IntN(fileList); len(queues[f]) > 0 {
				ref, table := w.store(queues[f][0])
				queues[f] = queues[f][1:]
				for _, s := range splicers {
					if !s.lost {
						s.addNew(ref, table)
					}
				}
			}
		}
		for f, s := range splicers {
			var guess []model
			var size int64
			for _, term := range s.guess.Terms {
				guess = append(guess, w.bundles[s.guess.Refs[term.Bundle].Gen][term.Start:term.End]...)
			}
			for _, c := range guess {
				size += int64(c.size)
			}
			if size != s.guess.Size() || size != s.at {
				t.Fatalf("seed %d: terms of %d bytes hold %d", seed, s.guess.Size(), size)
			}
			for i := 0; i < min(len(guess), len(versions[f])) && guess[i] == versions[f][i]; i++ {
				guessed++
			}
			possible += len(versions[f])
		}
	}
	t.Logf("guessed %d of %d chunks", guessed, possible)
	if guessed < possible*9/10 {
		t.Errorf("guessed only %d of %d chunks", guessed, possible)
	}
}
