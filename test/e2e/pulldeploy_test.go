package e2e

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"granary/test/cluster"
)

// moveTag is a script that points a repository's tag prod at a revision.
const moveTag = `import sys, huggingface_hub as h
if h.list_repo_refs(sys.argv[1]).tags:
    h.delete_tag(sys.argv[1], tag="prod")
h.create_tag(sys.argv[1], tag="prod", revision=sys.argv[2])`

// service is a command line from deploy/, with no other environment than the file gives it.
type service struct{ args, env []string }

// start runs it with the machine's paths exchanged for the test's.
func (s service) start(t *testing.T, c *cluster.Cluster, root string) peer {
	return s.startAs(t, nil, strings.NewReplacer("/usr/local/bin/granary", c.Program(), "=/", "="+root+"/"))
}

func (s service) startAs(t *testing.T, process *syscall.SysProcAttr, here *strings.Replacer) peer {
	cmd := exec.CommandContext(t.Context(), here.Replace(s.args[0]))
	for _, arg := range s.args[1:] {
		cmd.Args = append(cmd.Args, here.Replace(arg))
	}
	for _, setting := range s.env {
		cmd.Env = append(cmd.Env, here.Replace(setting))
	}
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = "/", t.Output(), process
	out, err := cmd.StdoutPipe()
	must(t, err)
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the end of the test kills it
	return peer{t: t, cmd: cmd, out: bufio.NewReader(out)}
}

// unitField returns the words of a setting in one of the systemd units.
func unitField(t *testing.T, unit, name string) []string {
	text, err := os.ReadFile("../../deploy/" + unit + "@.service")
	must(t, err)
	match := regexp.MustCompile(`(?m)^` + name + `=(.*)`).FindSubmatch(text)
	if match == nil {
		t.Fatalf("%s does not set %s", unit, name)
	}
	return strings.Fields(string(match[1]))
}

func TestThePullUnitSharesNoAccountWithTheHub(t *testing.T) {
	hub := unitField(t, "granary", "User")[0] // and so its group, which opens /etc/granary
	for _, name := range []string{"User", "Group"} {
		if unitField(t, "granary-pull", name)[0] == hub {
			t.Errorf("the pull unit's %s is the hub's", name)
		}
	}
	if mode := unitField(t, "granary-pull", "StateDirectoryMode")[0]; mode != "0750" {
		t.Errorf("the models' folder has the mode %s", mode)
	}
}

func unitService(t *testing.T, settings ...string) (s service) {
	field := func(name string) []string { return unitField(t, "granary-pull", name) }
	s.env = append(field("Environment"), settings...)
	values := map[string]string{}
	for _, setting := range s.env {
		name, value, _ := strings.Cut(setting, "=")
		values[name] = value
	}
	for _, word := range field("ExecStart") {
		s.args = append(s.args, os.Expand(word, func(name string) string { return values[name] }))
	}
	return s
}

func TestTheDeployedCommandLinesRollOutATag(t *testing.T) {
	c := start(t)
	release := func(files contents) {
		files.publish(t, c, repo, "--private")
		_, err := c.Client(cluster.Current).Python(moveTag, repo, "main")
		must(t, err)
	}
	first, second := contents{"a.bin": noise(1, 2*mib)}, contents{"a.bin": noise(2, 2*mib)}
	release(first)
	root, token := t.TempDir(), granary(t, c, "token", "create", c.User, "--read-only")
	node := newNode(t, c, buildImage(t), "node-7", token)
	node.pullFirst(first)
	followers := map[string]peer{filepath.Join(node.root, "models"): node.follow(),
		filepath.Join(root, "var/lib/granary-pull"): unitService(t, "HF_ENDPOINT="+c.Endpoint, "HF_TOKEN="+token, "REPO="+repo).start(t, c, root)}
	for _, f := range followers {
		f.has(first)
	}
	release(second)
	var snapshot string
	for cache, f := range followers {
		f.has(second)
		server := c.Client(cluster.Current)
		server.Env = []string{"HF_HUB_CACHE=" + cache, "HF_HUB_OFFLINE=1"}
		var err error
		snapshot, err = server.HF("download", repo, "--revision=prod", "--quiet")
		must(t, err)
		second.areIn(t, snapshot)
		must(t, f.cmd.Process.Signal(syscall.SIGTERM))
		must(t, f.cmd.Wait())
	}
	awaitRelease(t, c, filepath.Base(snapshot), "2 of 2 finished")

	// Both followers have been stopped, and their servers still have the second release.
	release(first)
	third := newPuller(t, c, cluster.Current).pull(first, anyAmount, repo, "--revision=prod", "--no-peers")
	for _, s := range awaitRelease(t, c, third.Commit, "1 of 1 finished, 2 more not begun").Stragglers {
		if !strings.Contains(s.Note(), "was stopped") || s.Commit != filepath.Base(snapshot) {
			t.Errorf("a stopped follower is shown as %+v", s)
		}
	}
}
