package up

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"granary/internal/linux"

	"golang.org/x/sys/unix"
)

// Ports are chosen below the range that the kernel gives to outgoing connections.
const firstPort, endPort = 10000, 32768

// Reservation keeps other programs from taking the cluster's ports while its nodes are down. It binds each port without
// listening, so a caller is refused just as by a dead machine. The node itself can still listen there, because both
// sockets have SO_REUSEADDR. The search for free ports binds without that option, and so skips the ports that other
// clusters have reserved.
type Reservation []int

// Reserve reserves the given ports, and chooses a free one for each that is zero.
func Reserve(ports []*int) (r Reservation, err error) {
	defer func() {
		if err != nil {
			r.Release()
		}
	}()
	for _, port := range ports {
		if *port != 0 {
			if err := r.bind(*port, true); err != nil {
				return r, fmt.Errorf("port %d: %w (for a new cluster, --port 0 picks free ports)", *port, err)
			}
		}
	}
	const span = endPort - firstPort
	start, tried := rand.IntN(span), 0
	for _, port := range ports {
		for ; *port == 0; tried++ {
			if tried == span {
				return r, errors.New("too few free ports")
			}
			candidate := firstPort + (start+tried)%span
			if err := r.bind(candidate, false); err == nil {
				*port = candidate
			} else if !errors.Is(err, unix.EADDRINUSE) {
				return r, err
			}
		}
	}
	return r, nil
}

// bind reserves one port. own means that the cluster has used the port before, so closed connections may linger on it
// and must not count as a conflict.
func (r *Reservation) bind(port int, own bool) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|linux.CloseOnExec, 0)
	if err != nil {
		return err
	}
	share := func() error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) }
	if own {
		err = share()
	}
	err = errors.Join(err, unix.Bind(fd, &unix.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}), share())
	if err != nil {
		return errors.Join(err, unix.Close(fd))
	}
	*r = append(*r, fd)
	return nil
}

// Release gives the ports up.
func (r Reservation) Release() {
	for _, fd := range r {
		_ = unix.Close(fd)
	}
}
