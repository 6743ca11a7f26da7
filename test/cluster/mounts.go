package cluster

import (
	"context"
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// ownMountsVariable is set for a test binary that RerunWithOwnMounts has started.
const ownMountsVariable = "GRANARY_TEST_OWN_MOUNTS"

// HasOwnMounts reports whether RerunWithOwnMounts started this process.
func HasOwnMounts() bool { return os.Getenv(ownMountsVariable) != "" }

// RerunWithOwnMounts prepares to run this test binary again in new user and mount namespaces.
// There it may mount file systems, even if its user is not root.
func RerunWithOwnMounts(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, os.Args[0], args...)
	cmd.Env = append(os.Environ(), ownMountsVariable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}}}
	return cmd
}

// MayMount reports whether this process may mount file systems, which GiveOwnDisk needs.
func MayMount() bool {
	dir, err := os.MkdirTemp("", "granary-mount-")
	if err != nil {
		return false
	}
	defer os.Remove(dir)
	return unix.Mount("granary", dir, "tmpfs", 0, roomyDisk) == nil && unix.Unmount(dir, unix.MNT_DETACH) == nil
}
