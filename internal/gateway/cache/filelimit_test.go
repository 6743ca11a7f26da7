package cache

import (
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// The limit holds for the whole process, so this test must not be parallel.
func TestMemoryGrowsUnderALimitOnFileSize(t *testing.T) {
	s := must.Get(newSlots())
	defer unix.Close(s.fd)
	var limit unix.Rlimit
	must.Do(unix.Getrlimit(unix.RLIMIT_FSIZE, &limit))
	must.Do(unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Max: limit.Max}))
	err := s.grow()
	must.Do(unix.Setrlimit(unix.RLIMIT_FSIZE, &limit))
	if err != nil {
		t.Fatal(err)
	}
	one, got := s.get(), []byte{0}
	one.data[0] = 7
	if _, err := unix.Pread(one.FD, got, one.Off); err != nil || got[0] != 7 {
		t.Fatalf("read %v from the slot's file: %v", got, err)
	}
}
