package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"granary/internal/format/progress"
	"granary/test/cluster"
)

// scripted publishes a revision whose reload is the script, which ownScriptIn runs.
func scripted(t *testing.T, c *cluster.Cluster, script string) contents {
	files := contents{"reload": []byte(script)}
	files.publish(t, c, repo)
	return files
}

// ownScriptIn returns the flag that runs a revision's own script in a folder.
func ownScriptIn(dir string) string { return `--exec=cd ` + dir + ` && sh "$GRANARY_PATH/reload"` }

func TestAWithdrawnReloadIsOverBeforeTheRollbackIsLoaded(t *testing.T) {
	c, dir := start(t), t.TempDir()
	p := newPuller(t, c, cluster.Current)
	good := scripted(t, c, `[ ! -e pid ] || ! kill -0 $(cat pid)`)
	releaseProd(t, c, "main")
	bad := scripted(t, c, `timeout 120 sh -c 'trap "" TERM; echo $$ >pid; echo loading $GRANARY_COMMIT; exec sleep 120 2>&- >&-'; true`)
	server := p.follow("--revision=prod", ownScriptIn(dir))
	server.next(good)
	for round, isKilled := range []bool{false, true} {
		awaitFollowers(c, server, 1)
		releaseProd(t, c, "main")
		server.next(bad)
		server.await("the load", func() bool { return strings.Count(server.said.String(), "loading ") > round })
		if isKilled {
			must(t, server.cmd.Process.Kill())
		}
		releaseProd(t, c, "--back")
		if isKilled {
			server = p.follow("--revision=prod", ownScriptIn(dir))
		}
		server.next(good)
		releaseProd(t, c, "--wait")
	}
}

func TestAReloadThatChangesAPulledFileComesToAnEnd(t *testing.T) {
	c := start(t)
	shardedStep(1, 1).publish(t, c, repo)
	releaseProd(t, c, "main")
	logs, servers := map[string]int{}, []*followingServer{}
	for change, runs := range map[string]int{"touch": 1, "sed -i s/step/steps/": 3} {
		for _, where := range []string{"--keep=1", "--local-dir=" + t.TempDir()} {
			log := filepath.Join(t.TempDir(), "log")
			logs[log] = runs
			servers = append(servers, newPuller(t, c, cluster.Current).follow("--revision=prod", "--no-peers", where,
				"--exec=printf x >>"+log+"; "+change+" $GRANARY_PATH/*.safetensors; sleep 2.5"))
		}
	}
	servers[0].await("every reload to end", func() bool {
		states := releaseProd(t, c).Live.States
		return states[progress.Finished] == 2 && states[progress.Failed] == 2
	})
	for log, want := range logs {
		if runs, _ := os.ReadFile(log); len(runs) != want {
			t.Errorf("a command ran %d times, and not %d", len(runs), want)
		}
	}
}

func TestAFollowerThatIsTheFirstProcessReapsAndStopsWhatItsReloadsLeave(t *testing.T) {
	c, dir := start(t), t.TempDir()
	started := scripted(t, c, `if [ -e pid ]; then ! kill -0 $(cat pid); else sleep 600 & echo $! >pid; fi`)
	releaseProd(t, c, "main")
	cmd := newPuller(t, c, cluster.Current).command(repo, "--follow", "--revision=prod", "--no-peers", ownScriptIn(dir))
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}}
	server := startFollower(t, cmd)
	server.next(started)
	awaitFollowers(c, server, 1)

	restarted := scripted(t, c, `kill $(cat pid) || exit; while kill -0 $(cat pid); do sleep 0.1; done; echo $$ >pid; echo reaped; exec sleep 600`)
	releaseProd(t, c, "main")
	server.next(restarted)
	server.says("reaped")
	releaseProd(t, c, "--back", "--wait") // This stops the running command. The first then fails unless that has been reaped.
	server.next(started)
}

func TestABranchsFollowerLeavesTheCacheToOthersWhileItWaitsForItsReload(t *testing.T) {
	c, dir := start(t), t.TempDir()
	p := newPuller(t, c, cluster.Current)
	slow := scripted(t, c, `until [ -e go ]; do sleep 0.1; done; echo undisturbed >log`)
	server := p.follow("--no-peers", ownScriptIn(dir))
	first := server.next(slow)
	next := scripted(t, c, `cat log`)
	server.await("the next commit's files", func() bool {
		snapshots, _ := os.ReadDir(filepath.Dir(first.Path))
		return len(snapshots) == 2
	})
	p.pull(slow, anyAmount, repo, "--no-peers", "--revision", first.Commit)
	last := scripted(t, c, `true`)
	must(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	server.next(next)
	server.next(last)
	server.says("undisturbed")
}

func TestATagsNextReleaseLetsTheReloadEndAndTellsItsStep(t *testing.T) {
	c, dir := start(t), t.TempDir()
	push := func(title, script string) contents {
		folder := t.TempDir()
		must(t, os.WriteFile(filepath.Join(folder, "reload"), []byte(script), 0o600))
		_, err := c.Granary("push", repo, folder, "--message", title)
		must(t, err)
		releaseProd(t, c, "main")
		return contents{"reload": []byte(script)}
	}
	const tell = `echo "loaded <$GRANARY_STEP> after <$GRANARY_PREVIOUS_COMMIT>"`
	slow := push("Training in progress, step 500", `until [ -e go ]; do sleep 0.1; done; `+tell)
	server := newPuller(t, c, cluster.Current).follow("--revision=prod", "--no-peers", ownScriptIn(dir))
	first := server.next(slow)
	failing := push("Step 501", tell+"; false")
	server.await("the next release's files", func() bool {
		snapshots, _ := os.ReadDir(filepath.Dir(first.Path))
		return len(snapshots) == 2
	})
	must(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	server.next(failing)
	server.next(push("Fix a misstep 3 days old", tell))
	server.says("loaded <500> after <>")
	server.says("loaded <501> after <" + first.Commit + ">")
	server.says("loaded <> after <>")
}
