//go:build !linux

package linux

func PeerUser(int) (int, error) { return -1, Require() }
