package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"granary/test/cluster"
)

// hf runs a command of the stock client, which must succeed.
func (p puller) hf(args ...string) {
	p.t.Helper()
	_, err := p.HF(args...)
	must(p.t, err)
}

// interrupted runs a job once, while the pull is waiting for its first part.
func (p puller) interrupted(job func()) puller {
	once := sync.OnceFunc(job)
	return p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isPart(r) {
			once()
		}
		hub.ServeHTTP(w, r)
	})
}

// countingParts counts the puller's requests for parts.
func (p puller) countingParts(n *atomic.Int64) puller {
	return p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
		if isPart(r) {
			n.Add(1)
		}
		hub.ServeHTTP(w, r)
	})
}

func TestAPullDestroysOnlyItsOwnAndLeavesNoOldWeights(t *testing.T) {
	c := start(t)
	single := contents{"config.json": []byte("{}"), "model.safetensors": noise(1, mib)}
	sharded := contents{"config.json": []byte("{}"), "model.safetensors.index.json": []byte("{ }"), "notes.txt": []byte("theirs"),
		"model-00001-of-00002.safetensors": noise(2, mib), "model-00002-of-00002.safetensors": noise(3, mib)}
	adapter := contents{"adapter_model.safetensors": noise(4, mib)}
	single.publish(t, c, repo)
	single.with(adapter).publish(t, c, repo, "--revision=lora")
	p := newPuller(t, c, cluster.Current)
	pulled := func() string { return p.pull(single, anyAmount, repo, "--local-dir", t.TempDir()).Path }
	filtered, withOwn, damaged, squashed, copied, downloaded := pulled(), pulled(), pulled(), pulled(), t.TempDir(), t.TempDir()
	own, spoilt := contents{"notes.txt": []byte("mine")}, contents{"model.safetensors": noise(5, mib)}
	own.write(t, withOwn)
	spoilt.write(t, damaged)
	single.write(t, copied)
	p.hf("download", repo, "--local-dir", downloaded)
	cached := p.pull(single, anyAmount, repo)

	for _, version := range stockVersions {
		dir := pulled()
		newPuller(t, c, version).hf("download", repo, "adapter_model.safetensors", "--revision=lora", "--local-dir", dir)
		p.pull(single.with(adapter), onlyLists, repo, "--local-dir", dir, "--exclude=adapter*")
		p.pull(single, onlyLists, repo, "--local-dir", dir)
	}

	sharded.publish(t, c, repo)
	fails := func(dir, name string, held contents, flags ...string) {
		t.Helper()
		_, err := p.try(append([]string{repo, "--local-dir", dir}, flags...)...)
		if want := fmt.Sprintf("move or delete %q", filepath.Join(dir, name)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
			return
		}
		held.areIn(t, dir)
		must(t, os.Remove(filepath.Join(dir, name)))
		p.pull(sharded, anyAmount, repo, "--local-dir", dir)
	}
	fails(filtered, "model.safetensors", single, "--exclude", "*.safetensors")
	fails(withOwn, "notes.txt", single.with(own))
	fails(damaged, "model.safetensors", single.with(spoilt))
	fails(copied, "model.safetensors", single)

	_, err := p.Python("import sys, huggingface_hub as h; h.super_squash_history(sys.argv[1])", repo)
	must(t, err)
	p.pull(sharded, anyAmount, repo, "--local-dir", downloaded)
	p.pull(sharded, anyAmount, repo, "--local-dir", squashed)

	_, err = p.try(repo, "--include", "config.json")
	refused(t, err, "would lose it")
	if ref, err := os.ReadFile(filepath.Join(cached.Path, "../../refs/main")); err != nil || string(ref) != cached.Commit {
		t.Errorf("main is now %s (%v)", ref, err)
	}
}

