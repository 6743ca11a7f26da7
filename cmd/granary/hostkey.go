package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/node"
	"granary/internal/rpc"
)

type hostKey struct {
	node.Access
	Names  []string `arg:"" name:"name" help:"Names such as host-7."`
	Out    string   `default:"." type:"existingdir" help:"Folder to write to."`
	Revoke bool     `help:"Refuse the hosts' earlier keys now, and not from when each host first answers with its new one."`
}

func (c *hostKey) Run(ctx context.Context) error {
	key, controls, err := c.Read()
	for _, name := range c.Names {
		err = errors.Join(err, node.CheckName("host", name))
	}
	if err != nil {
		return err
	}
	leader := leaderWith(key, controls)
	asking, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	known, err := remote.Read(asking, leader, storage.ListNodes{})
	if err != nil && c.Revoke {
		return fmt.Errorf("--revoke needs the control nodes: %w", remote.ErrUnavailable)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "No control node leads. The cluster learns of each key when its host answers with it.")
		leader = nil
	}
	for _, name := range c.Names {
		added := slices.ContainsFunc(known, func(n storage.Node) bool { return n.Name == name })
		if err := c.issue(ctx, key, leader, name, added); err != nil {
			return err
		}
	}
	return nil
}

// issue writes one key, and then tells the leader, if there is one. In that order, no failure can leave a host
// with its old key refused and no new one.
func (c *hostKey) issue(ctx context.Context, key node.Key, leader *remote.Client, name string, added bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	raise := storage.RaiseHostKeys{Name: name}
	upgraded := leader != nil && leader.Version() >= catalog.V2
	switch {
	case leader == nil:
		raise.To.Issued = rpc.NextKey(0)
	case upgraded:
		last, err := remote.Read(ctx, leader, storage.GetHostKeys{Name: name})
		if err != nil {
			return err
		}
		raise.To.Issued = rpc.NextKey(last.Issued)
	case added || c.Revoke: // nodes of the first release can call a host only with its first key
		return fmt.Errorf("replacing the key of %s: %w", name, leader.Version().Allows(catalog.V2))
	}
	path := filepath.Join(c.Out, name+".key")
	err := writeKey(path, key.For(name, raise.To.Issued))
	if c.Revoke {
		raise.To.Least = raise.To.Issued
	}
	if err == nil && upgraded {
		_, err = remote.Do(ctx, leader, raise)
	}
	if added && !c.Revoke {
		return confirm(err, "Wrote %s. The earlier key is refused once %s has this one.", path, name)
	}
	return confirm(err, "Wrote %s", path)
}
