package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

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
	leader, err := leaderIfAny(ctx, key, controls, 5*time.Second)
	var known []storage.Node
	switch {
	case err != nil:
		return err
	case leader != nil:
		asking, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if known, err = remote.Read(asking, leader, storage.ListNodes{}); err != nil {
			return err
		}
	case c.Revoke:
		return fmt.Errorf("--revoke needs the control nodes: %w", remote.ErrUnavailable)
	default:
		fmt.Fprintln(os.Stderr, "No control node leads. The cluster learns of each key when its host answers with it.")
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
	var last storage.HostKeys
	if leader != nil {
		var err error
		if last, err = remote.Read(ctx, leader, storage.GetHostKeys{Name: name}); err != nil {
			return err
		}
	}
	raise := storage.RaiseHostKeys{Name: name, To: storage.HostKeys{Issued: rpc.NextKey(last.Issued)}}
	path := filepath.Join(c.Out, name+".key")
	err := writeKey(path, key.For(name, raise.To.Issued))
	if c.Revoke {
		raise.To.Least = raise.To.Issued
	}
	if err == nil && leader != nil {
		_, err = remote.Do(ctx, leader, raise)
	}
	if added && !c.Revoke {
		return confirm(err, "Wrote %s. The earlier key is refused once %s has this one.", path, name)
	}
	return confirm(err, "Wrote %s", path)
}
