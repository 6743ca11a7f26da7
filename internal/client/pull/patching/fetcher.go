// Package patching fetches weight files as differences from files that this machine has already, which are called bases.
//
// The hub says which files are worth patching, and cuts them into pieces: see package pullpatch. This package fetches
// the pieces and decodes them, and package assemble hashes and writes the result. Whatever is still missing
// afterwards, for any reason, is fetched as plain parts.
package patching

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"path/filepath"
	"slices"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/parts"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
)

// Hub is what this package needs of a hubcall.Client.
type Hub interface {
	Plans(ctx context.Context, ask pullpatch.Ask, sizes []int64) (pullpatch.Answer, error)
	Patch(ctx context.Context, file string, req patch.Request) ([]byte, error)
}

// Fetcher is a parts.Fetcher for the set Plain, whose parts are the files' own bytes and not patches. It uses Next
// twice: to fetch pieces of patches, and then to fetch the parts that those do not give.
type Fetcher struct {
	Plans  *Plans
	Plain  *assemble.Set
	Next   parts.Fetcher
	Shared bool // Next serves peers, so pieces are saved for them
	Spools *Spools
	// Spare is how many bytes of the disk the saved pieces may take.
	Spare int64
	Say   func(message string)

	tried bool
}

// Fetch uses patches only the first time that it is called.
func (f *Fetcher) Fetch(ctx context.Context, plain parts.Set) (parts.Received, error) {
	var patched parts.Received
	if !f.tried && len(plain.Wanted()) > 0 {
		var err error
		patched, err = f.fetchPieces(ctx)
		if ctx.Err() != nil {
			return patched, context.Cause(ctx)
		} else if err != nil {
			f.Say("Going on without patches: " + err.Error())
		}
	}
	f.tried = true
	rest, err := f.Next.Fetch(ctx, plain)
	return parts.Received{Hub: patched.Hub + rest.Hub, Peers: patched.Peers + rest.Peers}, err
}

func (f *Fetcher) fetchPieces(ctx context.Context) (total parts.Received, _ error) {
	for _, b := range f.Plans.batches {
		received, err := f.fetchBatch(ctx, b)
		total.Hub, total.Peers = total.Hub+received.Hub, total.Peers+received.Peers
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

func (f *Fetcher) fetchBatch(ctx context.Context, b *batch) (none parts.Received, _ error) {
	answer, err := b.answer()
	if err != nil {
		return none, err
	}
	s := f.newSet(b, answer)
	if len(s.Wanted()) == 0 {
		return none, nil
	}
	s.spool = f.Spools.add(filepath.Dir(b.files[0].DraftPath()))
	received, err := f.Next.Fetch(ctx, s)
	for _, i := range s.Wanted() {
		s.pieces[i].stretch.Abandon()
	}
	return received, err
}

// newSet returns the set of pieces. The pieces and the set's id depend only on the plans, not on which parts are here
// already. A pull that is resumed therefore joins the same swarm as its peers.
func (f *Fetcher) newSet(b *batch, answer pullpatch.Answer) *set {
	s, id := &set{Fetcher: f, bases: b.bases, signers: answer.Signers}, sha256.New()
	revealed := map[string]bool{} // the files whose bytes the pieces reveal, by SHA-256
	id.Write([]byte("pieces 1"))
	for i, plan := range answer.Plans {
		file := b.files[i]
		var pieces []*piece
		var ranges []assemble.Range
		for _, r := range plan.Pieces() {
			if len(r.Bases()) == 0 {
				continue
			}
			for _, sum := range append(r.Bases(), file.SHA256) {
				revealed[sum] = true
			}
			id.Write([]byte("\n" + file.SHA256 + r.Query()))
			pieces = append(pieces, &piece{file: file.SHA256, request: r, group: i / assemble.MostFilesAtOnce})
			ranges = append(ranges, assemble.Range{From: r[0].Offset, To: r[len(r)-1].End()})
		}
		if len(pieces) > 0 && b.bases.fit(plan) {
			for n, stretch := range f.Plain.Expect(file, ranges) {
				pieces[n].stretch = stretch
			}
		}
		s.pieces = append(s.pieces, pieces...)
	}
	// Pieces are fetched roughly in this order, which is the one in which they are applied.
	slices.SortStableFunc(s.pieces, func(a, b *piece) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.request[0].Offset, b.request[0].Offset))
	})
	s.id, s.files = [32]byte(id.Sum(nil)), slices.Sorted(maps.Keys(revealed))
	return s
}
