// Package follow hands a revision's tensors to live models, for the Python package's Follower.
//
// It runs the follower of `granary pull` into a copy in memory (package weights), and serves the processes of this machine that want
// the same revision (meeting.go), each in a session of its own (session.go). It ends with the last of them.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"granary/internal/client/channel"
	"granary/internal/client/follow/weights"
	"granary/internal/client/pull"
)

const largePull = 64 << 20

var errStopped = errors.New("the granary process has been told to end")

// Follower serves one revision.
type Follower struct {
	puller *pull.Puller
	copy   *weights.Copy

	mu       sync.Mutex
	sessions map[*session]bool
	isOver   bool     // no session may begin
	last     *session // is held, or the garbage collector would close its channel
}

// New sets p up to follow into memory. It must be called before p is given its peers or reports.
func New(p *pull.Puller) *Follower {
	f := &Follower{puller: p, copy: weights.New(p.Hub), sessions: map[*session]bool{}}
	p.Include, p.Exclude = weights.Include, weights.Exclude
	p.Say, p.Hub.Warn = f.warn, f.warn
	p.Reload = func(ctx context.Context, r pull.Result) error {
		if err := f.copy.AwaitApplied(ctx, r.Commit); err != nil {
			return fmt.Errorf("a model has not taken it: %w", err)
		}
		// A step's garbage would add up to as much as a small model. The next step needs those pages again, but not those of a larger pull.
		if r.Bytes.Hub+r.Bytes.Peers > largePull {
			go func() {
				runtime.GC() // A pool lets go at the second collection.
				debug.FreeOSMemory()
			}()
		} else {
			go runtime.GC()
		}
		return nil
	}
	p.KeepIn(f.copy)
	return f
}

// Run serves the first process, and those that come to the meeting, until none is left. The last one's channel stays open, so that it
// can tell when this process has ended.
func (f *Follower) Run(ctx context.Context, first *channel.Channel, m *Meeting) error {
	if _, err := f.puller.Hub.Head(ctx, f.puller.Revision); err != nil { // A wrong name or token is to fail at once.
		return Refuse(first, fmt.Errorf("cannot follow revision %s of %s: %w", f.puller.Revision, f.puller.Hub.Repo, err))
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	serve := func(s *session) {
		s.serve(ctx)
		if f.leave(s) {
			m.Close()
			end()
		}
	}
	go serve(f.begin(first))
	go m.admit(func(c *channel.Channel) {
		if s := f.begin(c); s != nil {
			serve(s)
		} else {
			c.Close()
		}
	})
	err := f.puller.Follow(ctx, func(r pull.Result) error {
		f.copy.Announce(r.Step)
		return nil
	})
	m.Close()
	f.dismiss(cmp.Or(err, errStopped))
	return err
}

// Refuse tells a process why it gets no session.
func Refuse(process *channel.Channel, why error) error {
	return process.Send(message{Error: why.Error()})
}

// begin returns nil if it is too late.
func (f *Follower) begin(c *channel.Channel) *session {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isOver {
		return nil
	}
	s := &session{channel: c, reader: f.copy.NewReader(), warnings: make(chan string, mostWarnings)}
	f.sessions[s] = true
	return s
}

// leave ends a session, and reports whether it was the last.
func (f *Follower) leave(s *session) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.sessions, s)
	refusal := s.reader.Close()
	if f.isOver || len(f.sessions) > 0 {
		s.channel.Close()
		return false
	} else if refusal != nil {
		f.puller.ReportFailure(refusal)
	}
	f.isOver, f.last = true, s
	return true
}

// dismiss tells the processes that are left why there will be no more updates. It does not wait for one that has stopped reading.
func (f *Follower) dismiss(why error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isOver = true
	var sending sync.WaitGroup
	for s := range f.sessions {
		sending.Go(func() {
			defer time.AfterFunc(time.Second, func() { s.channel.Close() }).Stop()
			_ = s.channel.Send(message{Error: why.Error()})
		})
	}
	sending.Wait()
}

// warn passes a message on to each process's log.
func (f *Follower) warn(text string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for s := range f.sessions {
		select {
		case s.warnings <- text:
		default:
		}
	}
}
