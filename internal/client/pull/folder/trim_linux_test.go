package folder

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"granary/internal/must"
)

func TestAFollowerReturnsToASnapshotThatAnotherUserRecorded(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	s := sharedCache{t, t.TempDir()}
	first := s.pull("one", "1")
	s.pull("one", "2")
	s.after(func(f Folder) {
		c, ok := f.(*cache)
		if !ok {
			t.Fatalf("the folder is a %T", f)
		}
		must.Do(filepath.WalkDir(s.dir, func(name string, d fs.DirEntry, err error) error {
			if err != nil || d.Type() == fs.ModeSymlink {
				return err
			}
			return os.Chmod(name, 0o777)
		}))
		done := make(chan error)
		go func() {
			runtime.LockOSThread() // The thread ends with the goroutine, and its user with it.
			must.Do(syscall.Setfsuid(2002))
			done <- c.noteLive(first)
		}()
		if err := <-done; err != nil {
			t.Fatal(err)
		}
		newest, links := c.ownSnapshots(first)[1].Name(), c.linksIn(c.recordOf("one", first.Commit))
		if newest != first.Commit || len(links) != 2 {
			t.Errorf("the newest record is %s, and the live one has the links %v", newest, links)
		}
	})
}
