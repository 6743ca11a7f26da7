package shardio

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/format/erasure"
	"granary/internal/hedge"
	"granary/internal/piece"
)

// ErrTooFewHosts means that some shards found no host that would take them.
var ErrTooFewHosts = errors.New("too few hosts take shards")

var errOtherBoot = errors.New("the host has restarted, and the catalog does not know yet")

const (
	// putSilence is the seconds after which a silent PUT fails, even if all the others of its bundle are silent too.
	putSilence = 15.0
	// A PUT also fails once it has taken putSilence longer than it would at putSlowest bytes a second. That limit
	// stretches on a slow fleet, as does the one on reading the shard back, which counts as silence.
	putSlowest = 10 << 10
	// maxRacing is the most hosts that are being sent the same shard at one time.
	maxRacing = 3
	// reports is how many times a host of the usual speed reports on a shard, apart from a few quick reports at the
	// start. Each report wakes this process. With fewer, a host that stalls midway is noticed later.
	reports = 5
)

// Placement is what an attempt wrote.
type Placement struct {
	Receipts []storage.Receipt
	// Strays are the shards that a host or stager may have stored, but that have no receipt that counts. They are
	// condemned once the attempt is closed, and must not be deleted before that.
	Strays []storage.Location
	// Unkept are the strays whose hosts gave a receipt and then failed to return them when they were read back.
	Unkept []storage.Location
}

// Add appends what the same attempt wrote in another step.
func (p *Placement) Add(more Placement) {
	p.Receipts = append(p.Receipts, more.Receipts...)
	p.Strays = append(p.Strays, more.Strays...)
	p.Unkept = append(p.Unkept, more.Unkept...)
}

// Place codes the shards of g at indexes, or all 30 if indexes is empty, and puts each on a different host,
// evenly over the failure domains: see domains.go. A shard that is late is sent to a spare host too. A host's
// receipt counts only once the shard's last block has been read back from it.
//
// stored is the body followed by the table, and has been checked. The caller should record the Placement even if there
// is an error.
func (f *Fleet) Place(ctx context.Context, g storage.Generation, attempt uint64, stored []byte, indexes []int) (Placement, error) {
	return f.PlaceFrom(ctx, g, attempt, erasure.Checked(stored), indexes)
}

// PlaceFrom is like Place, but reads and checks the bundle while it sends the shards. If that shows the copy to be
// unusable, it fails with erasure.ErrSource.
func (f *Fleet) PlaceFrom(ctx context.Context, g storage.Generation, attempt uint64, stored io.ReaderAt, indexes []int) (Placement, error) {
	if len(indexes) == 0 {
		for i := range erasure.Shards {
			indexes = append(indexes, i)
		}
	}
	encoder, err := erasure.NewCoder(g.Ref, g.Key).NewEncoder(stored, indexes, sealingKey(g, attempt))
	if err != nil {
		return Placement{}, err
	}
	return f.place(ctx, g, attempt, indexes, encoder.WriteShard)
}

// placing is the state of one placement. It is a hedge.Race, and only the goroutine that runs it touches it.
type placing struct {
	*Fleet
	gen       storage.Generation
	coder     *erasure.Coder // checks what is read back; the encoder has its own, so a key that changes in memory is noticed
	attempt   uint64
	size      int64
	write     func(w io.Writer, index int) error
	hosts     []*candidate
	domains   domains
	evenShare int // see domains.evenShare
	domainCap int // the most shards that the catalog accepts in one domain

	open     []int        // the indexes that have no receipt yet
	sends    []*put       // the sends that are running or have succeeded
	givenUp  []*candidate // the host of each send that has failed or been overtaken
	running  int
	results  chan *put
	lastTick time.Time
	lastErr  error
	Placement
}

// put is one shard being sent to one host.
type put struct {
	*transfer
	to       *candidate
	hopeless bool  // see pack.hopeless
	sent     bool  // the whole shard was written, so the host may have kept it
	spoilt   error // why the shard could not be made, if the fault is this node's own
	err      error
}

