package follow

// This file answers one process. python/src/granary/_follower.py is the other end.

import (
	"context"
	"fmt"
	"os"

	"granary/internal/client/channel"
	"granary/internal/client/follow/weights"
)

// mostWarnings is how many wait for a process that is not reading. Later ones are dropped.
const mostWarnings = 16

// request is what a process says. Only "next" and "borrow" are answered.
type request struct {
	Do  string `json:"do"` // one of "next", "applied", "refused", "missed" and "borrow": see weights.Reader
	Why string `json:"why"`
}

// message is what a process is told. One that is empty only brings files, for the update that follows.
type message struct {
	Pid      int             `json:"pid,omitempty"` // the follower's, in the first message. If that brings a socket, the session goes on there.
	Update   *weights.Update `json:"update,omitempty"`
	Borrowed *bool           `json:"borrowed,omitempty"`
	Warning  string          `json:"warning,omitempty"`
	Error    string          `json:"error,omitempty"` // nothing follows
}

type session struct {
	channel  *channel.Channel
	reader   *weights.Reader
	warnings chan string
}

// serve returns when the process has gone.
func (s *session) serve(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	requests := make(chan request, 1)
	go func() {
		defer cancel()
		defer close(requests)
		for {
			var r request
			if _, err := s.channel.Receive(&r); err != nil {
				return
			}
			requests <- r
		}
	}()
	err := s.channel.Send(message{Pid: os.Getpid()})
	go s.passWarnings(ctx)
	for r := range requests { // What a process has said before it went still counts.
		if err != nil {
			continue
		} else if err = s.answer(ctx, r); err != nil && ctx.Err() == nil {
			_ = s.channel.Send(message{Error: err.Error()})
		}
	}
}

func (s *session) passWarnings(ctx context.Context) {
	for {
		select {
		case text := <-s.warnings:
			_ = s.channel.Send(message{Warning: text}) // A failure shows when receiving too.
		case <-ctx.Done():
			return
		}
	}
}

func (s *session) answer(ctx context.Context, r request) error {
	switch r.Do {
	case "next":
		return s.reader.Next(ctx, s.send)
	case "applied":
		s.reader.Applied()
	case "refused":
		s.reader.Refused(r.Why)
	case "missed":
		s.reader.Missed()
	case "borrow":
		return s.channel.Send(message{Borrowed: new(s.reader.BorrowAgain())})
	default:
		return fmt.Errorf("%.20q is no request", r.Do)
	}
	return nil
}

func (s *session) send(u *weights.Update) error {
	files := u.Files
	for ; len(files) > channel.MaxFiles; files = files[channel.MaxFiles:] {
		if err := s.channel.Send(message{}, files[:channel.MaxFiles]...); err != nil {
			return err
		}
	}
	return s.channel.Send(message{Update: u}, files...)
}
