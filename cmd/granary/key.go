package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"granary/internal/node"
)

func init() {
	addCommand(deploying, "key", "Write the key files of stagers and gateways, and rotate the cluster's key.", &keyCmd{})
}

type keyCmd struct {
	Issue  keyIssue  `cmd:"" help:"Write NAME.key for each stager or gateway. It opens only what that role needs."`
	Rotate keyRotate `cmd:"" help:"Take one of the three steps that replace the cluster's key, and write every node's key file."`
	Check  keyCheck  `cmd:"" help:"Ask every node whether its key file follows from the cluster's, and give the next step of a rotation."`
}

type keyIssue struct {
	node.Access
	Names []string `arg:"" name:"name" help:"Names such as stager-0 or gateway-2."`
	Out   string   `default:"." type:"existingdir" help:"Folder to write to."`
}

func (c *keyIssue) Run(ctx context.Context) error {
	key, controls, err := c.Read()
	for _, name := range c.Names {
		if node.CheckName("stager", name) != nil && node.CheckName("gateway", name) != nil {
			err = errors.Join(err, fmt.Errorf("%q is no name of a stager or gateway: a control node takes the cluster's key, and a host one from `granary host key`", name))
		}
	}
	if err != nil {
		return err
	}
	// This fails if the cluster's version is below catalog.Floor, since some node may then be unable to use the new
	// keys. If no leader answers, the cluster is taken to be new.
	if _, err := leaderIfAny(ctx, key, controls, 3*time.Second); err != nil {
		return err
	}
	key.Controls = controls.String()
	for _, name := range c.Names {
		path := filepath.Join(c.Out, name+".key")
		if err := confirm(writeKey(path, key.For(name, 0)), "Wrote %s", path); err != nil {
			return err
		}
	}
	return nil
}
