// Package linux wraps the system calls that only Linux has.
//
// Nodes run only on Linux, but the binary also builds for other systems, so that the operator's commands work there. On
// those, Require refuses to start a node. `granary pull` still runs, and does without the calls that fail.
package linux

import (
	"fmt"
	"runtime"
)

// UsualPriority and BulkPriority are TC_PRIO_BESTEFFORT and TC_PRIO_BULK, for SocketPriority. They only order this
// machine's own queues, and change nothing in the packets.
const UsualPriority, BulkPriority = 0, 2

// Require fails on any other system.
func Require() error {
	if runtime.GOOS != "linux" {
		return fmt.Errorf("nodes run only on Linux, and this is %s: from here, use the commands that operate a hub", runtime.GOOS)
	}
	return nil
}
