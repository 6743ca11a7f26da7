package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/client/admincall"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/admin"
)

type drainCmd struct {
	admincall.Client
	Names  []string `arg:"" name:"node" help:"Hosts or stagers. A dead one's pieces are rebuilt from the others."`
	NoWait bool     `help:"Return at once. 'granary nodes' shows the progress."`
	Cancel bool     `help:"Stop draining, and use the nodes again."`
}

func (c *drainCmd) Run(ctx context.Context) error {
	for _, name := range c.Names {
		if _, err := admincall.Call(ctx, c.Client, admin.DrainRoute, admin.Drain{Name: name, Cancel: c.Cancel}); err != nil {
			return err
		}
	}
	if c.NoWait || c.Cancel {
		return nil
	}
	var left atomic.Int64
	stop := waiting(func() string { return "Draining: " + count(left.Load(), "piece") + " left" })
	err := c.await(ctx, &left)
	stop()
	return confirm(err, "Empty, and ready for 'granary remove': %s", some(c.Names))
}

const (
	// stuckFor is how long pieces must be stuck before the wait ends. It is long enough for a host to restart.
	stuckFor    = 10 * time.Second
	remindEvery = 2 * time.Minute
)

// await returns once the nodes are empty, or all that they still hold is stuck.
func (c *drainCmd) await(ctx context.Context, left *atomic.Int64) error {
	for progress := time.Now(); ; time.Sleep(time.Second) {
		st, err := admincall.Call(ctx, c.Client, admin.StatusRoute, struct{}{})
		if err != nil {
			return fmt.Errorf("the drain goes on, but this command lost track of it: %w", err)
		}
		busy := slices.DeleteFunc(st.Nodes, func(n leaderapi.NodeStatus) bool {
			return !slices.Contains(c.Names, n.Name) || n.Draining && n.PiecesLeft == 0
		})
		if len(busy) == 0 {
			return nil
		}
		var sum, stuck int64
		for _, n := range busy {
			if !n.Draining {
				return errors.New("someone cancelled the drain of " + n.Name)
			}
			sum, stuck = sum+max(n.PiecesLeft, 0), stuck+n.PiecesStuck
		}
		if left.Swap(sum) != sum {
			progress = time.Now()
		}
		switch still := time.Since(progress); {
		case sum > 0 && stuck == sum && still > stuckFor && slices.ContainsFunc(busy, awaitsGiveUp):
			return errors.New("these nodes may hold pieces that lost commits wrote, which a backup that has not been found may need; " +
				"the drain goes on if that changes. Bring back any hosts that are away. " +
				"To go on without those commits, run 'granary control give-up' and then 'granary gc'")
		case sum > 0 && stuck == sum && still > stuckFor && !slices.ContainsFunc(busy, isNoLiveStager):
			return fmt.Errorf("%s cannot move, because too few hosts can take them, and no other stager can; "+
				"the drain goes on if that changes. Bring hosts or stagers back, or add some", count(stuck, "piece"))
		case sum > 0 && stuck == sum && still > stuckFor:
			return fmt.Errorf("%s cannot move, because their bundles or backups are lost or no other host may take them; the drain goes on if that changes. "+
				"Bring hosts back or add some, or upload again the files that 'granary fsck' names. "+
				"A deleted file's pieces count for as long as an undo or a backup may need them. "+
				"'granary remove --force' gives the pieces up", count(stuck, "piece"))
		case still > remindEvery:
			progress = time.Now()
			fmt.Fprintf(os.Stderr, "Still %s left after another %v. 'granary status' says what is slow or failing.\n", count(sum, "piece"), remindEvery)
		}
	}
}

func isNoLiveStager(n leaderapi.NodeStatus) bool {
	return n.Role != storage.Stager || n.State != leaderapi.Up
}

func awaitsGiveUp(n leaderapi.NodeStatus) bool { return n.AwaitsGiveUp }
