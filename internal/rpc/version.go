package rpc

import (
	"errors"
	"net/http"
	"strconv"
)

// These are the cluster versions at which this release works. catalog.Version explains them. They are
// declared here because every call and every answer to a probe states what its sender supports.
const (
	// Floor is the lowest version. A node that supports only a lower one cannot work beside this release.
	Floor = 7
	// Supported is the highest version.
	Supported = 8
)

// CallerSupports returns the highest cluster version that the sender of r supports. The first release states none.
func CallerSupports(r *http.Request) int {
	version, _ := strconv.Atoi(r.Header.Get(versionHeader))
	return max(version, 1)
}

// ErrTooOld is how a probe fails if the node that answers it does not support the Floor.
var ErrTooOld = errors.New("it runs a release that is too old to be used: upgrade it, and it is used again with all that it stores")

// CheckRelease fails with ErrTooOld if the node does not support the Floor. The leader then treats
// the node as one that is down, so no other code has to know what an older release lacks.
func (h Health) CheckRelease() error {
	if h.Supports < Floor {
		return ErrTooOld
	}
	return nil
}
