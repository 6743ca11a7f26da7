package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/backup"
	"granary/internal/control/consensus"
	"granary/internal/node"
	"granary/internal/rpc"
)

type keyRotate struct {
	node.Access
	Step       string        `arg:"" enum:"add,switch,retire" help:"add, switch or retire, in this order. Repeating the last step only writes the files again."`
	Out        string        `required:"" type:"existingdir" help:"Folder for NAME.key of each stager, gateway and host. Files there are replaced."`
	SkipSilent bool          `help:"Go on without the nodes that do not answer. They may be cut off until they get their files."`
	Quiet      time.Duration `default:"1h" help:"For retire: how long no transfer must have used a token or URL of the old key. 0 cuts such transfers off."`
}

func (c *keyRotate) Run(ctx context.Context) error {
	key, controls, err := c.Read()
	if err != nil {
		return err
	}
	repeated := lastStep(key) == c.Step
	if !repeated && nextStep(key) != c.Step {
		return fmt.Errorf("the next step for %s is %s", c.Key, nextStep(key))
	}
	leader := leaderWith(key, controls)
	nodes, err := everyNode(ctx, leader)
	if errors.Is(err, remote.ErrUnavailable) && c.Step == "switch" && c.SkipSilent && !repeated {
		// After a disaster, the operator's only copy of the key may be from before this step, while the nodes have taken
		// it. Switching without a leader is safe, because the key keeps both secrets.
		return confirm(key.Switch().Replace(c.Key), "No control node leads, so only %s has changed. It now uses the new key.", c.Key)
	} else if err != nil {
		return err
	}
	found := checkKeys(ctx, leader.RPC, key, nodes, !repeated)
	if !repeated {
		if key, err = c.advance(ctx, key, leader, nodes, found); err != nil {
			return err
		}
		// This file is written first, so that no node ever has a secret that the operator lacks.
		if err := key.Replace(c.Key); err != nil {
			return err
		}
	}
	key.Controls = controls.String()
	for _, n := range nodes {
		if rpc.RoleOf(n.Name) != rpc.Control {
			if err := key.For(n.Name, leader.RPC.KeyOf(n)).Replace(filepath.Join(c.Out, n.Name+".key")); err != nil {
				return fmt.Errorf("%w; repeat this step", err)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if _, err := remote.Do(ctx, leader, storage.NoteRotation{Step: c.Step, Keys: key.State().Accepts}); err != nil {
		return fmt.Errorf("the files are written, but the audit trail lacks this step, so repeat it: %w", err)
	}
	return confirm(nil, `Changed %s, and wrote the other nodes' files to %s. Next:
  1. Replace your offline copy of %[1]s.
  2. Install it on the control nodes, and each other file on its node.%[3]s No restart is needed.
  3. Run 'granary key check'.`, c.Key, c.Out, map[string]string{"switch": " Hosts can skip this step."}[c.Step])
}

// advance returns the key after the step, if every node has taken the one before.
func (c *keyRotate) advance(ctx context.Context, key node.Key, leader *remote.Client, nodes []rpc.Peer, s keyReport) (node.Key, error) {
	hosts := slices.DeleteFunc(slices.Clone(nodes), func(n rpc.Peer) bool { return rpc.RoleOf(n.Name) != rpc.Host || slices.Contains(s.silent, n.Name) })
	if c.SkipSilent && len(s.silent) > 0 {
		fmt.Fprintf(os.Stderr, "Going on without %s.\n", some(s.silent))
		s.silent = nil
	}
	switch err := s.failure(); {
	case len(s.silent) > 0:
		return key, fmt.Errorf("%w\nTo go on without the nodes that do not answer, add --skip-silent", err)
	case err != nil:
		return key, err
	case c.Step == "add":
		return key.Add(), nil
	case c.Step == "switch":
		return key.Switch(), nil
	case s.quiet < c.Quiet:
		return key, fmt.Errorf("transfers may still hold tokens or URLs of the old key: try again in %s, or give a shorter --quiet", (c.Quiet - s.quiet).Round(time.Second))
	}
	asking, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	meta, err := remote.Read(asking, leader, catalog.GetMeta{})
	if err != nil {
		return key, err
	}
	others, err := backup.OthersAbove(ctx, leader.RPC, key.Backups, hosts, meta.LastID)
	if err != nil {
		return key, fmt.Errorf("%w; the old key is not retired, so repeat this step", err)
	}
	key = key.Retire(time.Now().UTC(), meta.LastID, others...)
	// With a backup under the new secret, a restore needs nothing of the old one.
	stop := waiting(func() string { return "Backing up" })
	_, err = remote.CallLong(ctx, leader, backup.TakeMethod, struct{}{})
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "Going on without a new backup, since the earlier ones still open: %v\n", err)
	}
	return key, ctx.Err()
}

// lastStep is the step that made the key, if any.
func lastStep(key node.Key) string {
	switch {
	case key.Next != nil:
		return "add"
	case key.Previous != nil:
		return "switch"
	case key.BackupKeys != nil:
		return "retire"
	}
	return ""
}

func nextStep(key node.Key) string {
	return cmp.Or(map[string]string{"add": "switch", "switch": "retire"}[lastStep(key)], "add")
}

type keyCheck struct{ node.Access }

func (c *keyCheck) Run(ctx context.Context) error {
	key, controls, err := c.Read()
	if err != nil {
		return err
	}
	leader := leaderWith(key, controls)
	nodes, err := everyNode(ctx, leader)
	if err == nil {
		err = checkKeys(ctx, leader.RPC, key, nodes, true).failure()
	}
	if key.Rotating() {
		return confirm(err, "All %d nodes have taken the step %s. The next is 'granary key rotate %s'.", len(nodes), lastStep(key), nextStep(key))
	}
	return confirm(err, "All %d nodes accept only the key %s.", len(nodes), key.State().Uses)
}

// everyNode lists the nodes of all roles.
func everyNode(ctx context.Context, leader *remote.Client) (peers []rpc.Peer, _ error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	if err := leader.AwaitFloor(ctx, floorPatience); catalog.CodeOf(err) == catalog.Upgrading {
		return nil, err
	}
	nodes, unlisted := remote.Read(ctx, leader, storage.ListNodes{})
	controls, err := remote.Call(ctx, leader, consensus.ReadStatus, struct{}{})
	if unlisted != nil || err != nil {
		return nil, fmt.Errorf("%w, or this is an earlier copy of the key: `granary control status` says why", remote.ErrUnavailable)
	}
	for _, m := range controls.Members {
		peers = append(peers, m.Peer)
	}
	for _, n := range nodes {
		peers = append(peers, n.Peer())
	}
	return peers, nil
}

// keyReport names the nodes whose key files are not known to follow from the cluster's.
type keyReport struct {
	behind []string // they have the files of an earlier step
	silent []string
	why    error         // the failure of one that is silent
	quiet  time.Duration // for how long no gateway has seen a token or URL of the other key
}

// checkKeys asks every node. If patient, it gives them a moment to notice a file that has just been installed.
func checkKeys(ctx context.Context, client *rpc.Client, key node.Key, nodes []rpc.Peer, patient bool) keyReport {
	const askTime, noticeTime = 10 * time.Second, 3 * time.Second
	type answer struct {
		node.KeyState
		err     error
		follows bool
	}
	want, deadline := key.State(), time.Now().Add(noticeTime)
	answers := rpc.Each(nodes, func(n rpc.Peer) (a answer) {
		asking, cancel := context.WithTimeout(ctx, askTime)
		defer cancel()
		for {
			a.KeyState, a.err = node.ReadKeyState.Call(asking, client, n, struct{}{})
			a.follows = slices.Equal(a.Accepts, want.Accepts) && (a.Uses == want.Uses || rpc.RoleOf(n.Name) == rpc.Host)
			if a.follows || !patient || time.Now().After(deadline) {
				return a
			}
			clock.Sleep(ctx, 200*time.Millisecond)
		}
	})
	s := keyReport{quiet: math.MaxInt64}
	for i, a := range answers {
		switch name := nodes[i].Name; {
		case a.err != nil:
			s.silent, s.why = append(s.silent, name), a.err
		case !a.follows:
			s.behind = append(s.behind, name)
		case rpc.RoleOf(name) == rpc.Gateway:
			s.quiet = min(s.quiet, a.Quiet)
		}
	}
	return s
}

func (s keyReport) failure() (err error) {
	if len(s.behind) > 0 {
		err = fmt.Errorf("these nodes do not have the key files of the last step, so install them: %s", some(s.behind))
	}
	if len(s.silent) > 0 {
		err = errors.Join(err, fmt.Errorf("these nodes do not answer to this key: %s (%w)", some(s.silent), s.why))
	}
	return err
}
