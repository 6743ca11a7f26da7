package linux

import (
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// OwnProgram returns a path that starts this very program, even if an upgrade has replaced its file.
func OwnProgram() (string, error) { return "/proc/self/exe", nil }

// AdoptOrphans makes this process the parent of each descendant whose own parent ends.
func AdoptOrphans() error { return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) }

// SignalDescendants sends a signal to all descendants of this process, parents first. Other systems cannot list those, and signal
// the process group that is given.
func SignalDescendants(_ int, signal syscall.Signal) {
	self, err := procfs.Self()
	if err != nil {
		return
	}
	all, _ := procfs.AllProcs()
	children := map[int][]procfs.Proc{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], p)
		}
	}
	// /proc may be that of an outer namespace, in which processes have other ids than here.
	depth := len(idsOf(self)) - 1
	for next := children[self.PID]; len(next) > 0; next = append(next[1:], children[next[0].PID]...) {
		if ids := idsOf(next[0]); depth < len(ids) {
			_ = syscall.Kill(int(ids[depth]), signal) // It may have ended, or be another user's.
		}
	}
}

// idsOf returns a process's id in each namespace, from that of /proc inwards.
func idsOf(p procfs.Proc) []uint64 {
	if status, _ := p.NewStatus(); len(status.NSpids) > 0 {
		return status.NSpids
	}
	return []uint64{uint64(p.PID)}
}
