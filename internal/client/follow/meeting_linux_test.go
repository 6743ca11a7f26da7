package follow

import (
	"crypto/rand"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/client/channel"
	"granary/internal/must"
)

func channelOf(f *os.File) *channel.Channel {
	defer f.Close()
	return channel.New(must.Get(net.FileConn(f)).(*net.UnixConn))
}

// joins reports whether a process with this token is handed over to a leader.
func joins(t *testing.T, subject, token string) bool {
	ends := must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0))
	ours, theirs := channelOf(os.NewFile(uintptr(ends[0]), "ours")), channelOf(os.NewFile(uintptr(ends[1]), "theirs"))
	defer ours.Close()
	defer theirs.Close()
	m := &Meeting{Subject: subject, Token: func() string { return token }}
	defer m.Close()
	if !must.Get(m.Join(ours)) {
		return false
	}
	var welcome message
	if sockets := must.Get(theirs.Receive(&welcome)); len(sockets) != 1 || welcome.Pid != 7 {
		t.Errorf("the process got %+v and %d sockets", welcome, len(sockets))
	}
	return true
}

func TestOnlyTheSameSubjectAndTokenShareAFollower(t *testing.T) {
	var token atomic.Value
	token.Store("reader")
	leader := &Meeting{Subject: rand.Text(), Token: func() string { return token.Load().(string) }}
	must.Get(leader.Join(nil))
	defer leader.Close()
	go leader.admit(func(c *channel.Channel) {
		c.Send(message{Pid: 7})
		c.Close()
	})
	if !joins(t, leader.Subject, "reader") || joins(t, leader.Subject, "other") || joins(t, leader.Subject+"2", "reader") {
		t.Error("the wrong processes share it")
	}
	token.Store("admin")
	if joins(t, leader.Subject, "reader") {
		t.Error("the old token shares a follower that has logged in anew")
	}
}
