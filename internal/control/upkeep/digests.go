package upkeep

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/parallel"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// One call for digests takes parts until it has this many, or until they should hold this many files.
const digestParts, digestFiles = 1 << 10, 1 << 17

// differingWindows yields the parts of a host that do not match the index.
//
// A part is a bucket and the numbers between it and the bucket before, and a last part takes the rest. So a
// stray shows wherever it lies, and the number of parts is not the host's to choose.
func (l *leader) differingWindows(ctx context.Context, n storage.Node) iter.Seq2[window, error] {
	return func(yield func(window, error) bool) {
		meta, err := l.meta()
		var x *index
		if err == nil {
			x, err = l.currentIndex(ctx)
		}
		if err != nil {
			yield(window{}, err)
			return
		}
		for parts := x.parts(meta.LastID + 1); len(parts) > 0; {
			var differing []piece.Range
			differing, parts, err = l.differing(ctx, n, parts)
			if err != nil {
				yield(window{}, err)
				return
			}
			for _, part := range differing {
				if !yield(l.hostWindow(ctx, n, part)) {
					return
				}
			}
		}
	}
}

// parts divides the numbers below end, so that all of a part's generations are in the bucket of its last number.
func (x *index) parts(end uint64) (parts []piece.Range) {
	var from uint64
	for _, first := range append(x.firsts(), end) {
		if to := min(first+bucketGens, end); from < to {
			parts, from = append(parts, piece.Range{FromGen: from, ToGen: to}), to
		}
	}
	return parts
}

func bucketOf(part piece.Range) uint64 { return firstInBucket(part.ToGen - 1) }

// differing checks the first of the parts, and returns those in which the host holds something else than the index says.
func (l *leader) differing(ctx context.Context, n storage.Node, parts []piece.Range) (differing, unchecked []piece.Range, _ error) {
	x, err := l.currentIndex(ctx)
	if err != nil {
		return nil, nil, err
	}
	var want []piece.Digest
	files := 0
	for len(want) < min(len(parts), digestParts) && files < digestFiles {
		sum, shards := x.digest(n.ID, bucketOf(parts[len(want)]))
		want, files = append(want, sum), files+shards
	}
	have, err := l.digests(ctx, n, parts[:len(want)], 1+files/piece.MaxBatch)
	for i, sum := range have {
		if sum != want[i] {
			differing = append(differing, parts[i])
		}
	}
	return differing, parts[len(want):], err
}

