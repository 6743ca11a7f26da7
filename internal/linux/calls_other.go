//go:build !linux

package linux

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// These constants and functions only let the binary build. The functions return Require's error, or panic with it if
// they cannot return one.
const PollPeerClosed, CloseOnExec, SocketPriority, HugePages, NoHugePages, FreeLazily, PopulateRead, PopulateWrite = 0, 0, 0, 0, 0, 0, 0, 0

func TotalMemory() int64                      { panic(Require()) }
func IsResident([]byte) bool                  { panic(Require()) }
func IdleTime() (time.Duration, error)        { return 0, Require() }
func BytesReceived(int) (uint64, error)       { return 0, Require() }
func MemoryFile(string) (int, error)          { return -1, Require() }
func CreateNameless(string) (*os.File, error) { return nil, Require() }
func GiveName(_, _ *os.File, _ string) error  { return Require() }
func PunchHole(int, int64, int64) error       { return Require() }
func Allocate(int, int64) error               { return Require() }
func ShareBlocks(int, int) error              { return Require() }
func StartReading(int, int64, int64) error    { return Require() }
func FinishReading(int, int64) error          { return Require() }
func StartWriting(int, int64, int64) error    { return Require() }
func BypassCache(int, bool) error             { return Require() }
func Dependent() *syscall.SysProcAttr         { panic(Require()) }
func FreeBytes(*unix.Statfs_t) int64          { panic(Require()) }

// RoomInMemory finds none.
func RoomInMemory(string) int64 { return 0 }

// IsInMemory is false, since only Linux says so.
func IsInMemory(*os.File) bool { return false }

// HasWriter is false, since only Linux says so.
func HasWriter(*os.File) bool { return false }

// IsOpen is false, since only Linux says so.
func IsOpen(*os.File) bool { return false }

// MayHaveWriter is true, since only Linux says that there is none.
func MayHaveWriter(*os.File) bool { return true }

// MayBeOpen is true, since only Linux says that it is not.
func MayBeOpen(*os.File) bool { return true }

// OwnProgram returns the path of this program's file.
func OwnProgram() (string, error) { return os.Executable() }

// AdoptOrphans fails, since only Linux lets a process do so.
func AdoptOrphans() error { return Require() }

// SignalDescendants reaches only those that are in the process group.
func SignalDescendants(group int, signal syscall.Signal) { _ = syscall.Kill(-group, signal) }

// IsLocal is false, since only Linux says so.
func IsLocal(*os.File) bool { return false }
