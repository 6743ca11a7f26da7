package verify

import (
	"context"
	"iter"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/shardindex"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/piece"
)

// One call for digests takes parts until it has digestParts of them, or until they should have digestFiles files.
const digestParts, digestFiles = 1 << 10, 1 << 17

// hostDigests finds the parts of a host's disk that differ from the index, by comparing their digests.
// Only those parts have to be listed, and only their rows read from the catalog.
type hostDigests struct {
	tenure *tenure.Tenure
	disks  *disks.Client
	index  *shardindex.Index
}

// differingWindows yields a window for each part of a host that does not match the index.
//
// A part covers one bucket and the unused numbers just below it, and a last part covers the numbers above all buckets.
// So a stray shows wherever it lies, and the host cannot choose how many parts there are.
func (d *hostDigests) differingWindows(ctx context.Context, n storage.Node) iter.Seq2[window, error] {
	return func(yield func(window, error) bool) {
		meta, err := d.tenure.Meta()
		if err == nil {
			err = d.index.CatchUp(ctx)
		}
		if err != nil {
			yield(window{}, err)
			return
		}
		for parts := d.parts(meta.LastID + 1); len(parts) > 0; {
			var differing []piece.Range
			differing, parts, err = d.differing(ctx, n, parts)
			if err != nil {
				yield(window{}, err)
				return
			}
			for _, part := range differing {
				if !yield(d.hostWindow(ctx, n, part)) {
					return
				}
			}
		}
	}
}

// parts divides the generation numbers below end into the ranges that differingWindows describes. Each range has
// generations only in the bucket of its last number.
func (d *hostDigests) parts(end uint64) (parts []piece.Range) {
	var from uint64
	for _, first := range append(d.index.Buckets(), end) {
		if to := min(first+shardindex.BucketGens, end); from < to {
			parts, from = append(parts, piece.Range{FromGen: from, ToGen: to}), to
		}
	}
	return parts
}

func bucketOf(part piece.Range) uint64 { return shardindex.FirstInBucket(part.ToGen - 1) }

// differing checks as many of the parts as fit in one call. It returns those in which the host has something other than
// the index says, and the parts that are still to be checked.
func (d *hostDigests) differing(ctx context.Context, n storage.Node, parts []piece.Range) (differing, unchecked []piece.Range, _ error) {
	if err := d.index.CatchUp(ctx); err != nil {
		return nil, nil, err
	}
	var buckets []uint64
	for _, part := range parts[:min(len(parts), digestParts)] {
		buckets = append(buckets, bucketOf(part))
	}
	want, files := d.index.Digests(n.ID, buckets, digestFiles)
	have, err := d.digests(ctx, n, parts[:len(want)], 1+files/piece.MaxBatch)
	for i, sum := range have {
		if sum != want[i] {
			differing = append(differing, parts[i])
		}
	}
	return differing, parts[len(want):], err
}

// digests asks a host for the digests of some parts. Its disk gets as long as it would for a listing of that many
// pages. It fails if the host has restarted since the record n was made.
func (d *hostDigests) digests(ctx context.Context, n storage.Node, parts []piece.Range, pages int) ([]piece.Digest, error) {
	var answer piece.Digests
	err := d.disks.CallForListing(ctx, n, time.Duration(pages)*disks.CallTime, func(ctx context.Context) (err error) {
		answer, err = d.tenure.Stores.Digests(ctx, n.Peer(), parts)
		return err
	})
	switch {
	case err != nil:
		return nil, err
	case answer.Boot != n.BootID:
		return nil, disks.ErrRestarted
	}
	return answer.Sums, nil
}

