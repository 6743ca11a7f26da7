package up

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"granary/internal/linux"
)

// process is one run of a node.
type process struct {
	*member
	cmd    *exec.Cmd
	log    string
	exited chan struct{}
	queue  chan struct{} // closed once every call given to inOrder has ended
}

// spawn starts a node. The kernel kills it when this process dies, even if it is paused. It has its own process group,
// so that Ctrl-C reaches only the supervisor.
func spawn(m *member, binary, config, log string) (*process, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd := exec.Command(binary, "node", m.Role, "--config", config)
	cmd.Stdout, cmd.Stderr = out, out
	cmd.SysProcAttr = linux.Dependent()
	// That variable is the default folder of one node, and these have folders of their own.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "GRANARY_DIR=") })
	if m.Role == "host" {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=2") // thousands of hosts may share this machine
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &process{m, cmd, log, make(chan struct{}), make(chan struct{})}
	close(p.queue)
	go func() {
		_ = cmd.Wait() // an error is no surprise, since tests kill nodes; see failure
		close(p.exited)
	}()
	return p, nil
}

// endsWithin waits for the process to end, and reports whether it did.
func (p *process) endsWithin(d time.Duration) bool {
	select {
	case <-p.exited:
		return true
	case <-time.After(d):
		return false
	}
}

// ended reports whether the process has exited. It waits for one that is shutting down, because a script may ask right
// after it has sent the signal.
func (p *process) ended() (bool, error) {
	if p.endsWithin(200 * time.Millisecond) {
		return true, nil
	}
	client := http.Client{Timeout: 2 * time.Second}
	if resp, err := client.Get(loopbackURL(p.Ops) + "/healthz"); err == nil {
		defer resp.Body.Close()
		if body, _ := io.ReadAll(resp.Body); string(body) == "ok\n" {
			return false, nil
		}
	}
	if p.endsWithin(30 * time.Second) {
		return true, nil
	}
	return false, fmt.Errorf("%s (pid %d) is paused or still stopping", p.Name, p.cmd.Process.Pid)
}

// inOrder runs call once all earlier calls for this process have ended, so that a paused node gets them in order when
// it wakes. The caller has locked supervisor.mu.
func (p *process) inOrder(call func()) (done chan struct{}) {
	previous, done := p.queue, make(chan struct{})
	p.queue = done
	go func() {
		defer close(done)
		<-previous
		call()
	}()
	return done
}

// awaitListening waits until the node listens on its ops port, which it opens last.
func (p *process) awaitListening(ctx context.Context) error {
	for ctx.Err() == nil {
		if conn, err := net.Dial("tcp", loopback(p.Ops)); err == nil {
			return conn.Close()
		}
		if p.endsWithin(10 * time.Millisecond) {
			return p.failure()
		}
	}
	return ctx.Err()
}

// failure explains why the process has ended.
func (p *process) failure() error {
	log, _ := os.ReadFile(p.log)
	text := strings.TrimSpace(string(log))
	return fmt.Errorf("%s ended (%v); the last line of %s is:\n%s", p.Name, p.cmd.ProcessState, p.log,
		text[strings.LastIndexByte(text, '\n')+1:])
}

// stopAll lets the processes shut down for a while, then kills those that are left.
func stopAll(procs []*process, grace time.Duration) {
	for _, p := range procs {
		_ = p.cmd.Process.Signal(syscall.SIGTERM) // fails only if it has ended
		_ = p.cmd.Process.Signal(syscall.SIGCONT)
	}
	deadline := time.Now().Add(grace)
	for _, p := range procs {
		if !p.endsWithin(time.Until(deadline)) {
			_ = p.cmd.Process.Kill()
		}
	}
	for _, p := range procs {
		<-p.exited
	}
}