// digests asks the incarnation of the host that n describes. Its disk gets as long as for a listing of that many pages.
func (l *leader) digests(ctx context.Context, n storage.Node, parts []piece.Range, pages int) ([]piece.Digest, error) {
	var answer piece.Digests
	var unknown bool
	err := l.callWithin(ctx, n, time.Duration(pages)*callTime, func(ctx context.Context) (err error) {
		answer, err = l.stores.Digests(ctx, n.Peer(), parts)
		if unknown = rpc.Status(err) == http.StatusNotFound; unknown {
			return nil
		}
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case unknown:
		return l.digestListings(ctx, n, parts)
	case answer.Boot != n.BootID:
		return nil, errRestarted
	}
	return answer.Sums, nil
}

// digestListings makes the digests for a host of the first release. Comparing all
// its listings with the catalog would read each row once for each of its 30 hosts.
func (l *leader) digestListings(ctx context.Context, n storage.Node, parts []piece.Range) ([]piece.Digest, error) {
	sums := make([]piece.Digest, len(parts))
	return sums, parallel.For(ctx, len(parts), 4, func(ctx context.Context, i int) error {
		ctx, cancel := context.WithTimeout(ctx, windowTime)
		defer cancel()
		for page, err := range l.pages(ctx, n, parts[i]) {
			if err != nil {
				return err
			}
			sums[i] += piece.DigestOf(page.Pieces)
		}
		return nil
	})
}

// hostWindow says what to compare in a part of a host that does not match the index.
func (l *leader) hostWindow(ctx context.Context, n storage.Node, part piece.Range) (window, error) {
	w, ok, err := l.narrowWindow(ctx, n, part)
	if ok || err != nil {
		return w, err
	}
	x, err := l.currentIndex(ctx)
	if err != nil {
		return w, err
	}
	pieces, err := l.expectedOn(ctx, n.ID, part, x.gensOn(n.ID, bucketOf(part)))
	return window{Range: part, pieces: pieces}, err
}

// narrowWindow lists a part, and reads the rows only of the generations for which the host does not have exactly
// one piece. After a restore most parts of most hosts may differ, each in a few pieces, and reading
// all their rows would read the catalog 30 times.
//
// These rows are read after the listing. That is as good as before, since they and the pieces that are left out must add
// up to the digest that the index had before the listing. If they do not, a piece that was left out may be wrong,
// so all rows are read. If those do not add up either, the catalog has changed meanwhile, and it reports false.
func (l *leader) narrowWindow(ctx context.Context, n storage.Node, part piece.Range) (_ window, ok bool, _ error) {
	x, err := l.currentIndex(ctx)
	if err != nil {
		return window{}, false, err
	}
	first := bucketOf(part)
	before := x.holding(n.ID, first)
	var have []piece.Info
	listing, cancel := context.WithTimeout(ctx, windowTime)
	defer cancel()
	for page, err := range l.pages(listing, n, part) {
		if have = append(have, page.Pieces...); err != nil || len(have) > len(before.sound)+piece.MaxBatch {
			return window{}, false, err
		}
	}

	matched, unmatched, doubtful := before.pairWith(have, first)
	want, err := l.expectedOn(ctx, n.ID, part, gensAt(first, doubtful, before.missing))
	if err != nil || matched+digestOfSound(want) == before.digest {
		return window{part, want, &piece.ListPage{Pieces: unmatched}}, err == nil, err
	}
	want, err = l.expectedOn(ctx, n.ID, part, gensAt(first, before.sound, before.missing))
	return window{part, want, &piece.ListPage{Pieces: have}}, digestOfSound(want) == before.digest, err
}

// pairWith finds the generations for which both the index and a host's listing have exactly one piece. It returns
// the digest of those pieces, the rest of the listing, and the offsets of the index's other generations.
func (h holding) pairWith(have []piece.Info, first uint64) (matched piece.Digest, unmatched []piece.Info, doubtful []uint16) {
	for _, offset := range h.sound {
		gen := first + uint64(offset)
		for len(have) > 0 && have[0].Name.Gen < gen {
			unmatched, have = append(unmatched, have[0]), have[1:]
		}
		_, alsoMissing := slices.BinarySearch(h.missing, offset)
		if len(have) > 0 && have[0].Name.Gen == gen && (len(have) == 1 || have[1].Name.Gen != gen) && !alsoMissing {
			matched, have = matched+have[0].Digest(), have[1:]
		} else {
			doubtful = append(doubtful, offset)
		}
	}
	return matched, append(unmatched, have...), doubtful
}

// digestOfSound is the digest of the pieces that are not marked missing.
func digestOfSound(pieces []expected) (sum piece.Digest) {
	for _, p := range pieces {
		if !p.missing {
			sum += piece.Info{Name: p.name, Size: p.size}.Digest()
		}
	}
	return sum
}

// expectedOn reads what the catalog lists of these generations on a host, within one part.
func (l *leader) expectedOn(ctx context.Context, host catalog.NodeID, part piece.Range, gens []uint64) (pieces []expected, _ error) {
	err := l.readGens(ctx, gens, func(_ *catalog.View, g *storage.Generation) {
		for at, listed := range g.Pieces() {
			if at.Node == host && at.Gen < part.ToGen {
				pieces = append(pieces, expect(g, at, listed))
			}
		}
	})
	return pieces, err
}
