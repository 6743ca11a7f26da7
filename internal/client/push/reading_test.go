package push

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// listedFile lists a folder with one file, after change has been given that file's path.
func listedFile(t *testing.T, change func(local string)) *file {
	local := filepath.Join(t.TempDir(), "weights.npy")
	must.Do(os.WriteFile(local, make([]byte, 1<<16), 0o600))
	change(local)
	return must.Get(new(Pusher).list(filepath.Dir(local)))[0]
}

func TestAFileThatHasGoneSinceItWasReadMayHaveBeenIncomplete(t *testing.T) {
	f := listedFile(t, func(string) {})
	must.Do(checkUnchanged([]*file{f}))
	must.Do(os.Rename(f.local, f.local+".done"))
	if checkUnchanged([]*file{f}) == nil {
		t.Error("it passed for unchanged")
	}
}

func TestAMappedFileIsRefusedOnlyIfItIsWrittenWhileItIsRead(t *testing.T) {
	for _, isWritten := range []bool{false, true} {
		var mapped []byte
		f := listedFile(t, func(local string) {
			opened := must.Get(os.OpenFile(local, os.O_RDWR, 0))
			defer opened.Close()
			mapped = must.Get(unix.Mmap(int(opened.Fd()), 0, 1<<16, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
			mapped[0] = 1 // Further writes to this page change none of the file's times.
		})
		defer unix.Munmap(mapped)
		var secondErr error
		r := &reader{file: f, left: f.size(), count: func(int) {}, later: func(readAgain func() error) { secondErr = readAgain() }}
		must.Get(r.Read(make([]byte, 100)))
		if isWritten {
			mapped[0] = 2
		}
		if _, err := io.ReadAll(r); (err != nil || secondErr != nil) != isWritten {
			t.Errorf("written %v: the readings ended with %v and %v", isWritten, err, secondErr)
		}
	}
}
