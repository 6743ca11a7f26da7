package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/control/consensus"
	"granary/internal/node"
	"granary/internal/rpc"
)

type controlCmd struct {
	Status  controlStatus  `cmd:"" help:"Ask each control node what it is doing or waiting for."`
	Replace controlReplace `cmd:"" help:"Declare a control node gone for good, and let an empty one take its seat."`
	Add     controlAdd     `cmd:"" help:"Give a new, empty control node a seat."`
	Remove  controlRemove  `cmd:"" help:"Take a control node's seat away, unless commits would then rest on fewer than three disks."`
	Compare controlCompare `cmd:"" help:"Check that every control node holds the same catalog. The leader also does so, a part at a time."`
	Skip    controlSkip    `cmd:"" help:"Refuse the change at which every control node has stopped, and go on."`
	Backup  controlBackup  `cmd:"" help:"Back the catalog up to the hosts now. The leader also does so every hour."`
	Restore controlRestore `cmd:"" help:"Rebuild a control node's folder from the hosts, after losing all of them."`
	GiveUp  controlGiveUp  `cmd:"" help:"After a restore or another loss of commits, let cleanup delete the backups and files that only those commits had."`
}

type controlStatus struct {
	keyHolder
	JSON bool `help:"Print JSON."`
}

func (c *controlStatus) Run(ctx context.Context) error {
	client, controls, err := c.connect()
	if err != nil {
		return err
	}
	views := askControls(ctx, client, controls)
	if len(views) == 0 {
		return errors.New("no control node answers; check the addresses and the key")
	}
	// The leader knows the most. Without one, any node can say what is awaited.
	best := views[max(slices.IndexFunc(views, leads), 0)]
	err = report{JSON: c.JSON}.print(views, nil, func(t *table) {
		t.row("NAME", "ADDRESS", "STATE")
		for _, m := range best.Members {
			t.row(m.Name, m.URL, m.State)
		}
		for _, line := range waits(views) {
			t.row(line)
		}
		if advice := upgradeAdvice(ctx, client, best); advice != "" {
			t.row(advice)
		}
	})
	if err == nil && !leads(best) {
		return errors.New("there is no leader")
	}
	return err
}

// upgradeAdvice says what keeps the cluster below the floor, if the view is a leader's. A load balancer
// sends no requests to the gateways then, so `granary status` may be unable to say it.
func upgradeAdvice(ctx context.Context, client *rpc.Client, view consensus.Status) string {
	i := slices.IndexFunc(view.Members, func(m consensus.Member) bool { return m.Name == view.Self })
	if !leads(view) || i < 0 {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	upgrade, err := remote.UpgradeMethod.Call(ctx, client, view.Members[i].Peer, struct{}{})
	if err != nil || upgrade.Version >= catalog.Floor {
		return ""
	}
	return upgrade.Advice()
}

// waits gives each reason to wait once, after the names of the nodes that state it.
func waits(views []consensus.Status) (lines []string) {
	names := map[string][]string{}
	for _, view := range views {
		names[view.Waiting] = append(names[view.Waiting], view.Self)
	}
	for _, view := range views {
		if who := names[view.Waiting]; view.Waiting != "" && who[0] == view.Self {
			lines = append(lines, strings.Join(who, ", ")+": "+view.Waiting)
		}
	}
	return lines
}

func leads(view consensus.Status) bool { return view.Self == view.Leader }

// askControls asks the control nodes, and those they know of. It waits out an election,
// during which followers still name the leader that has died.
func askControls(ctx context.Context, client *rpc.Client, controls []rpc.Peer) (views []consensus.Status) {
	deadline := time.Now().Add(5 * time.Second)
	for range clock.Tries(ctx, clock.Forever, clock.Steady(100*time.Millisecond)) {
		if views = consensus.ReadStatuses(ctx, client, controls); slices.ContainsFunc(views, leads) || time.Now().After(deadline) {
			break
		}
		for _, view := range views {
			for _, m := range view.Members {
				if !slices.Contains(controls, m.Peer) {
					controls = append(controls, m.Peer)
				}
			}
		}
	}
	return views
}

type controlReplace struct {
	keyHolder
	Old        string `arg:"" help:"The node that is gone."`
	New        string `arg:"" optional:"" help:"NAME=ADDR of its successor (default: the same name and address)."`
	AcceptLoss bool   `help:"Go on although most of the disks are empty or gone, which can lose the latest commits. If the catalog that is left is at version 5 or later, that makes everything private until 'granary republish'."`
}

func (c *controlReplace) Run(ctx context.Context) error {
	return c.reconfigure(ctx, consensus.Change{Old: c.Old, AcceptLoss: c.AcceptLoss}, c.New)
}

type controlAdd struct {
	keyHolder
	New string `arg:"" help:"NAME=ADDR of the new node."`
}

func (c *controlAdd) Run(ctx context.Context) error {
	return c.reconfigure(ctx, consensus.Change{}, c.New)
}

type controlRemove struct {
	keyHolder
	Name string `arg:"" help:"The node to remove."`
}

func (c *controlRemove) Run(ctx context.Context) error {
	return c.reconfigure(ctx, consensus.Change{Old: c.Name, Remove: true}, "")
}

// electionPatience is how long a change that finds no leader waits for one. The nodes may take 10 s to begin a roll call.
const electionPatience = 20 * time.Second

func (k keyHolder) reconfigure(ctx context.Context, change consensus.Change, successor string) error {
	client, controls, err := k.connect()
	if err != nil {
		return err
	}
	if successor != "" {
		if change.New, err = node.ParsePeer("control", successor); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	askControls(ctx, client, controls)
	err = consensus.Reconfigure(ctx, client, controls, change, electionPatience)
	advice := afterChange(change)
	if err == nil && change.AcceptLoss {
		advice += "\n" + afterLoss(consensus.ReadLoss(ctx, client, controls))
	}
	return confirm(err, "%s", advice)
}

// afterLoss says what an accepted loss has done. It goes by the version at the loss, since the cluster's may have risen since.
func afterLoss(loss consensus.Loss) string {
	const repeat = "Repeat the latest changes of access and purges"
	switch {
	case loss.Era == 0:
		return "If commits were given up, 'granary audit' shows hub.accept-loss. " + repeat + " in that case, and see 'granary republish'."
	case loss.Version < int(catalog.LossesWithhold):
		return "The catalog that was left was below version 5, where a loss makes nothing private. " +
			"If commits were given up, a repository that they made private is public again. " + repeat + " now."
	}
	return "If commits were given up, every repository is now private. " + repeat + ", and then see 'granary republish'."
}

// afterChange says what the operator has left to do once a change of the control nodes is accepted.
func afterChange(change consensus.Change) string {
	if change.New.Name == "" && !change.Remove {
		return fmt.Sprintf("Done. Start %s on an empty folder, unless it is running. 'granary control status' says whether the nodes still wait for anything.", change.Old)
	}
	return `Done. Follow it with 'granary control status', and bring "controls" up to date in every key file but the hosts'.`
}
