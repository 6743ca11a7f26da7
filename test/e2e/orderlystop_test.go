package e2e

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
)

// A node that is killed does no more work. One that is asked to stop unwinds what it was doing, and
// must leave its catalog at some point of the log, with no entry before that point left out.
func TestControlNodeStoppedWhileCatchingUpKeepsTheSameCatalog(t *testing.T) {
	c := start(t)
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	var commits atomic.Int64
	client := &stockmimic.Client{Endpoint: c.Endpoint, Token: c.Token, MaxPause: 50 * time.Millisecond}
	for w := range 4 {
		repo := fmt.Sprint(c.User, "/run-", w)
		must(t, client.CreateRepo(ctx, repo, false))
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				step := hubapi.Added{Path: "step.txt", Inline: true, Content: fmt.Append(nil, i)}
				if _, err := client.Commit(ctx, repo, stockmimic.Commit{Summary: "Step", Add: []hubapi.Added{step}}); err == nil {
					commits.Add(1)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}

	for round := range 10 {
		name, before := fmt.Sprint("control-", round%5), commits.Load()
		must(t, c.Kill(name))
		eventually(t, "the node has missed 500 commits", func() bool { return commits.Load() >= before+500 })
		must(t, c.Revive(name))
		time.Sleep(time.Duration(round) * 40 * time.Millisecond)
		must(t, c.Terminate(name))
		must(t, c.Revive(name))
		eventually(t, "all five nodes take part in a comparison", func() bool {
			_, err := c.Granary("control", "compare", keyFlag(c))
			if err != nil && strings.Contains(err.Error(), "differs") {
				t.Fatal(err)
			}
			return err == nil
		})
	}
}
