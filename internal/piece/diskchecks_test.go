package piece

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"granary/internal/must"
)

// fault decides what becomes of one request to a disk. It may block.
type fault func(errorfs.Op) error

// faultyDisk passes requests on to a real disk, until it is given a fault.
type faultyDisk struct {
	fault atomic.Pointer[fault]
	full  atomic.Bool // it reports no free bytes
}

type fillableFS struct {
	roomyFS
	full *atomic.Bool
}

func (f fillableFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.full.Load() {
		return vfs.DiskUsage{}, nil
	}
	return f.roomyFS.GetDiskUsage(path)
}

func (d *faultyDisk) set(f fault) { d.fault.Store(&f) }

func (d *faultyDisk) over(real vfs.FS) vfs.FS {
	return fillableFS{roomyFS{errorfs.Wrap(real, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if f := d.fault.Load(); f != nil && *f != nil {
			if err := (*f)(op); err != nil {
				return &fs.PathError{Op: "request", Path: op.Path, Err: err}
			}
		}
		return nil
	}))}, &d.full}
}

func anyRequest(errorfs.Op) bool   { return true }
func anyWrite(op errorfs.Op) bool  { return op.Kind.ReadOrWrite() == errorfs.OpIsWrite }
func syncing(op errorfs.Op) bool   { return op.Kind == errorfs.OpFileSync }
func bytesRead(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt }
func piecesRead(op errorfs.Op) bool {
	return bytesRead(op) && !strings.Contains(op.Path, "/tmp/")
}

func failing(which func(errorfs.Op) bool, err error) fault {
	return func(op errorfs.Op) error {
		if which(op) {
			return err
		}
		return nil
	}
}

func stateOf(s *Store) string {
	switch h, err := s.Probe(context.Background()); {
	case err != nil:
		return "down"
	case h.Unwritable != "" && Room(h, true) == 0:
		return "unwritable"
	}
	return "up"
}

// watchedStore has a few pieces, and checks its disk at the given interval.
func watchedStore(t *testing.T, every time.Duration) (*Store, *faultyDisk) {
	var disk faultyDisk
	s := must.Get(open(disk.over(vfs.NewMem()), "/node", 0, nil))
	for gen := range uint64(5) {
		must.Do(put(s, Name{Gen: gen << (bucketBits - 1)}))
	}
	go s.WatchDisk(t.Context(), every)
	return s, &disk
}

func TestProbeSaysWhatTheDiskCanDo(t *testing.T) {
	const slow, hangs = 15 * time.Second, time.Hour
	for name, c := range map[string]struct {
		which func(errorfs.Op) bool
		err   error
		delay time.Duration
		full  bool
		want  string
	}{
		"shut down":           {which: anyRequest, err: syscall.EIO, want: "down"},
		"every read fails":    {which: bytesRead, err: syscall.EIO, want: "down"},
		"reads hang":          {which: bytesRead, delay: hangs, want: "down"},
		"only pieces hang":    {which: piecesRead, delay: hangs, want: "down"},
		"read-only":           {which: anyWrite, err: syscall.EROFS, want: "unwritable"},
		"syncs fail":          {which: syncing, err: syscall.EIO, want: "unwritable"},
		"writes hang":         {which: anyWrite, delay: hangs, want: "unwritable"},
		"bad sectors":         {which: piecesRead, err: syscall.EIO, want: "up"},
		"full":                {which: anyWrite, err: syscall.ENOSPC, full: true, want: "up"},
		"out of inodes":       {which: anyWrite, err: syscall.ENOSPC, want: "unwritable"},
		"over its quota":      {which: anyWrite, err: syscall.EDQUOT, full: true, want: "up"},
		"over a hidden quota": {which: anyWrite, err: syscall.EDQUOT, want: "unwritable"},
		"too many open files": {which: func(op errorfs.Op) bool { return op.Kind != errorfs.OpStat }, err: syscall.EMFILE, want: "up"},
		"busy":                {which: func(op errorfs.Op) bool { return op.Kind != errorfs.OpStat }, delay: slow, want: "up"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, disk := watchedStore(t, 5*time.Second)
				disk.full.Store(c.full)
				healed := make(chan struct{})
				disk.set(func(op errorfs.Op) error {
					if !c.which(op) {
						return nil
					}
					select {
					case <-time.After(c.delay):
					case <-healed:
					}
					return c.err
				})
				for second := range 200 {
					time.Sleep(time.Second)
					if got := stateOf(s); got != c.want && (second >= 30 || c.want == "up") {
						t.Errorf("after %d seconds the node is %s, want %s", second, got, c.want)
						break
					}
				}
				disk.set(nil)
				close(healed)
				time.Sleep(3 * time.Second)
				if got, pieces := stateOf(s), len(must.Get(s.List(everything)).Pieces); got != "up" || pieces != 5 {
					t.Errorf("once the disk is well the node is %s, with %d pieces", got, pieces)
				}
			})
		})
	}
}

func TestFailedRequestHasTheDiskCheckedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, disk := watchedStore(t, 1000*time.Hour)
		disk.set(failing(syncing, syscall.EIO))
		err := put(s, Name{Gen: 9})
		time.Sleep(2 * time.Second)
		if got := stateOf(s); err == nil || got != "unwritable" {
			t.Fatalf("the put gave %v, and the node is %s", err, got)
		}
	})
}

func TestReaderLearnsThatTheDiskCannotReadAPiece(t *testing.T) {
	var disk faultyDisk
	s, mux := must.Get(open(disk.over(vfs.Default), t.TempDir(), 0, nil)), http.NewServeMux()
	s.Register(mux)
	const size, badAt = 1 << 20, 300 << 10
	name := Name{Gen: 1}
	must.Get(s.Put(Put{Name: name, Len: size}, bytes.NewReader(make([]byte, size))))
	c, peer := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mux.ServeHTTP(&cutShort{w, badAt}, r)
	}))
	read := func() error {
		body := must.Get(c.Get(t.Context(), peer, name, 0, size))
		defer body.Close()
		_, err := io.ReadAll(body)
		return err
	}
	if err := read(); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("when the network cuts the answer: %v", err)
	}
	disk.set(failing(func(op errorfs.Op) bool { return bytesRead(op) && op.Offset == badAt }, syscall.EIO))
	if err := read(); !errors.Is(err, ErrUnreadable) {
		t.Fatalf("with a bad sector: %v", err)
	}
	s.reading.outcome.Store(&errHung)
	if err := read(); err == nil || errors.Is(err, ErrUnreadable) {
		t.Fatalf("when the whole disk has failed: %v", err)
	}
}

// cutShort ends an answer after some bytes.
type cutShort struct {
	http.ResponseWriter
	left int
}

func (w *cutShort) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	w.left -= n
	if n < len(p) {
		err = io.ErrShortWrite
	}
	return n, err
}
