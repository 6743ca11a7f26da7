package linux

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"granary/internal/must"
)

// mountOverlay makes an overlayfs that only the test's thread sees, and that ends with it.
func mountOverlay(t *testing.T) string {
	dir := t.TempDir()
	for _, name := range []string{"lower", "upper", "work", "disk"} {
		must.Do(os.Mkdir(filepath.Join(dir, name), 0o700))
	}
	disk := filepath.Join(dir, "disk")
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("this needs the right to mount:", err)
	}
	must.Do(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	if err := unix.Mount("overlay", disk, "overlay", 0, fmt.Sprintf("lowerdir=%s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", dir)); err != nil {
		t.Skip("the temporary folder takes no overlay:", err)
	}
	t.Cleanup(func() { must.Do(unix.Unmount(disk, unix.MNT_DETACH)) })
	return disk
}

func TestAMappingShowsAfterItsDescriptorIsClosed(t *testing.T) {
	for name, makeFolder := range map[string]func(*testing.T) string{"plain": (*testing.T).TempDir, "overlay": mountOverlay} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(makeFolder(t), "weights")
			must.Do(os.WriteFile(path, make([]byte, 4096), 0o600))
			f := must.Get(os.Open(path))
			defer f.Close()
			if HasWriter(f) || name == "plain" && (IsOpen(f) || MayHaveWriter(f) != hidesMappings(f)) {
				t.Error("a file that nobody has is taken for busy")
			}
			for _, m := range []struct{ open, protection int }{{os.O_RDONLY, unix.PROT_READ}, {os.O_RDWR, unix.PROT_WRITE}} {
				opened, writes := must.Get(os.OpenFile(path, m.open, 0)), m.open == os.O_RDWR
				mapped := must.Get(unix.Mmap(int(opened.Fd()), 0, 4096, m.protection, unix.MAP_SHARED))
				must.Do(opened.Close())
				lastSearch.until = time.Time{}
				if !IsOpen(f) || !MayBeOpen(f) || HasWriter(f) != writes || writes && !MayHaveWriter(f) {
					t.Errorf("mapped for writing %v: open %v %v, written %v %v", writes, IsOpen(f), MayBeOpen(f), HasWriter(f), MayHaveWriter(f))
				}
				must.Do(unix.Munmap(mapped))
			}
		})
	}
}
