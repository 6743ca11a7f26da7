package upkeep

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
	"granary/internal/piece"
	"granary/internal/shardio"
)

// trialTerms are the times of a storage.Trial. They all follow from HostLostAfter, which is an hour by default.
type trialTerms struct{ hostLostAfter time.Duration }

// firstCheck is how long a host must keep its test pieces before a hub that is short of hosts uses it again.
// It stays short, since placement and repair may be waiting: five minutes for each lapse.
func (t trialTerms) firstCheck(lapses int) time.Duration {
	return t.hostLostAfter / 12 * time.Duration(lapses)
}

// length is how long it must keep them to be trusted: two hours, and four times as long after each further
// lapse, up to three weeks. So a host that keeps shards for a while is soon asked to keep them for longer than that.
func (t trialTerms) length(lapses int) time.Duration {
	return 2 * t.hostLostAfter << (2 * min(lapses-1, 4))
}

// forgiveEvery is a week, so that an honest host's rare losses never add up.
func (t trialTerms) forgiveEvery() time.Duration { return 7 * 24 * t.hostLostAfter }

const testPieceLen = 256

// testPieces has one piece for each index of a shard. A host that loses a tenth of what it takes keeps all 30 once in 24 trials.
func testPieces(host storage.Node) (pieces []storage.Location) {
	for i := range uint8(storage.Shards) {
		pieces = append(pieces, storage.Location{Node: host.ID, Gen: host.Trial.ID, Attempt: host.Trial.ID, Index: i})
	}
	return pieces
}

// testBytes is what a test piece holds. It follows from the name, so that any leader can check it.
func testBytes(at storage.Location) []byte {
	return sha3.SumSHAKE128([]byte(piece.NameAt(at).String()), testPieceLen)
}

// examiner conducts the trials of hosts that have lost shards. All that it must remember is in the catalog.
type examiner struct {
	trialTerms
	cluster *remote.Client
	stores  piece.Client
	read    func(func(*catalog.View)) error
	picture func() *picture
	relist  func(catalog.NodeID) // asks for an inventory of the host
	discard func(context.Context, storage.Node, []storage.Location) (int, error)
}

func newExaminer(l *leader) *examiner {
	return &examiner{trialTerms: trialTerms{l.HostLostAfter}, cluster: l.Cluster, stores: l.stores, read: l.read, picture: l.picture.Load,
		relist:  func(id catalog.NodeID) { l.withVitals(id, func(n *vitals) { n.owesList = true }) },
		discard: l.deleteCondemned}
}

// run conducts every trial until ctx ends. Each has its own goroutine, so that no host waits for another.
func (e *examiner) run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	stops := map[uint64]context.CancelFunc{} // by trial
	for clock.Sleep(ctx, tick) == nil {
		running := map[uint64]bool{}
		for _, n := range e.picture().nodes {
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
				_, _ = e.discard(ctx, e.picture().node(n.ID).Node, testPieces(n.Node)) // an inventory finds what is left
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

// conduct takes a trial from the stage that it has reached until the host passes or fails.
//
// The time between checks doubles. Each comes with an inventory, because the shards that the host
// had before its trial still count, and may be going too.
func (e *examiner) conduct(ctx context.Context, host storage.Node) error {
	trial := host.Trial
	advance := func(to storage.TrialStage) error {
		return e.propose(ctx, storage.AdvanceTrial{Host: host.ID, Trial: trial.ID, To: to})
	}
	e.relist(host.ID)
	var earlier time.Duration // how long the host had had the pieces when this leader took over
	var err error
	if trial.Stage == storage.TrialOpened {
		if err = e.withEachPiece(ctx, host, e.give); err == nil {
			err = advance(storage.PiecesGiven)
		}
	} else {
		_ = e.read(func(v *catalog.View) { earlier = v.Age(trial.Since, clock.Now()) }) // without it the trial is only longer
	}
	given, length := time.Now().Add(-earlier), e.length(trial.Lapses)
	for due := e.firstCheck(trial.Lapses); err == nil; {
		if err := clock.Sleep(ctx, due-time.Since(given)); err != nil {
			return err
		}
		kept := time.Since(given)
		e.relist(host.ID)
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
func (e *examiner) propose(ctx context.Context, command catalog.Command[struct{}]) error {
	return clock.Retry(ctx, clock.Forever, clock.Steady(time.Second), func() error {
		_, err := remote.Do(ctx, e.cluster, command)
		return err
	})
}

var errNotKept = errors.New("the host has lost or damaged a test piece")

// withEachPiece makes a call for each test piece, and stops at errNotKept. It waits out any other failure: a host
// that is away or full neither passes nor fails.
func (e *examiner) withEachPiece(ctx context.Context, host storage.Node, call func(context.Context, storage.Node, storage.Location) error) error {
	pause := clock.Doubling(tick, e.firstCheck(1))
	for _, at := range testPieces(host) {
		var err error
		for range clock.Tries(ctx, clock.Forever, pause) {
			calling, cancel := context.WithTimeout(ctx, callTime)
			err = call(calling, e.picture().node(host.ID).Node, at)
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

func (e *examiner) give(ctx context.Context, host storage.Node, at storage.Location) error {
	put := piece.Put{Name: piece.NameAt(at), Len: testPieceLen, Repair: true}
	_, err := e.stores.Put(ctx, host.Peer(), put, func(w io.Writer) error {
		_, err := w.Write(testBytes(at))
		return err
	}, nil)
	return err
}

func (e *examiner) check(ctx context.Context, host storage.Node, at storage.Location) error {
	body, err := e.stores.Get(ctx, host.Peer(), piece.NameAt(at), 0, testPieceLen)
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
