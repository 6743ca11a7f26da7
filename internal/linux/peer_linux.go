package linux

import "golang.org/x/sys/unix"

// PeerUser returns the id of the user at the other end of a Unix socket.
func PeerUser(fd int) (int, error) {
	peer, err := unix.GetsockoptUcred(fd, unix.SOL_SOCKET, unix.SO_PEERCRED)
	return int(peer.Uid), err
}
