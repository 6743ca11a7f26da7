package piece

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"granary/internal/must"
)

func creating(op errorfs.Op) bool {
	if op.Kind == errorfs.OpMkdirAll {
		_, err := os.Stat(op.Path)
		return err != nil
	}
	return op.Kind == errorfs.OpCreate
}

func TestStoreStartsOnADiskThatTakesNoWrites(t *testing.T) {
	for _, c := range []struct {
		refusal error
		full    bool
	}{{syscall.ENOSPC, true}, {syscall.ENOSPC, false}, {syscall.EROFS, false}} {
		refusal := c.refusal
		for pieces := range 2 {
			first, dir := stocked(t, hostA)
			if pieces == 0 {
				must.Do(first.Delete(Name{Gen: 1}))
			}
			var disk faultyDisk
			disk.full.Store(c.full)
			disk.set(failing(func(op errorfs.Op) bool {
				return creating(op) || errors.Is(refusal, syscall.EROFS) && op.Kind == errorfs.OpRemoveAll
			}, refusal))
			s, err := OpenFolder(Folder{disk.over(vfs.Default), dir, hostA}, 0)
			if err != nil {
				t.Fatalf("%v, with %d pieces: %v", refusal, pieces, err)
			}
			h := must.Get(s.Health())
			if (h.Disk == first.disk) != (pieces > 0) || h.WantsStamp || (h.Unwritable == "") != c.full ||
				len(must.Get(s.List(everything)).Pieces) != pieces || !errors.Is(put(s, Name{Gen: 2}), ErrFull) || must.Get(s.Health()) != h {
				t.Fatalf("%v, with %d pieces: the store is %+v", refusal, pieces, h)
			}
			disk.set(nil)
			disk.full.Store(false)
			if err := put(s, Name{Gen: 2}); err != nil || must.Get(s.Health()).Boot == h.Boot || must.Get(s.Health()).Disk == 0 {
				t.Fatalf("%v, with %d pieces: once the disk writes, a put gives %v", refusal, pieces, err)
			}
		}
	}
}

func TestCrampedStoreRefusesAnothersFolder(t *testing.T) {
	_, mine := stocked(t, hostA)
	_, theirs := stocked(t, hostB)
	var disk faultyDisk
	disk.set(failing(creating, syscall.ENOSPC))
	s := must.Get(OpenFolder(Folder{disk.over(vfs.Default), mine, hostA}, 0))
	must.Do(errors.Join(os.RemoveAll(mine), os.Rename(theirs, mine)))
	disk.set(nil)
	if err := s.Delete(Name{Gen: 1}); !errors.Is(err, ErrForeign) {
		t.Fatalf("got %v", err)
	}
}
