package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/node"
	"granary/internal/rpc"
)

func init() {
	addCommand(deploying, "init", "Write the key file of a new cluster.", &initCmd{})
	addCommand(deploying, "admin-token", "Print a new token of the operator 'admin', given the cluster's key.", &adminTokenCmd{})
	addCommand(deploying, "control", "See and change the set of control nodes, even with no leader.", &controlCmd{})
}

type initCmd struct {
	Key      string     `required:"" env:"GRANARY_KEY" placeholder:"FILE" help:"The file to write. It must not exist."`
	Controls node.Peers `required:"" placeholder:"NAME=ADDR,..." help:"The control nodes, such as control-0=10.0.0.1:7000,... Five survive the loss of two."`
}

func (c *initCmd) Run() error {
	if len(c.Controls) < 5 {
		fmt.Fprintln(os.Stderr, "With fewer than five control nodes, the loss of two can lose the catalog.")
	}
	return confirm(writeKey(c.Key, node.ClusterKey(rpc.NewSecret(), c.Controls)), `Wrote %s. Keep a copy somewhere safe. Next:
  1. Copy it to the control nodes alone. 'granary key issue' and 'granary host key' write the other nodes' keys.
  2. Create an empty file named %q in each control node's folder.
  3. Start the nodes with 'granary node', then run 'granary admin-token'.`, c.Key, node.BootstrapFile)
}

// writeKey never replaces a file: a lost key is a lost cluster.
func writeKey(path string, key node.Key) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL|os.O_SYNC, 0o600)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s exists, and may be the only copy of a key in use; to write a new key, move it away first", path)
	} else if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(f).Encode(key), f.Close())
}

type adminTokenCmd struct{ keyHolder }

func (c *adminTokenCmd) Run(ctx context.Context) error {
	leader, err := c.reachLeader(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	token, err := node.AdminToken(ctx, leader)
	if errors.Is(err, remote.ErrUnavailable) {
		return errNoLeader
	}
	return confirm(err, "%s", token)
}
