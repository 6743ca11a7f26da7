package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"granary/internal/gateway/admin"
	"granary/internal/keeper"
)

type drainCmd struct {
	admin.Client
	Names  []string `arg:"" name:"node" help:"Hosts or stagers. A dead one's pieces are rebuilt from the others."`
	NoWait bool     `help:"Return at once. 'granary nodes' shows the progress."`
	Cancel bool     `help:"Stop draining, and use the nodes again."`
}

func (c *drainCmd) Run(ctx context.Context) error {
	for _, name := range c.Names {
		if _, err := admin.DrainRoute.Call(ctx, c.Client, admin.Drain{Name: name, Cancel: c.Cancel}); err != nil {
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

func (c *drainCmd) await(ctx context.Context, left *atomic.Int64) error {
	for ; ; time.Sleep(time.Second) {
		st, err := admin.StatusRoute.Call(ctx, c.Client, struct{}{})
		if err != nil {
			return fmt.Errorf("the drain goes on, but this command lost track of it: %w", err)
		}
		busy := slices.DeleteFunc(st.Nodes, func(n keeper.NodeStatus) bool {
			return !slices.Contains(c.Names, n.Name) || n.Draining && n.PiecesLeft == 0
		})
		if len(busy) == 0 {
			return nil
		}
		var sum int64
		for _, n := range busy {
			if !n.Draining {
				return errors.New("someone cancelled the drain of " + n.Name)
			}
			sum += max(n.PiecesLeft, 0)
		}
		left.Store(sum)
	}
}