func TestPullsBesideTheStockCacheCommands(t *testing.T) {
	c := start(t)
	first := contents{"shared.bin": noise(1, mib), "a.bin": noise(2, mib)}
	second := first.with(contents{"a.bin": noise(3, mib)})
	first.publish(t, c, repo)
	old := newPuller(t, c, cluster.Current).pull(first, anyAmount, repo).Commit
	second.publish(t, c, repo)

	for _, version := range []string{cluster.Current, cluster.V132} { // 0.36 has neither command
		for _, test := range []struct {
			command []string
			most    int64
		}{
			{[]string{"prune"}, mib + onlyLists}, // it must leave the shared file alone
			{[]string{"rm", old}, anyAmount},
			{[]string{"rm", "model/" + repo}, anyAmount},
		} {
			t.Run(version+" "+test.command[0], func(t *testing.T) {
				p := newPuller(t, c, version)
				p.hf("download", repo, "--revision", old)
				p.interrupted(func() {
					if _, err := p.HF(append(append([]string{"cache"}, test.command...), "--yes")...); err != nil {
						t.Error(err)
					}
				}).pull(second, test.most, repo, "--no-peers")
				p.hf("cache", "prune", "--yes")
				p.hf("cache", "verify", repo, "--fail-on-missing-files")
				if snapshots, _ := filepath.Glob(filepath.Join(p.Home, "hub/*/snapshots/*")); len(snapshots) != 1 {
					t.Errorf("pruning after the pull left %q", snapshots)
				}
			})
		}
	}

	t.Run("a follower of an id", func(t *testing.T) {
		p := newPuller(t, c, cluster.Current)
		var away atomic.Bool
		follower := p.through(func(w http.ResponseWriter, r *http.Request, hub http.Handler) {
			if away.Load() && strings.Contains(r.URL.Path, "/revision/") {
				w.WriteHeader(http.StatusNotFound)
				return
			}
			hub.ServeHTTP(w, r)
		}).stay("--follow", "--revision", old, "--name=pinned")
		defer time.AfterFunc(cluster.Patience, func() { follower.cmd.Process.Kill() }).Stop()
		follower.has(first)
		snapshot := filepath.Join(filepath.Dir(p.pull(second, anyAmount, repo).Path), old)
		p.hf("cache", "prune", "--yes")
		first.areIn(t, snapshot)

		p.hf("cache", "rm", old, "--yes")
		follower.has(first)
		must(t, os.WriteFile(filepath.Join(snapshot, "a.bin"), noise(4, mib), 0o644))
		follower.has(first)

		away.Store(true)
		p.hf("cache", "rm", "model/"+repo, "--yes")
		awaitRelease(t, c, old, "1 of 2 finished, 1 failed") // the other is the test's first pull
		away.Store(false)
		follower.has(first)
		awaitRelease(t, c, old, "2 of 2 finished")
	})
}

func TestAPullNeedsRoomOnlyForWhatItLacks(t *testing.T) {
	if !inOwnMounts(t) {
		return
	}
	c, disk := cluster.New(t, cluster.Options{}), smallDisk(t)
	remount := func(flags uintptr, size string) {
		must(t, syscall.Mount("tmpfs", disk, "tmpfs", syscall.MS_REMOUNT|flags, "size="+size))
	}
	var parts atomic.Int64
	p := newPuller(t, c, cluster.Current).countingParts(&parts)
	p.Home = disk
	old, next := contents{"a.bin": noise(1, 4*mib), "config.json": []byte("{}")}, contents{"a.bin": noise(2, 13*mib)}
	old.publish(t, c, repo)
	places := [][]string{{repo}, {repo, "--local-dir", filepath.Join(disk, "pulled")}, {repo, "--local-dir", filepath.Join(disk, "downloaded")}}
	commit := p.pull(old, anyAmount, places[0]...).Commit
	p.pull(old, anyAmount, places[1]...)
	p.hf(append([]string{"download"}, places[2]...)...)

	remount(syscall.MS_RDONLY, "24m")
	for _, args := range append(places, []string{repo, "--revision", commit}) {
		p.pull(old, onlyLists, args...)
	}
	next.publish(t, c, repo)
	parts.Store(0)
	for _, args := range places {
		_, err := p.try(args...)
		refused(t, err, "cannot be written")
	}

	remount(0, "24m")
	for _, args := range places {
		_, err := p.try(args...)
		refused(t, err, "the disk is too full")
	}
	if parts.Load() > 0 {
		t.Errorf("pulls that could not succeed asked for %d parts", parts.Load())
	}

	// The disk can still fill during a pull.
	remount(0, "30m")
	_, err := p.interrupted(func() { remount(0, "20m") }).try(repo)
	refused(t, err, "has been removed")
	if n := stagedBytes(disk); n != 0 {
		t.Errorf("%d staged bytes are left", n)
	}
	remount(0, "30m")
	p.pull(next, anyAmount, repo)
}
