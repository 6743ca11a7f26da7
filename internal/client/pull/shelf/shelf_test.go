package shelf

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/format/progress"
	"granary/internal/must"
)

func TestAwaitWaitsOnlyForWhatIsComing(t *testing.T) {
	data, path := bytes.Repeat([]byte("weights"), BlockLen/3), filepath.Join(t.TempDir(), "file")
	must.Do(os.WriteFile(path, data, 0o600))
	file := File{SHA256: fmt.Sprintf("%x", sha256.Sum256(data)), Path: path, Size: int64(len(data)), Modified: must.Get(os.Stat(path)).ModTime().UnixNano()}
	bring := func(files ...File) func(*Shelf) {
		return func(s *Shelf) {
			var done atomic.Int64
			s.Begin("new", &done)
			for range 10 {
				done.Add(1)
				time.Sleep(time.Minute)
			}
			if files != nil {
				s.Put("new", files)
			}
			s.End("new", files == nil)
		}
	}
	wrongCRC := file
	wrongCRC.HasCRC = true
	for name, c := range map[string]struct {
		head     progress.Head
		path     string
		follower func(*Shelf)
		waits    time.Duration
		opens    bool
	}{
		"a slow pull":          {head: progress.Head{Commit: "new"}, follower: bring(file), waits: 10 * time.Minute, opens: true},
		"a preparation":        {head: progress.Head{Commit: "old", Prepared: "new"}, follower: bring(file), waits: 10 * time.Minute, opens: true},
		"a pull that fails":    {head: progress.Head{Commit: "new"}, follower: bring(), waits: 10 * time.Minute},
		"a damaged file":       {head: progress.Head{Commit: "new"}, follower: bring(wrongCRC), waits: 10 * time.Minute},
		"a stuck follower":     {head: progress.Head{Commit: "new"}, waits: standstill + askEvery},
		"another revision":     {head: progress.Head{Commit: "old"}},
		"an unfinished upload": {head: progress.Head{Commit: "new", Unfinished: "a"}},
		"an excluded file":     {head: progress.Head{Commit: "new"}, path: "excluded"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Shelf{Say: func(string) {}, Takes: func(path string) bool { return path != "excluded" },
				Head: func(context.Context) (progress.Head, error) { return c.head, nil }}
			if c.follower != nil {
				go c.follower(s)
			}
			began := time.Now()
			r := s.Await(t.Context(), "new", c.path, file.SHA256)
			if waited := time.Since(began); waited != c.waits || (r != nil) != c.opens {
				t.Fatalf("%s: got %v after %v", name, r, waited)
			} else if r == nil {
				return
			}
			defer r.Close()
			var got bytes.Buffer
			if !r.Select(5, file.Size-6) || must.Get(io.CopyBuffer(struct{ io.Writer }{&got}, r, make([]byte, BlockLen))) == 0 || !bytes.Equal(got.Bytes(), data[5:file.Size-1]) {
				t.Errorf("%s: the range has the wrong bytes", name)
			}
			if r.Select(1, file.Size) {
				t.Errorf("%s: a range may pass the end", name)
			}
		})
	}
}
