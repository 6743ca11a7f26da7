package main

import (
	"context"
	"fmt"
	"strings"

	"granary/internal/control/consensus"
)

type controlCompare struct{ keyHolder }

func (c *controlCompare) Run(ctx context.Context) error {
	client, leader, err := c.leader(ctx)
	if err != nil {
		return err
	}
	for from := []byte(nil); ; {
		found, err := consensus.CompareRange.Call(ctx, client, leader, from)
		switch {
		case err != nil:
			return err
		case len(found.Differ) > 0:
			return fmt.Errorf("the catalog of %s differs from that of %s. One that most nodes outvote is replaced by theirs, so compare again once all vote",
				strings.Join(found.Differ, ", "), strings.Join(found.Agree, ", "))
		case len(found.Silent) > 0:
			return fmt.Errorf("there is no answer from %s", strings.Join(found.Silent, ", "))
		case found.Next == nil:
			return confirm(nil, "All %d control nodes hold the same catalog.", len(found.Agree))
		}
		from = found.Next
	}
}

type controlSkip struct {
	keyHolder
	Entry uint64 `arg:"" help:"The log entry that 'granary control status' names."`
}

func (c *controlSkip) Run(ctx context.Context) error {
	client, leader, err := c.leader(ctx)
	if err == nil {
		_, err = consensus.Skip.Call(ctx, client, leader, c.Entry)
	}
	return confirm(err, "Ordered. Follow it with 'granary control status'. The control nodes' logs say how entry %d failed.", c.Entry)
}
