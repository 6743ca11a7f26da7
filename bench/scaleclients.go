package main

// This file is what ranks and servers do in `bench scale`.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"granary/bench/checkpoint"
	"granary/internal/dev/up"
	"granary/internal/parallel"
)

const scaleRepo = "admin/run"

type client struct {
	port     int // for a server's peers. The next is for profiles.
	env      []string
	latest   *checkpoint.Checkpoint
	sums     map[string]string // of a rank's share of that
	follower *worker
}

// work is one push or pull. All but the first three fields are from its --json.
type work struct {
	Began, Ended time.Time
	Sums         map[string]string `json:",omitempty"` // of a rank's files

	Commit  string
	Bytes   struct{ Sent, Hub, Peers, Early float64 }
	Seconds map[string]float64
}

// join waits for the hub. Clients take the gateways in turn, and inherit no variable but PATH.
func (p *place) join(ctx context.Context, seed uint64) error {
	p.latest = checkpoint.New(seed, int64(p.Size), p.Files).Numbered()
	if err := errors.Join(p.hub.Run(ctx, &figures{}), os.Mkdir(p.inRAM(""), 0o700)); err != nil {
		return err
	}
	info, err := up.ReadInfo(p.hub.Dir)
	if err != nil {
		return err
	}
	endpoint := p.hub.plan()[p.Controls+p.Stagers+p.Spare+p.index%p.Gateways].URL
	if p.shared && p.Role == "server" {
		link, err := newSharedLink(ctx, []string{strings.TrimPrefix(endpoint, "https://")}, int64(p.Link), p.away())
		if err != nil {
			return err
		}
		endpoint = strings.Replace(link.url, "http", "https", 1)
	}
	p.env = []string{"PATH=" + os.Getenv("PATH"), "HF_ENDPOINT=" + endpoint, "HF_TOKEN=" + info.Token, "HF_HOME=" + p.inRAM("home"),
		"SSL_CERT_FILE=" + p.hub.authorityFile(), "GRANARY_PPROF_LISTEN=" + strings.TrimPrefix(p.ops, "http://")}
	return nil
}

func (p *place) inRAM(name string) string     { return filepath.Join(p.RAM, p.String(), name) }
func (p *place) versionDir(number int) string { return p.inRAM(fmt.Sprint("version-", number)) }
func (p *place) copyDir() string              { return p.inRAM("copy") }
func (p *place) profileFile() string          { return p.inRAM("cpu.prof") }

// share is this rank's or server's files of the latest version.
func (p *place) share() (*checkpoint.Checkpoint, error) {
	return shareFlags{Machines: p.Ranks, Machine: p.Number % p.Ranks}.of(p.latest)
}

func (p *place) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, p.Binary, args...)
	cmd.Env, cmd.SysProcAttr = p.env, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// generate writes this rank's files of a version, beside those of the last.
func (p *place) generate(ctx context.Context, version int) error {
	if version > 0 {
		p.latest = p.latest.Next(p.Change)
	}
	share, err := p.share()
	if err == nil {
		err = errors.Join(os.RemoveAll(p.versionDir(version-2)), share.Write(p.versionDir(version), nil))
	}
	if err == nil {
		p.sums, err = hashFiles(ctx, p.versionDir(version))
	}
	return err
}

// hashFiles returns the SHA-256 of each file of weights in a folder, by name.
func hashFiles(ctx context.Context, dir string) (map[string]string, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.safetensors")) // a folder that is missing has none
	sums, mu := map[string]string{}, sync.Mutex{}
	return sums, parallel.For(ctx, len(paths), runtime.NumCPU(), func(_ context.Context, i int) error {
		file, err := os.Open(paths[i])
		if err != nil {
			return err
		}
		defer file.Close()
		sum := sha256.New()
		_, err = io.Copy(sum, file)
		mu.Lock()
		defer mu.Unlock()
		sums[filepath.Base(paths[i])] = hex.EncodeToString(sum.Sum(nil))
		return err
	})
}

func (p *place) push(ctx context.Context, version int, profiled bool) (*work, error) {
	cmd := p.command(ctx, "push", scaleRepo, p.versionDir(version), "--json")
	if p.Ranks > 1 {
		cmd.Args = append(cmd.Args, fmt.Sprintf("--part=%d/%d", p.Number, p.Ranks), fmt.Sprint("--step=", version))
	}
	if p.Early {
		cmd.Args = append(cmd.Args, "--early")
	}
	if profiled {
		cmd.Env = append(cmd.Env, "GRANARY_CPU_PROFILE="+p.profileFile())
	}
	var said, complaints strings.Builder
	cmd.Stdout, cmd.Stderr = &said, &complaints
	done := &work{Began: time.Now(), Sums: p.sums}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p.probe.watch(cmd.Process)
	if err := cmd.Wait(); err != nil {
		return nil, fmt.Errorf("pushing version %d: %w\n%s", version, err, &complaints)
	}
	done.Ended = time.Now()
	p.probe.ended(cmd)
	return done, json.Unmarshal([]byte(said.String()), done)
}

// follow starts the server, and returns its first pull.
func (p *place) follow(ctx context.Context) (*work, error) {
	cmd := p.command(ctx, "pull", scaleRepo, "--follow", "--json", "--local-dir", p.copyDir(), "--site", p.site(), "--name", p.String(), fmt.Sprint("--listen=:", p.port))
	share, err := p.share()
	if err != nil {
		return nil, err
	}
	for _, f := range share.Files {
		if !p.Whole {
			cmd.Args = append(cmd.Args, "--include="+f.Name)
		}
	}
	if p.follower, err = startWorker(cmd); err != nil {
		p.follower = nil
		return nil, err
	}
	p.probe.watch(cmd.Process)
	return p.awaitSwitch()
}

func (p *place) awaitSwitch() (*work, error) {
	line, err := p.follower.line()
	if err != nil {
		return nil, err
	}
	done := &work{Ended: time.Now()}
	err = json.Unmarshal(line, done)
	done.Began = done.Ended.Add(-seconds(done.Seconds["switched"]))
	return done, err
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (p *place) pauseFollowing() { p.probe.signal(syscall.SIGSTOP) }

// resumeFollowing returns once the server has that commit. Its bytes include those of any that it took on the way.
func (p *place) resumeFollowing(commit string) (done *work, err error) {
	p.probe.signal(syscall.SIGCONT)
	for fromHub := 0.0; done == nil || done.Commit != commit; fromHub = done.Bytes.Hub {
		if done, err = p.awaitSwitch(); err != nil {
			return nil, err
		}
		done.Bytes.Hub += fromHub
	}
	return done, nil
}

func (p *place) stopFollowing() {
	if p.follower != nil {
		p.follower.stop()
		_ = os.WriteFile(filepath.Join(p.Dir, p.String()+".log"), p.follower.complaints.Bytes(), 0o600) // it is only an aid
	}
}
