package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"granary/internal/backup"
	"granary/internal/cluster"
	"granary/internal/consensus"
	"granary/internal/node"
)

type controlBackup struct{ keyHolder }

func (c *controlBackup) Run(ctx context.Context) error {
	client, controls, err := c.connect()
	if err != nil {
		return err
	}
	leader := cluster.New(client, controls)
	patience, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	stop := waiting(func() string { return "Backing up" })
	if _, err := leader.Versions(patience); err != nil {
		stop()
		return fmt.Errorf("%w: `granary control status` says why", cluster.ErrUnavailable)
	}
	b, err := cluster.CallLong(ctx, leader, backup.TakeMethod, struct{}{})
	stop()
	return confirm(err, "Backup %d holds %s, as of %s.", b.ID, size(b.Bytes), b.Time.Format(time.RFC3339))
}

type controlRestore struct {
	keyHolder
	Dir    string   `required:"" type:"path" help:"The empty folder of one stopped control node."`
	Hosts  []string `required:"" placeholder:"NAME=ADDR" help:"A few hosts to start from, and every one that was added or moved in the last hour."`
	Gone   []string `placeholder:"NAME" help:"Hosts and stagers to go on without. Pieces that they took after the backup are given up."`
	Backup uint64   `placeholder:"ID" help:"The backup to restore (default: the newest)."`
}

func (c *controlRestore) Run(ctx context.Context) error {
	secret, _, err := c.Open()
	if err != nil {
		return err
	}
	client, controls, _ := c.connect()
	for _, st := range consensus.Survey(ctx, client, controls) {
		if st.Applied > 0 {
			return fmt.Errorf("%s still has a catalog, which a restore would replace; `granary control status` says how to go on from it", st.Self)
		}
	}
	restore := backup.Restore{Dir: c.Dir, Secret: secret, Gone: c.Gone, ID: c.Backup,
		Progress: func(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }}
	for _, text := range c.Hosts {
		host, err := node.ParsePeer("host", text)
		if err != nil {
			return err
		}
		restore.Hosts = append(restore.Hosts, host)
	}
	r, err := restore.Run(ctx)
	err = confirm(err, "Restored the catalog as of %s: %s, with %s found in new places.\n"+
		"Next, start this control node and the others on empty folders, restart the stagers and gateways, and run 'granary fsck'.",
		r.Time.Format(time.RFC3339), count(r.Bundles, "bundle"), count(r.Adopted, "piece"))
	if err == nil && r.Unreadable > 0 {
		return errors.New(count(r.Unreadable, "bundle") + " cannot be read from the nodes that answered; 'granary fsck' will name any files that need them")
	}
	return err
}
