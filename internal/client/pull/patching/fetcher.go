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
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/parts"
	"granary/internal/format/pullpatch"
	"granary/internal/parallel"
)

// Hub is what this package needs of a hubcall.Client.
type Hub interface {
	Plans(ctx context.Context, ask pullpatch.Ask, sizes []int64, steps int) (pullpatch.Answer, error)
	Pieces(ctx context.Context, list pullpatch.List) ([]byte, error)
}

// Fetcher fetches the pieces of some plans, once.
type Fetcher struct {
	Plans   *Plans
	Next    parts.Fetcher
	Shared  bool // Next serves peers, so pieces are saved for them
	Spools  *Spools
	Density *Density
	// Ready is as in assemble.Patching.Run, and may be called again. It returns how many bytes of the disk the saved pieces may take.
	Ready   func() (spare int64, _ error)
	Fetched func() // if set, is called once all the pieces have come
	Say     func(message string)
	// Live, if set, gives the files in memory on which an Attempt may try its pieces.
	Live func(sum string) assemble.Live

	window            *window
	spooled, inMemory atomic.Int64
}

// Fetch fetches and applies the pieces that are needed. If the hub or the peers fail, it says so and leaves the rest undone. Its
// errors are those of the disk and of Ready.
func (f *Fetcher) Fetch(ctx context.Context, into *assemble.Patching) (total parts.Received, _ error) {
	f.window = newWindow(f.Density)
	var sets []*set
	for _, b := range f.Plans.batches {
		answer, err := b.answer()
		if err != nil {
			f.giveUp(ctx, err)
			continue
		}
		sets = append(sets, f.newSets(b, answer, into)...)
	}
	for i, s := range sets {
		s.earlier, s.fetched = sets[:i], make(chan struct{})
	}
	var mu sync.Mutex
	ready := func() error {
		_, err := f.Ready()
		return err
	}
	err := into.Run(ctx, ready, func(ctx context.Context) bool {
		// A piece may wait for one of an earlier step, whose set is earlier in the list and so has begun.
		err := parallel.For(ctx, len(sets), pullpatch.MostSteps, func(ctx context.Context, i int) error {
			sets[i].ended = ctx.Done()
			defer close(sets[i].fetched)
			received, err := f.Next.Fetch(ctx, sets[i])
			mu.Lock()
			defer mu.Unlock()
			total.Hub, total.Peers = total.Hub+received.Hub, total.Peers+received.Peers
			return err
		})
		if err != nil {
			f.giveUp(ctx, err)
		} else if len(f.Plans.batches) > 0 && f.Fetched != nil {
			f.Fetched()
		}
		return err == nil
	})
	return total, err
}

func (f *Fetcher) giveUp(ctx context.Context, err error) {
	if ctx.Err() == nil {
		f.Say("Going on without patches: " + err.Error())
	}
}

// newSets returns the sets that have a piece which is needed: one for each step, the oldest first.
func (f *Fetcher) newSets(b *batch, answer pullpatch.Answer, into *assemble.Patching) (sets []*set) {
	var byAge [pullpatch.MostSteps][]*piece // the last step's first
	for i, plan := range answer.Plans {
		if len(plan.Ends) == 0 {
			continue
		}
		steps := plan.Steps(b.files[i].SHA256)
		pieces, expected := make([][]*piece, len(steps)), make([]assemble.Step, len(steps))
		owners := make([][]*piece, len(steps)) // of each range that is expected
		for n, step := range steps {
			expected[n].SHA256 = step.SHA256
			for _, r := range step.Pieces() {
				if len(r.Bases()) == 0 && !step.IsAsPushed() {
					continue // The hub would have to code what it can send plain.
				}
				p := &piece{Named: pullpatch.Named{File: step.SHA256, Request: r}, group: i / assemble.MostFilesAtOnce}
				pieces[n] = append(pieces[n], p)
				for _, lacking := range b.files[i].Lacks(assemble.Range{From: r[0].Offset, To: r[len(r)-1].End()}) {
					expected[n].Ranges, owners[n] = append(expected[n].Ranges, lacking), append(owners[n], p)
				}
			}
		}
		if b.bases.fit(plan) {
			stretches := into.Expect(b.files[i], expected)
			for n := range steps {
				for k, p := range owners[n] {
					if stretches[n][k] != nil {
						p.stretches = append(p.stretches, stretches[n][k])
					}
				}
			}
		}
		for n := range steps {
			byAge[len(steps)-1-n] = append(byAge[len(steps)-1-n], pieces[n]...)
		}
	}
	for _, pieces := range slices.Backward(byAge[:]) {
		if slices.ContainsFunc(pieces, (*piece).isNeeded) {
			s := f.newSet(pieces, answer.TakesLists)
			s.bases, s.signers, s.isBehind = b.bases, answer.Signers, len(byAge[1]) > 0
			s.spool = f.Spools.add(filepath.Dir(b.files[0].DraftPath()))
			sets = append(sets, s)
		}
	}
	return sets
}

// newSet returns the set of one step's pieces. Its parts and its id depend only on the plans, not on which pieces are needed or
// which other steps are taken. A pull that is resumed or is behind therefore joins the same swarm as its peers.
func (f *Fetcher) newSet(pieces []*piece, takesLists bool) *set {
	// Pieces are fetched roughly in this order, which is the one in which their hashes are joined.
	slices.SortStableFunc(pieces, func(a, b *piece) int {
		return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.Request[0].Offset, b.Request[0].Offset))
	})
	// Many small pieces are joined into lists, of which there remain enough to share among the servers of a site.
	const fewestParts = 32
	var all pullpatch.List
	for _, p := range pieces {
		all = append(all, p.Named)
	}
	longest := min(all.Len()/fewestParts, pullpatch.MaxListedData)
	s, id := &set{Fetcher: f}, sha256.New()
	id.Write([]byte("pieces 2"))
	for from, to := 0, 1; from < len(all); to++ {
		if takesLists && to < len(all) && to-from < pullpatch.MostListed && all[from:to+1].Len() <= longest {
			continue
		}
		s.parts = append(s.parts, &part{list: all[from:to], pieces: pieces[from:to]})
		for ; from < to; from++ {
			id.Write([]byte("\n" + all[from].String()))
		}
		id.Write([]byte("\n"))
	}
	s.id, s.files = [32]byte(id.Sum(nil)), slices.Compact(slices.Sorted(slices.Values(all.Files())))
	return s
}
