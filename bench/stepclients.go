package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"granary/internal/client/pull"
	"granary/internal/parallel"
	"granary/test/cluster"
)

// stepTrainer pushes each version from the folder in which it was saved.
type stepTrainer struct {
	*researcher
	stock bool
	ranks int
}

func newStepTrainer(hub *target, client, endpoint string, ranks int) *stepTrainer {
	t := &stepTrainer{hub.researcher(hub.repo()), client == "hf", ranks}
	t.client.Endpoint = endpoint
	return t
}

// pushed is what a push took. The exported fields are from `granary push --json`, and the times among them are rank 0's.
type pushed struct {
	took, cpu float64
	Commit    string
	Bytes     struct{ Sent float64 }
	Seconds   map[string]float64
}

func (p pushed) timeline() string {
	s := p.Seconds
	return fmt.Sprintf("%.2f %.2f %.2f %.2f %.2f %.2f %.2f", s["prepared"], s["first_sent"], s["read"], s["last_sent"], s["stored"], s["checked"], s["committed"])
}

func (t *stepTrainer) push(ctx context.Context, f *folder) (pushed, error) {
	ranks := make([]pushed, t.ranks)
	took, err := timed(func() error {
		return parallel.For(ctx, t.ranks, t.ranks, func(ctx context.Context, rank int) error {
			cmd := trainerCores.run(t.command(ctx, f, rank))
			text, err := cluster.Output(cmd)
			if err != nil {
				return err
			}
			ranks[rank].cpu = (cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()).Seconds()
			if t.stock {
				return nil
			}
			return json.Unmarshal([]byte(text), &ranks[rank])
		})
	})
	all := pushed{took: took, Commit: ranks[0].Commit, Seconds: ranks[0].Seconds}
	for _, rank := range ranks {
		all.cpu, all.Bytes.Sent = all.cpu+rank.cpu, all.Bytes.Sent+rank.Bytes.Sent
	}
	return all, err
}

func (t *stepTrainer) command(ctx context.Context, f *folder, rank int) *exec.Cmd {
	stock := t.client.Command(ctx, "hf", "upload", t.repo, f.dir)
	if t.stock {
		return stock
	}
	cmd := exec.CommandContext(ctx, t.target.binary, "push", t.repo, f.dir, "--json")
	cmd.Env = stock.Env
	if t.ranks > 1 {
		cmd.Args = append(cmd.Args, fmt.Sprintf("--part=%d/%d", rank, t.ranks), "--step="+filepath.Base(f.dir))
		for i := rank; i < len(f.Files); i += t.ranks {
			cmd.Args = append(cmd.Args, "--include="+f.Files[i].Name)
		}
	}
	return cmd
}

// follower is a server's process, which prints a line whenever its folder has a new version.
type follower struct {
	*worker
	dir string
}

type followers []follower

// startFollowers returns once each has the repository's present version.
func startFollowers(ctx context.Context, hub *target, repo, endpoint string, n int) (all followers, err error) {
	for range n {
		client := hub.researcher(repo).client
		client.Endpoint, client.Binary = endpoint, hub.binary
		dir := filepath.Join(client.Home, "model")
		w, err := startWorker(serverCores.run(client.PullCommand(ctx, repo, "--follow", "--json", "--local-dir", dir)))
		if err != nil {
			return all, err
		}
		all = append(all, follower{w, dir})
	}
	_, err = all.await()
	return all, err
}

// fetched is the bytes that servers have received for a version.
type fetched struct {
	Hub, Peers float64
	slowest    pull.Seconds // the stages of the server that took longest
}

func (f fetched) timeline() string {
	s := f.slowest
	return fmt.Sprintf("%.2f %.2f %.2f %.2f %.2f %.2f", s.Listed, s.Planned, s.Fetched, s.Checked, s.Confirmed, s.Switched)
}

// await returns once each has announced one more version.
func (all followers) await() (total fetched, _ error) {
	for _, f := range all {
		line, err := f.line()
		if err != nil {
			return total, err
		}
		var said pull.Result
		_ = json.Unmarshal(line, &said) // the rival's servers print only a number
		total.Hub, total.Peers = total.Hub+float64(said.Bytes.Hub), total.Peers+float64(said.Bytes.Peers)
		if said.Seconds.Switched > total.slowest.Switched {
			total.slowest = said.Seconds
		}
	}
	return total, nil
}

// check compares every server's files with the trainer's, byte for byte.
func (all followers) check(want *folder) error {
	return parallel.For(context.Background(), len(all)*len(want.Files), runtime.NumCPU(), func(_ context.Context, i int) error {
		name := want.Files[i/len(all)].Name
		return checkSame(filepath.Join(all[i%len(all)].dir, name), filepath.Join(want.dir, name))
	})
}

func checkSame(path, original string) error {
	got, err := os.Open(path)
	defer got.Close() //nolint:staticcheck // closing nil does nothing
	want, err2 := os.Open(original)
	defer want.Close() //nolint:staticcheck // likewise
	a, b := make([]byte, 128<<10), make([]byte, 128<<10)
	for at := int64(0); err == nil && err2 == nil; at += int64(len(a)) {
		var n, m int
		n, err = got.ReadAt(a, at)
		if m, err2 = want.ReadAt(b, at); !bytes.Equal(a[:n], b[:m]) {
			return fmt.Errorf("%s has the wrong bytes", path)
		} else if errors.Is(err, io.EOF) && errors.Is(err2, io.EOF) {
			return nil
		}
	}
	return errors.Join(err, err2)
}

func (all followers) cpu() (seconds float64) {
	for _, f := range all {
		seconds += cpuSeconds(f.cmd.Process.Pid)
	}
	return seconds
}

func (all followers) stop() {
	for _, f := range all {
		f.stop()
	}
}