// hostWindow says what to compare in a part of a host that does not match the index.
func (d *hostDigests) hostWindow(ctx context.Context, n storage.Node, part piece.Range) (window, error) {
	w, ok, err := d.narrowWindow(ctx, n, part)
	if ok || err != nil {
		return w, err
	}
	if err := d.index.CatchUp(ctx); err != nil {
		return w, err
	}
	pieces, err := d.expectedOn(ctx, n.ID, part, d.index.GensOn(n.ID, bucketOf(part)))
	return window{Range: part, pieces: pieces}, err
}

// narrowWindow lists a part, and reads the rows only of the generations for which the host does not have exactly one
// piece. After a restore most parts of most hosts may differ, each in a few pieces, and reading all their rows would
// read the catalog 30 times.
//
// Unlike those of other windows, these rows are read after the listing. That is safe because of a check: together with
// the pieces that were left out, they must add up to the digest that the index had before the listing. If they do not,
// a piece that was left out may be wrong, so all of the part's rows are read. If those do not add up either, the
// catalog has changed meanwhile, and it reports false.
func (d *hostDigests) narrowWindow(ctx context.Context, n storage.Node, part piece.Range) (_ window, ok bool, _ error) {
	if err := d.index.CatchUp(ctx); err != nil {
		return window{}, false, err
	}
	first := bucketOf(part)
	before := d.index.ShardsOn(n.ID, first)
	var have []piece.Info
	listing, cancel := context.WithTimeout(ctx, disks.ListTime)
	defer cancel()
	for page, err := range d.disks.Pages(listing, n, part) {
		have = append(have, page.Pieces...)
		if err != nil || len(have) > len(before.Sound)+piece.MaxBatch {
			return window{}, false, err
		}
	}

	matched, unmatched, doubtful := pairUp(before, have, first)
	want, err := d.expectedOn(ctx, n.ID, part, shardindex.GensAt(first, doubtful, before.Missing))
	if err != nil || matched+digestOfSound(want) == before.Digest {
		return window{part, want, &piece.ListPage{Pieces: unmatched}}, err == nil, err
	}
	want, err = d.expectedOn(ctx, n.ID, part, shardindex.GensAt(first, before.Sound, before.Missing))
	return window{part, want, &piece.ListPage{Pieces: have}}, digestOfSound(want) == before.Digest, err
}

// pairUp finds the generations for which both the index and a host's listing have exactly one piece. It returns
// the digest of those pieces, the rest of the listing, and the offsets of the index's other generations.
func pairUp(h shardindex.HostShards, have []piece.Info, first uint64) (matched piece.Digest, unmatched []piece.Info, doubtful []uint16) {
	for _, offset := range h.Sound {
		gen := first + uint64(offset)
		for len(have) > 0 && have[0].Name.Gen < gen {
			unmatched, have = append(unmatched, have[0]), have[1:]
		}
		_, alsoMissing := slices.BinarySearch(h.Missing, offset)
		if len(have) > 0 && have[0].Name.Gen == gen && (len(have) == 1 || have[1].Name.Gen != gen) && !alsoMissing {
			matched, have = matched+have[0].Digest(), have[1:]
		} else {
			doubtful = append(doubtful, offset)
		}
	}
	return matched, append(unmatched, have...), doubtful
}

// digestOfSound is the digest of the pieces that are not marked missing.
func digestOfSound(pieces []disks.Expected) (sum piece.Digest) {
	for _, p := range pieces {
		if !p.Missing {
			sum += piece.Info{Name: p.Name, Size: p.Size}.Digest()
		}
	}
	return sum
}

// expectedOn reads what the catalog lists of these generations on a host, within one part.
func (d *hostDigests) expectedOn(ctx context.Context, host catalog.NodeID, part piece.Range, gens []uint64) (pieces []disks.Expected, _ error) {
	err := d.tenure.ReadGenerations(ctx, gens, func(_ *catalog.View, g *storage.Generation) {
		for at, listed := range g.Pieces() {
			if at.Node == host && at.Gen < part.ToGen {
				pieces = append(pieces, disks.Expect(g, at, listed))
			}
		}
	})
	return pieces, err
}