// place puts the shards that write produces on hosts. It chooses among the hosts that are up when it starts.
func (f *Fleet) place(ctx context.Context, g storage.Generation, attempt uint64, indexes []int, write func(io.Writer, int) error) (Placement, error) {
	roster := f.roster()
	p := &placing{Fleet: f, gen: g, coder: erasure.NewCoder(g.Ref, g.Key), attempt: attempt, size: erasure.ShardLen(g.Ref), write: write,
		domainCap: roster.DomainCap, open: slices.Clone(indexes), results: make(chan *put), lastTick: time.Now()}
	f.puts.budget.Earn(len(indexes))
	f.choosing.Lock()
	p.hosts, p.domains = f.candidates(roster, g, indexes, p.size)
	p.evenShare = p.domains.evenShare(p.domainCap)
	err := p.Plan(ctx)
	f.choosing.Unlock()
	if err == nil {
		err = hedge.Run(ctx, p, p.results, tick)
	}
	for _, s := range p.sends {
		s.drop()
	}
	for p.running > 0 {
		p.settle(<-p.results)
	}
	if err != nil && len(p.open) > 0 {
		return p.Placement, fmt.Errorf("%d shards of generation %d are not placed: %w%s", len(p.open), g.Ref.Gen, err, quote(p.lastErr))
	}
	return p.Placement, nil
}

func (p *placing) Done() bool { return len(p.open) == 0 }

func (p *placing) Handle(ctx context.Context, s *put) (replan bool, _ error) {
	if ctx.Err() != nil {
		s.drop()
	}
	p.settle(s)
	return s.spoilt == nil, s.spoilt
}

// Plan starts a send for each shard that has no receipt yet, unless one of its sends is on time.
func (p *placing) Plan(ctx context.Context) error {
	now := time.Now()
	pending := false // some host may be tried again after a pause
	for _, index := range p.open {
		var worst *put
		racing, onTime, hopeless := 0, false, true
		for _, s := range p.sends {
			if s.index == index && !s.dropped {
				racing, onTime, hopeless = racing+1, onTime || !s.late, hopeless && s.hopeless
				if worst == nil || s.progress(now).done < worst.progress(now).done {
					worst = s
				}
			}
		}
		if onTime {
			continue
		}
		host, later := p.hostFor(index, hopeless, now)
		pending = pending || later
		if host != nil && (hopeless || p.puts.budget.Spend()) {
			p.send(ctx, index, host)
			if racing == maxRacing {
				worst.drop()
			}
		}
	}
	if p.running == 0 && !pending {
		return ErrTooFewHosts
	}
	return nil
}

func (p *placing) send(ctx context.Context, index int, host *candidate) {
	ctx, t := begin(ctx, p.puts, host.Name, index, p.size)
	s := &put{transfer: t, to: host}
	host.taken, p.sends, p.running = true, append(p.sends, s), p.running+1
	request := piece.Put{Name: piece.NameAt(p.location(s)), Len: p.size, Repair: p.gen.Placed, ReportEvery: p.reportEvery(t.sharing)}
	t.reportEvery = request.ReportEvery
	go func() {
		receipt, err := p.client.Put(ctx, host.Peer(), request, func(w io.Writer) error {
			err := p.write(w, index)
			s.sent = err == nil
			if errors.Is(err, erasure.ErrMemory) || errors.Is(err, erasure.ErrSource) {
				s.spoilt = err
			}
			return err
		}, func(done int64) { piece.ReportProgress(ctx, int(t.reach(done))) })
		if err == nil && receipt.Boot != host.BootID {
			// The catalog counts a receipt only if it has the boot id that the catalog knows for the host.
			err = fmt.Errorf("%s: %w", host.Name, errOtherBoot)
		}
		if err == nil {
			t.acknowledge()
			err = p.readLastBlock(ctx, p.coder, host.Peer(), request.Name)
		}
		if err != nil && errors.Is(context.Cause(ctx), errStalled) && !errors.Is(err, errStalled) {
			err = fmt.Errorf("%w: %w", errStalled, err)
		}
		s.err = err
		if err == nil {
			t.complete()
		}
		p.results <- s
	}()
}

