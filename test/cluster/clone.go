package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"granary/internal/dev/up"
)

// Clone is a second process with the name and key of a node, as when a machine's image is started twice.
type Clone struct {
	Dir string // its folder

	process *exec.Cmd
	ports   up.Reservation
}

// StartClone runs a copy of a node's configuration on other ports. Its folder is a copy
// of the node's, or else empty. It logs to NAME-clone.log, and may refuse to run.
func (c *Cluster) StartClone(name string, copyFolder bool) (*Clone, error) {
	nodes, err := c.named([]string{name})
	if err != nil {
		return nil, err
	}
	clone := &Clone{Dir: filepath.Join(c.Dir, "clones", name)}
	if err := errors.Join(os.RemoveAll(clone.Dir), os.MkdirAll(clone.Dir, 0o700)); err != nil {
		return nil, err
	}
	if copyFolder {
		if err := errors.Join(c.Pause(name), replaceDir(clone.Dir, c.NodeDir(name)), c.Resume(name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	config, err := clone.configure(filepath.Join(c.Dir, "config", name+".json"))
	if err != nil {
		return nil, err
	}
	log, err := os.OpenFile(c.Log(name+"-clone"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	clone.process = exec.Command(c.opts.Binary, "node", nodes[0].Role, "--config", config)
	clone.process.Stdout, clone.process.Stderr = log, log
	clone.process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return clone, clone.process.Start()
}

// configure writes the original's flags with the clone's folder and ports, and returns the file's path.
func (c *Clone) configure(original string) (string, error) {
	var flags map[string]any
	text, err := os.ReadFile(original)
	if err = errors.Join(err, json.Unmarshal(text, &flags)); err != nil {
		return "", err
	}
	ports := []*int{new(0), new(0), new(0)}
	if c.ports, err = up.Reserve(ports); err != nil {
		return "", err
	}
	for i, flag := range []string{"listen", "ops-listen", "public-listen"} {
		if flags[flag] != nil {
			flags[flag] = fmt.Sprint("127.0.0.1:", *ports[i])
		}
	}
	flags["dir"] = c.Dir
	text, err = json.Marshal(flags)
	return c.Dir + ".json", errors.Join(err, os.WriteFile(c.Dir+".json", text, 0o600))
}

// Kill ends the clone, and leaves its folder.
func (c *Clone) Kill() {
	_ = c.process.Process.Kill() // it may have refused to run
	_ = c.process.Wait()
	c.ports.Release()
}
