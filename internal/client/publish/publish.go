// Package publish does the work of the Python package's Publisher: python/src/granary/_publisher.py is the other end.
//
// Python lays each step out as files in one of two shared memories, and says where each file lies once it is whole. The
// last step that was committed stays in the other, as the base of the patches. Python writes to neither while a step is
// being pushed. The messages are:
//
//	setup, with the two memories                  answered by an outcome
//	begin, then files, the last of them with end  answered by an outcome, which may come before the end if it is an error
//	abandon, at any time after begin              calls the step off, unless it has been committed
package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/client/channel"
	"granary/internal/client/hubcall"
	"granary/internal/client/push"
)

// setup is the first message.
type setup struct {
	Repo, Revision string
	Public, Early  bool
	Rank, Ranks    int
	Timeout        float64 // in seconds, for the other ranks
}

// message is any later one.
type message struct {
	Begin *struct{ Name, Title string }
	Files []struct {
		Path         string
		Offset, Size uint64
	}
	Memory       int // which has the files
	End, Abandon bool
}

type outcome struct {
	push.Result
	Error string `json:"error,omitempty"`
}

// backlog is more files than a commit can have, so that messages are read however slow the hub is.
const backlog = 1 << 15

var errAbandoned = errors.New("the step was called off")

type publisher struct {
	setup
	python   *channel.Channel
	hub      *hubcall.Client
	say      func(message string)
	memories [][]byte
	earlier  []*push.InMemory
}

// step is a push that has begun.
type step struct {
	pusher   *push.Pusher
	arriving chan *push.InMemory
	files    []*push.InMemory
	cancel   context.CancelCauseFunc
	ended    chan struct{}
	err      error
}

// Serve publishes steps until Python closes the channel or dies. A step that is then under way is called off.
func Serve(ctx context.Context, python *channel.Channel, say func(message string)) error {
	defer context.AfterFunc(ctx, func() { python.Close() })()
	p := &publisher{python: python, say: say}
	err := p.start()
	if err := cmp.Or(p.answer(push.Result{}, err), err); err != nil {
		return err
	}
	var s *step
	defer func() { p.finish(s) }()
	for {
		var m message
		switch _, err := python.Receive(&m); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return cmp.Or(context.Cause(ctx), err)
		case m.Begin != nil:
			p.finish(s)
			s = p.begin(ctx, m.Begin.Name, m.Begin.Title)
		case m.Abandon:
			s.cancel(errAbandoned)
		}
		for _, f := range m.Files {
			s.add(&push.InMemory{Path: f.Path, Bytes: p.memories[m.Memory][f.Offset:][:f.Size]})
		}
		if m.End {
			close(s.arriving)
		}
	}
}

func (p *publisher) start() error {
	shared, err := p.python.Receive(&p.setup)
	for _, f := range shared {
		memory, mapErr := mapAll(f)
		p.memories, err = append(p.memories, memory), cmp.Or(err, mapErr)
	}
	if err != nil {
		return err
	} else if p.hub, _, err = hubcall.FromEnvironment("model", p.Repo); err != nil {
		return err
	}
	return p.hub.CheckName()
}

func mapAll(f *os.File) ([]byte, error) {
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("cannot map the shared memory: %w", err)
	}
	return memory, nil
}

func (p *publisher) begin(ctx context.Context, name, title string) *step {
	s := &step{arriving: make(chan *push.InMemory, backlog), ended: make(chan struct{})}
	ctx, s.cancel = context.WithCancelCause(ctx)
	s.pusher = &push.Pusher{Hub: p.hub.About(p.hub.Type, p.Repo), Branch: p.Revision, Message: title, Delete: []string{"*"},
		Public: p.Public, Early: p.Early, Earlier: p.earlier, Say: p.say}
	if p.Ranks > 1 {
		s.pusher.Part = push.Part{Number: p.Rank, Of: p.Ranks, Step: name, Timeout: time.Duration(p.Timeout * float64(time.Second))}
	}
	go func() {
		defer close(s.ended)
		var result push.Result
		result, s.err = s.pusher.PushMemory(ctx, s.arriving)
		_ = p.answer(result, s.err) // If Python has gone, Serve finds that out.
		if s.pusher.Earlier == nil || result.Bytes.Sent > result.Bytes.Size/8 {
			// Whole bundles took buffers that patches do not need, and that the collector would take for room to fill.
			runtime.GC() // A pool lets go at the second collection.
			debug.FreeOSMemory()
		}
	}()
	return s
}

func (s *step) add(f *push.InMemory) {
	s.files = append(s.files, f)
	select {
	case s.arriving <- f:
	case <-s.ended:
	}
}

// finish ends a step, which may be nil. If it was committed, it is the base of the next.
func (p *publisher) finish(s *step) {
	if s == nil {
		return
	}
	s.cancel(errAbandoned)
	<-s.ended
	if s.err == nil {
		p.earlier, p.Repo = s.files, s.pusher.Hub.Repo // which now has its owner's name
	}
}

func (p *publisher) answer(r push.Result, err error) error {
	o := outcome{Result: r}
	if err != nil {
		o.Error = err.Error()
	}
	return p.python.Send(o)
}
