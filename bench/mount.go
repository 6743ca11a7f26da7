package main

import (
	"context"
	"maps"
	"sync"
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
		MountOptions: fuse.MountOptions{DirectMount: true, MaxWrite: 1 << 20, DisableSplice: true},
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
	return &openFile{file: m.file, blocks: map[int64]func() []byte{}}, fuse.FOPEN_DIRECT_IO, fs.OK
}

const (
	mountBlock  = 8 << 20
	blocksAhead = 3
	// A shorter read, such as the client's sample of each file, starts no block.
	longRead = 256 << 10
)

// openFile computes the blocks ahead of its reader on other cores. Otherwise the client would wait for the generator
// before it could chunk, and be slower than on a real file.
type openFile struct {
	file *checkpoint.File

	mu     sync.Mutex
	blocks map[int64]func() []byte // by number; each waits until its block is ready
}

func (o *openFile) Read(_ context.Context, p []byte, off int64) (fuse.ReadResult, syscall.Errno) {
	n := min(int64(len(p)), max(o.file.Size()-off, 0))
	if n < longRead {
		_, _ = o.file.ReadAt(p[:n], off) // it fails only at the file's end
		return fuse.ReadResultData(p[:n]), fs.OK
	}
	rest := o.block(off / mountBlock)()[off%mountBlock:]
	if int64(len(rest)) >= n {
		return fuse.ReadResultData(rest[:n]), fs.OK
	}
	copy(p[copy(p, rest):n], o.block(off/mountBlock+1)())
	return fuse.ReadResultData(p[:n]), fs.OK
}

// block starts a block and those after it, and forgets all others.
func (o *openFile) block(number int64) func() []byte {
	o.mu.Lock()
	defer o.mu.Unlock()
	maps.DeleteFunc(o.blocks, func(i int64, _ func() []byte) bool { return i < number || i > number+blocksAhead })
	for i := number; i <= number+blocksAhead; i++ {
		if o.blocks[i] == nil {
			o.blocks[i] = sync.OnceValue(func() []byte {
				data := make([]byte, min(max(o.file.Size()-i*mountBlock, 0), mountBlock))
				_, _ = o.file.ReadAt(data, i*mountBlock) // the block ends with the file
				return data
			})
			go o.blocks[i]()
		}
	}
	return o.blocks[number]
}
