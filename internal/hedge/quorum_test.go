package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// scripted is a transfer to a node that "works", "fails" or "stalls".
type scripted struct{ node string }

func (s *scripted) Run(ctx context.Context) error {
	switch s.node {
	case "fails":
		return errors.New("refused")
	case "stalls":
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

func newScripted(needed int, nodes ...string) *Quorum[string, *scripted] {
	return NewQuorum(needed, nodes, func(node string) *scripted { return &scripted{node} })
}

func TestQuorumReplacesFailuresUntilTheNodesRunOut(t *testing.T) {
	for needed, wantMissing := range map[int]int{2: 0, 4: 1} {
		q := newScripted(needed, "fails", "works", "fails", "works", "works")
		for q.Missing() > 0 && q.Fill(t.Context()) {
			q.Settle(<-q.Ended())
		}
		q.Stop()
		if q.Missing() != wantMissing {
			t.Errorf("of %d, %d are missing", needed, q.Missing())
		}
	}
}

func TestQuorumEndsTheTransferThatASpareOvertook(t *testing.T) {
	q := newScripted(1, "stalls", "works", "fails")
	q.Fill(t.Context())
	q.Start(t.Context())
	q.Settle(<-q.Ended())
	rest := q.Stop()
	if q.Missing() != 0 || len(rest) != 1 || rest[0].Transfer.node != "stalls" || !errors.Is(rest[0].Err, context.Canceled) {
		t.Errorf("%d are missing, and the rest ended as %v", q.Missing(), rest)
	}
}

func TestCutoffCountsTheGraceFromTheAnswerThatWasEnough(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cutoff := WithCutoff(t.Context(), func(elapsed time.Duration) time.Duration { return 3 * elapsed })
		defer cutoff.Stop()
		for range 3 {
			time.Sleep(time.Second)
			cutoff.Count(2)
		}
		<-ctx.Done()
		if took := time.Since(began); took != 8*time.Second {
			t.Errorf("the calls were cancelled after %v", took)
		}
	})
}
