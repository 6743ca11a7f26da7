package main

import (
	"context"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"granary/bench/checkpoint"
)

// mount shows a checkpoint as the read-only folder dir, so that the stock client can push one that is too large for the
// disk.
func mount(c *checkpoint.Checkpoint, dir string) (unmount func() error, _ error) {
	root := &fs.Inode{}
	server, err := fs.Mount(dir, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, MaxWrite: 512 << 10},
		OnAdd: func(ctx context.Context) {
			for _, f := range c.Files {
				root.AddChild(f.Name, root.NewPersistentInode(ctx, &mountedFile{file: f}, fs.StableAttr{}), false)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	return server.Unmount, nil
}

type mountedFile struct {
	fs.Inode
	file *checkpoint.File
}

func (m *mountedFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o444, uint64(m.file.Size())
	return fs.OK
}

// Open bypasses the kernel's cache, which such files would only churn.
func (m *mountedFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, fs.OK
}

func (m *mountedFile) Read(_ context.Context, _ fs.FileHandle, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	n, _ := m.file.ReadAt(p, off) // it fails only at the file's end
	return fuse.ReadResultData(p[:n]), fs.OK
}
