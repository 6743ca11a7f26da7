package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Kill ends the nodes with SIGKILL, all at once, and waits until they are gone.
// A node that is already down stays so.
func (c *Cluster) Kill(names ...string) error { return c.end(syscall.SIGKILL, names) }

// Terminate asks the nodes to shut down cleanly, and waits until they have.
func (c *Cluster) Terminate(names ...string) error { return c.end(syscall.SIGTERM, names) }

// Pause freezes the nodes.
func (c *Cluster) Pause(names ...string) error { return c.signal(syscall.SIGSTOP, names) }

// Resume wakes paused nodes.
func (c *Cluster) Resume(names ...string) error { return c.signal(syscall.SIGCONT, names) }

// Revive starts killed nodes on their folders as they now are. It waits until
// they listen, not until they have caught up.
func (c *Cluster) Revive(names ...string) error { return c.Sim(append([]string{"start"}, names...)...) }

// Wipe kills the nodes and empties their folders.
func (c *Cluster) Wipe(names ...string) error {
	if err := c.Kill(names...); err != nil {
		return err
	}
	for _, name := range names {
		if err := errors.Join(c.dropOwnDisk(name), os.RemoveAll(c.NodeDir(name)), os.Mkdir(c.NodeDir(name), 0o700)); err != nil {
			return err
		}
	}
	return nil
}

// Snapshot copies a node's folder for Rollback, replacing its last copy. Kill or
// pause the node first.
func (c *Cluster) Snapshot(name string) error {
	return replaceDir(filepath.Join(c.Dir, "snapshots", name), c.NodeDir(name))
}

// Rollback kills the node and puts back the folder that Snapshot saved.
func (c *Cluster) Rollback(name string) error {
	if err := errors.Join(c.Kill(name), c.dropOwnDisk(name)); err != nil {
		return err
	}
	return replaceDir(c.NodeDir(name), filepath.Join(c.Dir, "snapshots", name))
}

// Corrupt flips one random byte in each of up to n random files of the node,
// which may be running. It returns how many files it changed.
func (c *Cluster) Corrupt(name string, n int, rng *rand.Rand) (changed int, err error) {
	var files []string
	_ = filepath.WalkDir(c.NodeDir(name), func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() { // a running node deletes files meanwhile
			files = append(files, path)
		}
		return nil
	})
	for _, i := range rng.Perm(len(files)) {
		if changed == n {
			break
		}
		flipped, err := flipByte(files[i], rng)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return changed, err
		}
		if flipped {
			changed++
		}
	}
	return changed, nil
}

// Partition cuts the nodes in a off from those in b, or from all others if b is
// empty. With oneWay, only what a sends to b is lost. Cuts add up until Heal.
func (c *Cluster) Partition(a, b []string, oneWay bool) error {
	args := append([]string{"partition"}, a...)
	if len(b) > 0 {
		args = append(args, "--from", strings.Join(b, ","))
	}
	if oneWay {
		args = append(args, "--one-way")
	}
	return c.Sim(args...)
}

// Heal ends every partition.
func (c *Cluster) Heal() error { return c.Sim("heal") }

// NodeDir is the folder that holds a node's state.
func (c *Cluster) NodeDir(name string) string {
	if disk := c.faultyDisk(name); disk != nil {
		return disk.files
	}
	return filepath.Join(c.Dir, "nodes", name)
}

// Alive reports whether the node's process exists, paused or not.
func (c *Cluster) Alive(name string) bool {
	nodes, err := c.named([]string{name})
	return err == nil && runs(nodes[0])
}

func (c *Cluster) named(names []string) (nodes []Node, err error) {
	all := c.Nodes("")
	for _, name := range names {
		i := slices.IndexFunc(all, func(n Node) bool { return n.Name == name })
		if i < 0 {
			return nil, fmt.Errorf("no node is named %q", name)
		}
		nodes = append(nodes, all[i])
	}
	return nodes, nil
}

func (c *Cluster) signal(sig syscall.Signal, names []string) error {
	nodes, err := c.named(names)
	for _, n := range nodes {
		if runs(n) {
			_ = syscall.Kill(n.PID, sig) // it may have ended this instant
		}
	}
	return err
}

func (c *Cluster) end(sig syscall.Signal, names []string) error {
	nodes, err := c.named(names)
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(n Node) bool { return !runs(n) })
	if err := c.signal(sig, names); err != nil {
		return err
	}
	for deadline := time.Now().Add(Patience); len(nodes) > 0; time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s still runs %v after %v", nodes[0].Name, Patience, sig)
		}
		nodes = slices.DeleteFunc(nodes, func(n Node) bool { return syscall.Kill(n.PID, 0) != nil })
	}
	return nil
}

// runs also checks whose pid it is: that of a node long dead may have been reused.
func runs(n Node) bool {
	args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))
	return strings.Contains(string(args), filepath.Join(filepath.Dir(filepath.Dir(n.Dir)), "config", n.Name+".json"))
}

func flipByte(path string, rng *rand.Rand) (bool, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || info.Size() == 0 {
		return false, err
	}
	var b [1]byte
	at := rng.Int64N(info.Size())
	if n, _ := f.ReadAt(b[:], at); n == 0 {
		return false, nil // truncated meanwhile
	}
	b[0] ^= 0xff
	_, err = f.WriteAt(b[:], at)
	return err == nil, err
}
