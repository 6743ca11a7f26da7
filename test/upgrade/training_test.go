package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"granary/bench/checkpoint"
	"granary/internal/clock"
	"granary/test/cluster"
)

const (
	trainedRepo = "admin/trained"
	ranks       = 2
)

// training has a trainer and two followers on the released binary, and the same on this one. All share one repository.
type training struct {
	in        installation
	weights   *checkpoint.Checkpoint
	steps     int
	trainers  []*trainer
	followers []follower
}

// trainer pushes steps with `granary push`, and releases each.
type trainer struct {
	*cluster.Client
	base      string // the folder of its last step
	patched   int    // how many of its steps it has sent as patches
	isCurrent bool   // it lets followers patch early
}

// follower runs `granary pull --follow`. After each switch it writes the commit and its folder to the file loaded.
type follower struct {
	name, loaded, log string
}

// startTraining pushes the first steps, and starts the followers. They may have an endpoint of their own.
func (in installation) startTraining(endpoint, followersEndpoint string) *training {
	tr := &training{in: in, weights: checkpoint.New(1, ranks*4<<20, ranks)}
	for i, build := range []func() (string, error){in.from.binary, cluster.Binary} {
		binary, err := build()
		must(in.t, err)
		client := in.Client(cluster.Current)
		client.Binary, client.Endpoint = binary, endpoint
		tr.trainers = append(tr.trainers, &trainer{Client: client, isCurrent: i == 1})
	}
	must(in.t, tr.round())
	for _, t := range tr.trainers {
		for _, revision := range []string{"main", "prod"} {
			tr.follow(t.Binary, followersEndpoint, revision)
		}
	}
	return tr
}

func (tr *training) follow(binary, endpoint, revision string) {
	t, dir, client := tr.in.t, tr.in.t.TempDir(), tr.in.Client(cluster.Current)
	f := follower{filepath.Base(binary) + "-" + revision, filepath.Join(dir, "loaded"), filepath.Join(dir, "log")}
	client.Binary, client.Endpoint, client.Env = binary, endpoint, []string{"LOADED=" + f.loaded}
	log, err := os.Create(f.log)
	must(t, err)
	defer log.Close()
	cmd := client.PullCommand(t.Context(), trainedRepo, "--follow", "--keep=2", "--revision", revision, "--name", f.name,
		"--exec", `printf '%s %s' "$GRANARY_COMMIT" "$GRANARY_PATH" > "$LOADED.new" && mv "$LOADED.new" "$LOADED"`)
	cmd.Stdout, cmd.Stderr = log, log
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's end kills it
	tr.followers = append(tr.followers, f)
}

// beside runs f while each trainer ships a step.
func (tr *training) beside(f func()) {
	var round errgroup.Group
	round.Go(tr.round)
	defer func() { must(tr.in.t, round.Wait()) }()
	f()
}

// round has each trainer ship a step, which must reach every follower byte for byte.
func (tr *training) round() error {
	for _, t := range tr.trainers {
		if err := tr.ship(t); err != nil {
			return fmt.Errorf("step %d, pushed by %s: %w", tr.steps, filepath.Base(t.Binary), err)
		}
	}
	return nil
}

func (tr *training) ship(t *trainer) error {
	ctx, cancel := context.WithTimeout(tr.in.t.Context(), cluster.Patience)
	defer cancel()
	tr.weights = tr.weights.Next(checkpoint.Step)
	tr.steps++
	commit, err := t.push(ctx, tr.weights, filepath.Join(tr.in.Dir, fmt.Sprint("step-", tr.steps)))
	if err != nil {
		return err
	}
	if err := t.release(ctx, commit); err != nil {
		return err
	}
	for _, f := range tr.followers {
		if err := f.await(ctx, commit, tr.weights); err != nil {
			log, _ := os.ReadFile(f.log)
			return fmt.Errorf("the follower %s: %w\n%s", f.name, err, log)
		}
	}
	return nil
}

// push writes the weights to a new folder, and has each rank push its share of the files.
func (t *trainer) push(ctx context.Context, weights *checkpoint.Checkpoint, dir string) (commit string, _ error) {
	if err := weights.Write(dir, nil); err != nil {
		return "", err
	}
	var said [ranks]struct {
		Commit string
		Bytes  struct{ Sent int64 }
	}
	var pushes errgroup.Group
	for rank := range ranks {
		args := []string{trainedRepo, dir, "--json", "--step", filepath.Base(dir), fmt.Sprintf("--part=%d/%d", rank, ranks)}
		for i := rank; i < len(weights.Files); i += ranks {
			args = append(args, "--include", weights.Files[i].Name)
		}
		if t.isCurrent {
			args = append(args, "--early")
		}
		pushes.Go(func() error {
			out, err := cluster.Output(t.PushCommand(ctx, args...))
			if err != nil {
				return err
			}
			return json.Unmarshal([]byte(out), &said[rank])
		})
	}
	if err := pushes.Wait(); err != nil {
		return "", err
	}
	var sent int64
	for _, s := range said {
		sent += s.Bytes.Sent
		if s.Commit != said[0].Commit {
			return "", fmt.Errorf("the ranks made different commits: %+v", said)
		}
	}
	if sent < weights.Size()/4 {
		t.patched++
	}
	former := t.base
	t.base = dir
	return said[0].Commit, os.RemoveAll(former)
}

func (t *trainer) release(ctx context.Context, commit string, flags ...string) error {
	_, err := cluster.Output(t.ReleaseCommand(ctx, append([]string{trainedRepo, "prod", commit}, flags...)...))
	return err
}

func (f follower) await(ctx context.Context, commit string, want *checkpoint.Checkpoint) error {
	for {
		loaded, _ := os.ReadFile(f.loaded)
		if dir, ok := bytes.CutPrefix(loaded, []byte(commit+" ")); ok {
			return want.Check(string(dir))
		}
		if err := clock.Sleep(ctx, 50*time.Millisecond); err != nil {
			return fmt.Errorf("it has loaded %q, and not %s: %w", loaded, commit, err)
		}
	}
}

// expectPatchesDuring fails unless each trainer sends at least one step as patches while f runs. A patch is only a saving,
// so no single step must be one.
func (tr *training) expectPatchesDuring(f func()) {
	for _, t := range tr.trainers {
		t.patched = 0
	}
	f()
	for _, t := range tr.trainers {
		if t.patched == 0 {
			tr.in.t.Errorf("%s sent no step as patches", filepath.Base(t.Binary))
		}
	}
}

// expectFollowersToReport has each trainer wait for the followers of the tag.
func (tr *training) expectFollowersToReport() {
	for _, t := range tr.trainers {
		must(tr.in.t, t.release(tr.in.t.Context(), "main", "--wait", "--timeout", cluster.Patience.String()))
	}
}
