package patching

// This file fetches the pieces of a push that has not been committed yet, and applies them to the spares. Those of
// a file that has no spare are held until the commit.

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"granary/internal/client/pull/assemble"
	"granary/internal/client/pull/spare"
	"granary/internal/format/patch"
	"granary/internal/format/pullpatch"
)

// Attempt is the early pieces of one push: see early.go in package pullpatch. It is a parts.Growing, with a part for each slot of
// each file. A nil Attempt has no pieces.
type Attempt struct {
	*set
	Name     string
	files    map[string]earlyFile // by the SHA-256 of their base
	received atomic.Int64
	cancel   func()

	mu       sync.Mutex
	unsought []int         // the parts that More has yet to return
	isSealed bool          // no more will be added
	grown    chan struct{} // is sent to when one of those two changes
}

type earlyFile struct {
	*assemble.Early
	firstPart int
}

// BeginAttempt fetches and applies pieces as they are added, until End. It needs f's Next, Shared, Spools, Density and Ready. live must be
// the same on all the servers of a fleet, and spares has the spare of each, or nil. Pieces are saved for peers in dir.
func BeginAttempt(f *Fetcher, hub Hub, name string, signers []ed25519.PublicKey, live []spare.Original, spares []*spare.File, dir string) *Attempt {
	ctx, cancel := context.WithCancel(context.Background())
	f.Plans, f.window = &Plans{hub: hub}, newWindow(f.Density)
	a := &Attempt{Name: name, files: map[string]earlyFile{}, cancel: cancel, grown: make(chan struct{}, 1),
		set: &set{Fetcher: f, bases: bases{}, signers: signers, spool: f.Spools.add(dir), ended: ctx.Done()}}
	cores, rehearsal := semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0))), &assemble.Rehearsal{}
	for i, o := range live {
		if _, isTwin := a.files[o.SHA256]; isTwin {
			continue
		}
		a.files[o.SHA256], a.bases[o.SHA256] = earlyFile{assemble.NewEarly(spares[i], o.Size, cores), len(a.parts)}, o.Path
		if f.Live != nil {
			a.files[o.SHA256].Rehearse(rehearsal, f.Live(o.SHA256), o.SHA256)
		}
		a.set.files = append(a.set.files, o.SHA256)
		for range o.Size/pullpatch.EarlySlotLen + 1 {
			a.parts = append(a.parts, &part{})
		}
	}
	a.id = sha256.Sum256(fmt.Append(nil, "early pieces 1", name, a.set.files))
	go func() {
		if _, err := f.Next.Fetch(ctx, a); err != nil {
			a.End()
		}
	}()
	return a
}

// Add adds pieces that the hub has named. It ignores those that it has already, and those that lie outside their base.
func (a *Attempt) Add(pieces []patch.Request) {
	a.grow(func() {
		for _, r := range pieces {
			file := a.files[r.Bases()[0]]
			if a.isSealed || r[len(r)-1].End() > file.Size {
				continue
			}
			i := file.firstPart + int(r[0].Offset/pullpatch.EarlySlotLen)
			if a.parts[i].list != nil {
				continue
			}
			p := &piece{Named: pullpatch.Named{File: a.Name, Request: r}}
			for _, whole := range unbroken(r) {
				if s := file.Expect(whole); s != nil {
					p.stretches = append(p.stretches, s)
				}
			}
			a.parts[i].list, a.parts[i].pieces, a.unsought = pullpatch.List{p.Named}, []*piece{p}, append(a.unsought, i)
		}
	})
}

// unbroken returns the ranges of a request.
func unbroken(r patch.Request) (ranges []assemble.Range) {
	for _, s := range r {
		if last := len(ranges) - 1; last >= 0 && ranges[last].To == s.Offset {
			ranges[last].To = s.End()
		} else {
			ranges = append(ranges, assemble.Range{From: s.Offset, To: s.End()})
		}
	}
	return ranges
}

// Seal ignores the pieces that are added from now on. The others still come.
func (a *Attempt) Seal() {
	if a != nil {
		a.grow(func() { a.isSealed = true })
	}
}

func (a *Attempt) grow(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	change()
	select {
	case a.grown <- struct{}{}:
	default:
	}
}

// More implements parts.Growing.
func (a *Attempt) More(ctx context.Context) (wanted []int, ok bool) {
	for {
		a.mu.Lock()
		wanted, a.unsought, ok = a.unsought, nil, !a.isSealed
		a.mu.Unlock()
		if len(wanted) > 0 || !ok {
			return wanted, len(wanted) > 0
		}
		select {
		case <-a.grown:
		case <-ctx.Done():
			return nil, false
		}
	}
}

func (a *Attempt) Wanted() []int { return nil }
func (a *Attempt) Size(int) int  { return pullpatch.MaxWireLen(patch.MaxRecordLen) }

func (a *Attempt) Put(i int, wire []byte) error {
	err := a.set.Put(i, wire)
	if err == nil {
		a.received.Add(int64(len(wire)))
	}
	return err
}

// FromHub does without a piece that the hub does not give, since that can still come after the commit.
func (a *Attempt) FromHub(ctx context.Context, i int) (int64, error) {
	n, err := a.set.FromHub(ctx, i)
	a.received.Add(n)
	if err != nil && ctx.Err() == nil {
		a.parts[i].giveUp()
		return n, nil
	}
	return n, err
}

func (p *part) isHeld() bool {
	return slices.ContainsFunc(p.pieces[0].stretches, (*assemble.Stretch).IsHeld)
}

// giveUp is for an attempt's part.
func (p *part) giveUp() {
	for _, s := range p.pieces[0].stretches {
		s.GiveUp()
	}
}

// Received is the length of the pieces that have come.
func (a *Attempt) Received() int64 {
	return a.received.Load()
}

// Offer has each file adopt the stretches for its base, if the plans give it from that alone in one step. They must be AsPushed.
// Pieces that are only held may be applied to the server's one copy, so the hub must have confirmed them.
func (a *Attempt) Offer(plans *Plans, confirmed pullpatch.Confirmed) (anyHas bool) {
	if a == nil {
		return false
	}
	untaken := maps.Clone(a.files)
	for _, b := range plans.batches {
		answer, _ := b.answer()
		for i, plan := range answer.Plans {
			bases := patch.Request(plan.Segments).Bases()
			if len(bases) != 1 || len(plan.Earlier) > 0 {
				continue
			}
			file, isUntaken := untaken[bases[0]]
			if isUntaken && file.Size == b.files[i].Size && (file.Spare != nil || slices.Contains(confirmed[a.Name], pullpatch.ShortName(bases[0]))) {
				b.files[i].Adopt(file.Early)
				delete(untaken, bases[0])
			}
		}
	}
	return len(untaken) < len(a.files)
}

// KeepTo stops writing to every spare, except where that is the draft of one of these files, which has adopted its stretches.
func (a *Attempt) KeepTo(files []*assemble.File) {
	if a == nil {
		return
	}
	for _, file := range a.files {
		goesOn := func(f *assemble.File) bool {
			return (file.Spare == nil || f.Spare == file.Spare) && f.HasAdopted(file.Early)
		}
		if !slices.ContainsFunc(files, goesOn) {
			file.Stop()
		}
	}
}

// End stops fetching and writing. What has been fetched is still served to peers, if that is all.
func (a *Attempt) End() {
	if a != nil {
		a.cancel()
		a.KeepTo(nil)
	}
}
