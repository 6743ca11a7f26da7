package cluster

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"granary/internal/must"
)

func TestCopyOfAFolderTakesTheSameRoom(t *testing.T) {
	src, dst := t.TempDir(), t.TempDir()
	f := must.Get(os.Create(filepath.Join(src, "sparse")))
	defer f.Close()
	must.Get(f.WriteAt([]byte("first"), 1<<20))
	must.Get(f.WriteAt([]byte("second"), 3<<20))
	if err := f.Truncate(5 << 20); err != nil {
		t.Fatal(err)
	}
	if err := copyDir(dst, src); err != nil {
		t.Fatal(err)
	}
	copied := filepath.Join(dst, "sparse")
	if !bytes.Equal(must.Get(os.ReadFile(copied)), must.Get(os.ReadFile(f.Name()))) {
		t.Error("the copy has other bytes")
	}
	if got, want := Occupied(must.Get(os.Stat(copied))), Occupied(must.Get(f.Stat())); got != want {
		t.Errorf("the copy takes %d bytes, and the original %d", got, want)
	}
}
