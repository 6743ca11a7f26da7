package piece

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"granary/internal/parallel"
	"granary/internal/rpc"
)

// Digest sums up the names and sizes of a set of pieces. It is the sum of the single pieces' digests, so pieces can
// be added or taken away in any order. It is meant to find accidents only, since a host that lies could just as
// well lie in a full listing.
type Digest uint64

// Digest returns the digest of one piece. Nodes compare digests, so every release must compute the same.
func (p Info) Digest() Digest {
	var b [25]byte
	binary.BigEndian.PutUint64(b[0:], p.Name.Gen)
	binary.BigEndian.PutUint64(b[8:], p.Name.Attempt)
	binary.BigEndian.PutUint64(b[16:], uint64(p.Size))
	b[24] = p.Name.Index
	return Digest(xxhash.Sum64(b[:]))
}

// Digests has a digest for each of the ranges that were asked for.
type Digests struct {
	Boot uint64
	Sums []Digest
}

// DigestMethod calls Store.Digests.
const DigestMethod rpc.Method[[]Range, Digests] = "/v1/digests"

// Digests returns, for each range, the digest of the pieces that a full listing of it would show. It ignores the
// ranges' limits. It reads the disk every time, because files can vanish under a running store.
func (s *Store) Digests(ctx context.Context, ranges []Range) (Digests, error) {
	return digests(ctx, s, ranges)
}

func digests(ctx context.Context, s backend, ranges []Range) (Digests, error) {
	type part struct {
		of     int
		bucket uint64
	}
	sums := make([]atomic.Uint64, len(ranges))
	boot, err := s.inOneIncarnation(ctx, func(buckets []uint64) error {
		var parts []part
		for i, r := range ranges {
			at, _ := slices.BinarySearch(buckets, r.FromGen>>bucketBits)
			for ; at < len(buckets) && buckets[at]<<bucketBits < r.ToGen; at++ {
				parts = append(parts, part{i, buckets[at]})
			}
		}
		return parallel.For(ctx, len(parts), scansAtOnce, func(ctx context.Context, i int) error {
			pieces, err := s.scan(ctx, parts[i].bucket, ranges[parts[i].of], math.MaxInt)
			sums[parts[i].of].Add(uint64(DigestOf(pieces)))
			return err
		})
	})
	out := Digests{Boot: boot}
	for i := range sums {
		out.Sums = append(out.Sums, Digest(sums[i].Load()))
	}
	return out, err
}

// DigestOf is the digest of all the pieces.
func DigestOf(pieces []Info) (sum Digest) {
	for _, p := range pieces {
		sum += p.Digest()
	}
	return sum
}

// Digests calls Store.Digests.
func (c Client) Digests(ctx context.Context, peer rpc.Peer, ranges []Range) (Digests, error) {
	d, err := call(ctx, c, peer, DigestMethod, ranges, maxSmallReply+9*int64(len(ranges)))
	if err == nil && len(d.Sums) != len(ranges) {
		return Digests{}, fmt.Errorf("%s sent %d digests for %d ranges", peer.Name, len(d.Sums), len(ranges))
	}
	return d, err
}
