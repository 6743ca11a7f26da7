package hubcall

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"granary/internal/format/progress"
)

var someHead = progress.Head{Commit: strings.Repeat("a", 40)}

func sendHead(w http.ResponseWriter, pulses int) {
	fmt.Fprintf(w, `%s{"commit":%q}`, strings.Repeat("\n", pulses), someHead.Commit)
}

func TestAFollowerLeavesAGatewayWhosePulsesStop(t *testing.T) {
	t.Parallel()
	c := detoured(t, []string{"127.0.0.1", "127.0.0.2"}, func(w http.ResponseWriter, r *http.Request, at string) {
		if at == "127.0.0.1" {
			fmt.Fprintln(w)
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		} else {
			sendHead(w, 0)
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), progress.Hold)
	defer cancel()
	if _, _, err := c.NextHead(ctx, "main", progress.Head{}, nil); !errors.Is(err, errStalled) {
		t.Fatalf("the request ended with %v", err)
	}
	if head, _, err := c.NextHead(ctx, "main", progress.Head{}, nil); err != nil || head != someHead {
		t.Errorf("the next gave %+v and %v", head, err)
	}
}

// One gateway has shown pulses. The others are old, or behind a proxy that holds an answer until it is whole.
func TestAFollowerGrowsPatientWithAGatewayThatShowsNoPulses(t *testing.T) {
	t.Parallel()
	c := detoured(t, []string{"127.0.0.1"}, func(w http.ResponseWriter, r *http.Request, _ string) {
		select {
		case <-time.After((pulsesMissed + 3) * progress.PulseEvery):
			sendHead(w, pulsesMissed+3)
		case <-r.Context().Done():
		}
	})
	c.detours.pulsesAwaited[heldHead].Store(pulsesMissed)
	var err error
	for range 3 {
		if _, _, err = c.NextHead(t.Context(), "main", progress.Head{}, nil); err == nil {
			return
		}
	}
	t.Errorf("the third request ended with %v", err)
}
