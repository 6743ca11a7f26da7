package hedge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// script notes the calls that it gets. Its events are "quiet", "replan" and "win".
type script struct {
	calls string
	won   bool
}

func (s *script) Done() bool { return s.won }

func (s *script) Plan(context.Context) error {
	s.calls += "plan "
	return nil
}

func (s *script) Handle(_ context.Context, e string) (bool, error) {
	s.calls, s.won = s.calls+e+" ", e == "win"
	return e != "quiet", nil
}

func (s *script) Judge() error {
	s.calls += "judge "
	return nil
}

func TestRunPlansOnlyWhenSomethingChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, events := new(script), make(chan string)
		go func() {
			events <- "quiet"
			events <- "replan"
			time.Sleep(1500 * time.Millisecond)
			events <- "win"
		}()
		if err := Run(t.Context(), s, events, time.Second); err != nil || s.calls != "plan quiet replan plan judge plan win " {
			t.Fatalf("calls %q, error %v", s.calls, err)
		}
	})
}

func TestRunStartsNothingOnceTheContextHasEnded(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	s := new(script)
	if err := Run(ctx, s, nil, time.Second); !errors.Is(err, context.Canceled) || s.calls != "" {
		t.Fatalf("calls %q, error %v", s.calls, err)
	}
}

func TestBudget(t *testing.T) {
	b := Budget{Spares: 1, Per: 5, Burst: 8}
	allows := func(want int) {
		t.Helper()
		got := 0
		for b.Spend() {
			got++
		}
		if got != want {
			t.Fatalf("%d spares, want %d", got, want)
		}
	}
	allows(8)
	b.Earn(4)
	allows(0)
	b.Earn(1)
	allows(1)
	b.Earn(1000)
	b.Fine(3)
	allows(5)
	b.Fine(100)
	b.Earn(5)
	allows(1)
}
