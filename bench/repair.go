package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"granary/internal/control/leaderapi"
	"granary/test/cluster"
)

type repairCmd struct {
	Data   dataFlags   `embed:""`
	Lose   int         `default:"1" help:"Hosts to kill."`
	Drain  bool        `help:"Drain them instead."`
	Target targetFlags `embed:""`
}

// Run reports the time from the loss until every bundle has 30 shards again, and the bytes that the hosts moved for
// each byte that the lost ones stored.
func (c *repairCmd) Run(ctx context.Context, out *figures) error {
	rng := c.Data.random(out)
	cp := c.Data.checkpoint(rng)
	return c.Target.with(func(t *target) error {
		if t.cluster == nil {
			return errors.New("this benchmark needs a cluster whose hosts it can kill")
		}
		repo := t.repo()
		if _, err := push(ctx, t.client(0, nil), repo, cp.Files); err != nil {
			return err
		}
		if _, err := t.drain(); err != nil {
			return err
		}
		_, hosts, err := t.cluster.Stats()
		if err != nil {
			return err
		}
		rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		var lost []string
		var stored int64
		for _, h := range hosts[:min(c.Lose, len(hosts))] {
			lost = append(lost, h.Name)
			stored += h.StoredBytes
		}
		start := time.Now()
		if c.Drain {
			_, err = t.cluster.Granary(append([]string{"drain", "--no-wait"}, lost...)...)
		} else {
			err = t.cluster.Kill(lost...)
		}
		if err != nil {
			return err
		}
		var noticed time.Duration
		spent, err := t.measureUsage(func() (err error) { noticed, err = awaitRepair(t.cluster, lost, start); return err })
		if err != nil {
			return err
		}
		whole := time.Since(start)
		out.set("lost_gb", gb(stored))
		out.set("noticed_s", noticed.Seconds())
		out.set("whole_s", whole.Seconds())
		out.set("read_x", float64(spent.hostOut)/float64(stored))
		out.set("written_x", float64(spent.hostIn)/float64(stored))
		_, err = t.cluster.Granary("fsck", "--deep")
		return err
	})
}

// awaitRepair waits until every bundle is whole without the lost hosts. It returns how long after start the hub gave
// those up.
func awaitRepair(c *cluster.Cluster, lost []string, start time.Time) (noticed time.Duration, _ error) {
	for ; time.Since(start) < 6*cluster.Patience; time.Sleep(200 * time.Millisecond) {
		var st leaderapi.Status
		if err := c.JSON(&st, "status", "--json"); err != nil {
			return 0, err
		}
		givenUp, whole := true, st.Bundles.Degraded == 0
		for _, n := range st.Nodes {
			if slices.Contains(lost, n.Name) {
				givenUp = givenUp && (n.Draining || n.State == leaderapi.Lost)
				whole = whole && n.PiecesLeft == 0
			}
		}
		if givenUp && noticed == 0 {
			noticed = time.Since(start)
		}
		if givenUp && whole {
			return noticed, nil
		}
	}
	return 0, errors.New("repair does not finish")
}
