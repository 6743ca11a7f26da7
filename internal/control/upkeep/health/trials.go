package health

import (
	"bytes"
	"context"
	"crypto/sha3"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// trialTerms are the times of a storage.Trial. They are in proportion to Delays.Host, and the times given below are for
// its default of an hour. A lapse is a loss that has started a trial.
type trialTerms struct{ hostLostAfter time.Duration }

// firstCheck is how long a host must keep its test pieces before a hub that is short of hosts uses it again.
// It stays short, since placement and repair may be waiting: five minutes for each lapse.
func (t trialTerms) firstCheck(lapses int) time.Duration {
	return t.hostLostAfter / 12 * time.Duration(lapses)
}

// length is how long a host must keep its test pieces to be trusted: two hours, and four times as long after each
// further lapse, up to three weeks. So a host that drops shards only after a while is soon tested for longer than that
// while.
func (t trialTerms) length(lapses int) time.Duration {
	return 2 * t.hostLostAfter << (2 * min(lapses-1, 4))
}

// forgiveEvery is the time without a loss that cancels one lapse. It is a week, so that an honest host's rare losses
// never add up.
func (t trialTerms) forgiveEvery() time.Duration { return 7 * 24 * t.hostLostAfter }

const testPieceLen = 256

// testPieces lists the pieces of a host's trial, one for each index of a shard. A host that loses a tenth of what it
// takes keeps all 30 only once in 24 trials.
func testPieces(host storage.Node) (pieces []storage.Location) {
	for i := range uint8(storage.Shards) {
		pieces = append(pieces, storage.Location{Node: host.ID, Gen: host.Trial.ID, Attempt: host.Trial.ID, Index: i})
	}
	return pieces
}

// testBytes is the content of a test piece. It follows from the name, so that any leader can check it.
func testBytes(at storage.Location) []byte {
	return sha3.SumSHAKE128([]byte(piece.NameAt(at).String()), testPieceLen)
}

// Examiner conducts the trials of hosts that have lost shards. It gives such a host some test pieces, and checks again
// and again that the host still has them. All that it must remember is in the catalog, so the next leader goes on
// where this one stops.
type Examiner struct {
	trialTerms
	tenure  *tenure.Tenure
	monitor *Monitor
	disks   *disks.Client
}

// NewExaminer returns an Examiner for the hosts that a Monitor puts on trial.
func NewExaminer(t *tenure.Tenure, m *Monitor, d *disks.Client) *Examiner {
	return &Examiner{trialTerms: m.terms, tenure: t, monitor: m, disks: d}
}

// Run conducts every trial until ctx ends. Each has its own goroutine, so that no host waits for another.
func (e *Examiner) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	stops := map[uint64]context.CancelFunc{} // by trial
	for clock.Sleep(ctx, tenure.Tick) == nil {
		running := map[uint64]bool{}
		for _, n := range e.monitor.Picture().Nodes {
			if !n.Trial.Running() {
				continue
			}
			running[n.Trial.ID] = true
			if stops[n.Trial.ID] != nil {
				continue
			}
			trial, stop := context.WithCancel(ctx)
			stops[n.Trial.ID] = stop
			work.Go(func() {
				_ = e.conduct(trial, n.Node) // it fails only when it is stopped
				<-trial.Done()
				_, _ = e.disks.DeleteCondemned(ctx, e.monitor.Picture().Node(n.ID).Node, testPieces(n.Node)) // an inventory finds what is left
			})
		}
		for id, stop := range stops {
			if !running[id] {
				stop()
				delete(stops, id)
			}
		}
	}
}

// conduct takes a trial from the stage that it has reached until the host is trusted again or loses a test piece.
//
// The time between checks doubles. Each comes with an inventory, because the shards that the host
// had before its trial still count, and may be going too.
func (e *Examiner) conduct(ctx context.Context, host storage.Node) error {
	trial := host.Trial
	advance := func(to storage.TrialStage) error {
		return e.propose(ctx, storage.AdvanceTrial{Host: host.ID, Trial: trial.ID, To: to})
	}
	e.monitor.oweInventory(host.ID)
	var earlier time.Duration // how long the host had had the pieces when this leader took over
	var err error
	if trial.Stage == storage.TrialOpened {
		err = e.withEachPiece(ctx, host, e.give)
		if err == nil {
			err = advance(storage.PiecesGiven)
		}
	} else {
		_ = e.tenure.Read(func(v *catalog.View) { earlier = v.Age(trial.Since, clock.Now()) }) // if this fails, the trial only takes longer
	}
	given, length := time.Now().Add(-earlier), e.length(trial.Lapses)
	for due := e.firstCheck(trial.Lapses); err == nil; {
		if err := clock.Sleep(ctx, due-time.Since(given)); err != nil {
			return err
		}
		kept := time.Since(given)
		e.monitor.oweInventory(host.ID)
		err = e.withEachPiece(ctx, host, e.check)
		if errors.Is(err, errNotKept) {
			slog.Warn("a sick host has not kept its test pieces", "name", host.Name, "lapses", trial.Lapses)
			return e.propose(ctx, storage.OpenTrials{Lost: testPieces(host)[:1], ForgiveEvery: e.forgiveEvery()})
		}
		if err == nil && trial.Bars() {
			trial.Stage = storage.PiecesChecked
			err = advance(storage.PiecesChecked)
		}
		if err == nil && kept >= length {
			slog.Info("a sick host has kept its test pieces, and is trusted again", "name", host.Name)
			return advance(storage.TrialOver)
		}
		due = min(2*kept, length)
	}
	return err
}

// propose sends a command until the catalog takes it.
func (e *Examiner) propose(ctx context.Context, command catalog.Command[struct{}]) error {
	return clock.Retry(ctx, clock.Forever, clock.Steady(time.Second), func() error {
		_, err := remote.Do(ctx, e.tenure.Cluster, command)
		return err
	})
}

var errNotKept = errors.New("the host has lost or damaged a test piece")

// withEachPiece makes a call for each test piece, and stops at errNotKept. It waits out any other failure: a host
// that is away or full is not judged.
func (e *Examiner) withEachPiece(ctx context.Context, host storage.Node, call func(context.Context, storage.Node, storage.Location) error) error {
	pause := clock.Doubling(tenure.Tick, e.firstCheck(1))
	for _, at := range testPieces(host) {
		var err error
		for range clock.Tries(ctx, clock.Forever, pause) {
			calling, cancel := context.WithTimeout(ctx, disks.CallTime)
			err = call(calling, e.monitor.Picture().Node(host.ID).Node, at)
			cancel()
			if err == nil || errors.Is(err, errNotKept) {
				break
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Examiner) give(ctx context.Context, host storage.Node, at storage.Location) error {
	put := piece.Put{Name: piece.NameAt(at), Len: testPieceLen, Repair: true}
	_, err := e.tenure.Stores.Put(ctx, host.Peer(), put, func(w io.Writer) error {
		_, err := w.Write(testBytes(at))
		return err
	}, nil)
	return err
}

func (e *Examiner) check(ctx context.Context, host storage.Node, at storage.Location) error {
	body, err := e.tenure.Stores.Get(ctx, host.Peer(), piece.NameAt(at), 0, testPieceLen)
	if shardio.Damaged(err) {
		return fmt.Errorf("%w: %w", errNotKept, err)
	} else if err != nil {
		return err
	}
	defer body.Close()
	got, err := io.ReadAll(body)
	if err == nil && !bytes.Equal(got, testBytes(at)) {
		return errNotKept
	}
	return err
}
