package follow

// This file lets the processes of one machine find one follower.
//
// The first listens at an abstract Unix socket, which is no file and goes with it. Any user can see its address and call it, so both
// sides check the other's user, and the caller must show that it has the same token.

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"granary/internal/client/channel"
	"granary/internal/linux"
)

// mostTries bounds how often a follower is found that is just ending, or that turns the caller away.
const mostTries = 20

// Meeting is the place of the processes that want the same, with the same token.
type Meeting struct {
	// Subject is all that they must agree on.
	Subject string
	Token   func() string

	listener *net.UnixListener // nil unless this process leads the meeting
}

type hello struct{ Proof []byte }

func (m *Meeting) digest(purpose string) []byte {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s %d %q %q", purpose, os.Geteuid(), m.Subject, m.Token()))
	return sum[:]
}

// Join hands a process over to the follower that leads the meeting, and reports whether there is one. Otherwise the caller is to
// follow. It then leads, unless the place has been taken by a stranger.
func (m *Meeting) Join(process *channel.Channel) (joined bool, _ error) {
	address := &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@granary-follower-%x", m.digest("address")[:16])}
	for range mostTries {
		if listener, err := net.ListenUnix(address.Net, address); err == nil {
			m.listener = listener
			break
		}
		var welcome message
		if socket, err := m.call(address, &welcome); err == nil {
			defer socket.Close()
			return true, process.Send(welcome, socket)
		}
		time.Sleep(10 * time.Millisecond)
	}
	return false, nil
}

// call returns a socket on which the leader has begun a session, and that session's first message.
func (m *Meeting) call(address *net.UnixAddr, welcome *message) (*os.File, error) {
	conn, err := net.DialUnix(address.Net, nil, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	if !isOwnUser(conn) {
		return nil, errors.New("another user listens there")
	}
	leader := channel.New(conn)
	if err := leader.Send(hello{m.digest("proof")}); err != nil {
		return nil, err
	}
	if _, err := leader.Receive(welcome); err != nil {
		return nil, err
	}
	return conn.File()
}

func isOwnUser(conn *net.UnixConn) (is bool) {
	raw, err := conn.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		user, err := linux.PeerUser(int(fd))
		is = err == nil && user == os.Geteuid()
	}) == nil && is
}

// admit calls serve beside it for each caller that may join, until Close.
func (m *Meeting) admit(serve func(*channel.Channel)) {
	for m.listener != nil {
		conn, err := m.listener.AcceptUnix()
		if err != nil {
			m.Close() // Later callers follow for themselves.
			return
		}
		go func() {
			if caller := channel.New(conn); isOwnUser(conn) && m.proves(caller) {
				serve(caller)
			} else {
				caller.Close()
			}
		}()
	}
}

// proves compares with the token as it is now, since a login may have replaced the one that gave the address.
func (m *Meeting) proves(caller *channel.Channel) bool {
	var said hello
	_, err := caller.Receive(&said)
	return err == nil && subtle.ConstantTimeCompare(said.Proof, m.digest("proof")) == 1
}

// Close gives the place up.
func (m *Meeting) Close() {
	if m.listener != nil {
		m.listener.Close()
	}
}