// reportEvery is how often a host should report on a shard that shares it with that many of this process's transfers.
func (p *placing) reportEvery(sharing int) time.Duration {
	usual := time.Duration(p.puts.usualSpeed().pace * float64(p.size) * float64(sharing) * float64(time.Second))
	return min(max(usual/reports, piece.ReportsApart), time.Second)
}

// Judge notes which sends are late. It ends those that a spare has overtaken, and those that have stalled.
func (p *placing) Judge() error {
	if !punctual(&p.lastTick) {
		return nil
	}
	now := time.Now()
	all := make([]progress, len(p.sends))
	var lead [erasure.Shards]int64
	for i, s := range p.sends {
		all[i] = s.progress(now)
	}
	pack := packOf(all, p.puts.usualSpeed())
	if len(all) < smallestPack {
		pack = pack.capped(p.puts.usualSpeed())
	}
	for i, s := range p.sends {
		if s.dropped || s.ended {
			continue
		}
		s.hopeless = pack.hopeless(all[i])
		s.late = pack.late(all[i], p.size)
		if !s.late {
			lead[s.index] = max(lead[s.index], all[i].done)
		}
	}
	stretch := p.stretch()
	for i, s := range p.sends {
		switch t := all[i]; {
		case s.late && lead[s.index] > t.done:
			s.drop()
		case t.silence > putSilence && !t.readingBack || t.silence > putSilence*stretch || t.age > (putSilence+float64(p.size)/putSlowest)*stretch:
			s.cancel(errStalled)
		}
	}
	return nil
}

// settle handles a send that has ended. The first success for a shard gives its receipt, and cancels the other
// sends of that shard. After any other ending, the host must pause before it is tried again.
func (p *placing) settle(s *put) {
	p.running--
	failed := s.err != nil && !s.dropped && s.spoilt == nil
	s.score(p.puts, failed && !errors.Is(s.err, piece.ErrFull)) // a host that is full has not failed
	if at := slices.Index(p.open, s.index); s.err == nil && at >= 0 {
		p.open = slices.Delete(p.open, at, at+1)
		p.Receipts = append(p.Receipts, storage.Receipt{Node: s.to.ID, BootID: s.to.BootID, Index: uint8(s.index)})
		p.Strays = slices.DeleteFunc(p.Strays, func(l storage.Location) bool { return l == p.location(s) })
		for _, rival := range p.sends {
			if rival.index == s.index && rival != s {
				if !rival.dropped && rival.start.After(s.start) {
					p.puts.budget.Fine(budgetFine)
				}
				rival.drop()
			}
		}
		return
	}
	if s.sent {
		p.Strays = append(p.Strays, p.location(s))
	}
	if s.sent && Damaged(s.err) {
		p.Unkept = append(p.Unkept, p.location(s))
	}
	if failed {
		p.lastErr = s.err
		noteFailure(p.hosts, s.to, s.err)
	}
	p.sends = slices.DeleteFunc(p.sends, func(o *put) bool { return o == s })
	if failed || s.late {
		p.givenUp = append(p.givenUp, s.to)
	}
	s.to.taken, s.to.tries, s.to.retryAt = false, s.to.tries+1, time.Now().Add(5*tick<<s.to.tries)
	p.price(s.to, p.size, time.Now())
	if errors.Is(s.err, piece.ErrFull) || errors.Is(s.err, errOtherBoot) || Damaged(s.err) {
		s.to.tries, s.to.failed = maxHostTries, true
	}
}

func (p *placing) location(s *put) storage.Location {
	return storage.Location{Node: s.to.ID, Gen: p.gen.Ref.Gen, Attempt: p.attempt, Index: uint8(s.index)}
}
