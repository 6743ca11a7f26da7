package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Requests is a set of the kinds of request that a disk gets.
type Requests uint8

// The kinds of request.
const (
	Lookups Requests = 1 << iota // of names and sizes, and opening and listing
	Reads                        // of files' bytes
	Writes                       // every change
	Syncs

	AllRequests = Lookups | Reads | Writes | Syncs
)

// DiskFault says what becomes of some requests. The zero value is a disk that works.
type DiskFault struct {
	Of    Requests
	Error syscall.Errno // they fail with this, or hang until the fault ends if it is zero
	// Beyond, if set, narrows a fault of reads to those that go beyond this offset, as if the rest of each file lay on bad sectors.
	Beyond uint64
}

// MayGiveFaultyDisks reports whether this process may mount FUSE file systems, which GiveFaultyDisk needs.
func MayGiveFaultyDisks() bool {
	dir, err := os.MkdirTemp("", "granary-fuse-")
	if err != nil {
		return false
	}
	defer os.RemoveAll(dir)
	at := filepath.Join(dir, "disk")
	_, err = mountFaultyDisk(filepath.Join(dir, "files"), at)
	return err == nil && syscall.Unmount(at, syscall.MNT_DETACH) == nil
}

// GiveFaultyDisk kills the node and moves its folder to a disk that SetDiskFault can make fail or hang.
// The disk lasts as long as that of GiveOwnDisk.
func (c *Cluster) GiveFaultyDisk(name string) error {
	if err := errors.Join(c.Kill(name), c.leaveOwnDisk(name)); err != nil {
		return err
	}
	return c.moveFolder(name, func(dir string) error {
		files := filepath.Join(c.Dir, "disks", name)
		if err := errors.Join(os.RemoveAll(dir), os.RemoveAll(files)); err != nil {
			return err
		}
		disk, err := mountFaultyDisk(files, dir)
		if err == nil {
			c.ownDisks.Store(name, disk)
		}
		return err
	})
}

// HasFaultyDisk reports whether the node still has the disk that GiveFaultyDisk gave it.
func (c *Cluster) HasFaultyDisk(name string) bool { return c.faultyDisk(name) != nil }

// SetDiskFault ends the last fault of the nodes' disks, and begins this one. The test's own requests are not hit.
// A node cannot be killed while a request of its hangs.
func (c *Cluster) SetDiskFault(fault DiskFault, names ...string) error {
	for _, name := range names {
		disk := c.faultyDisk(name)
		if disk == nil {
			return fmt.Errorf("%s has no faulty disk", name)
		}
		disk.set(fault)
	}
	return nil
}

// endDiskFaults lets every hanging request go on.
func (c *Cluster) endDiskFaults() {
	for name := range c.ownDisks.Range {
		_ = c.SetDiskFault(DiskFault{}, name.(string)) // it fails for a disk of another kind
	}
}

func (c *Cluster) faultyDisk(name string) *faultyDisk {
	own, _ := c.ownDisks.Load(name)
	disk, _ := own.(*faultyDisk)
	return disk
}

// faultyDisk is a FUSE file system that passes requests on to a folder, apart from those that its fault hits.
type faultyDisk struct {
	fuse.RawFileSystem

	mu    sync.Mutex
	fault DiskFault
	ended chan struct{} // closed when the fault ends
}

func mountFaultyDisk(files, at string) (*faultyDisk, error) {
	if err := errors.Join(os.MkdirAll(files, 0o700), os.MkdirAll(at, 0o700)); err != nil {
		return nil, err
	}
	root, err := fs.NewLoopbackRoot(files)
	if err != nil {
		return nil, err
	}
	// With passthrough, the kernel would read and write the files by itself.
	options := fs.Options{MountOptions: fuse.MountOptions{DirectMountStrict: true, MaxWrite: 1 << 20, DisableXAttrs: true,
		DisableSplice: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH}}
	disk := &faultyDisk{RawFileSystem: fs.NewNodeFS(root, &options), ended: make(chan struct{})}
	server, err := fuse.NewServer(disk, at, &options.MountOptions)
	if err != nil {
		return nil, err
	}
	go server.Serve()
	return disk, server.WaitMount()
}

func (d *faultyDisk) set(fault DiskFault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.ended)
	d.fault, d.ended = fault, make(chan struct{})
}

// serve calls do unless the fault makes the request fail. end is where a read ends.
func (d *faultyDisk) serve(kind Requests, from *fuse.InHeader, end uint64, do func() fuse.Status) fuse.Status {
	d.mu.Lock()
	fault, ended := d.fault, d.ended
	d.mu.Unlock()
	if fault.Of&kind == 0 || kind == Reads && end <= fault.Beyond || isOwnThread(from.Pid) {
		return do()
	}
	if fault.Error != 0 {
		return fuse.Status(fault.Error)
	}
	<-ended
	return do()
}

func isOwnThread(id uint32) bool {
	_, err := os.Stat(fmt.Sprint("/proc/self/task/", id))
	return err == nil
}

func (d *faultyDisk) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return d.serve(Lookups, in, 0, func() fuse.Status { return d.RawFileSystem.Lookup(cancel, in, name, out) })
}

func (d *faultyDisk) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.serve(Lookups, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.GetAttr(cancel, in, out) })
}

func (d *faultyDisk) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.serve(Lookups, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.Open(cancel, in, out) })
}

func (d *faultyDisk) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.serve(Lookups, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.OpenDir(cancel, in, out) })
}

func (d *faultyDisk) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return d.serve(Lookups, in, 0, func() fuse.Status { return d.RawFileSystem.StatFs(cancel, in, out) })
}

func (d *faultyDisk) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return d.serve(Writes, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.Create(cancel, in, name, out) })
}

func (d *faultyDisk) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return d.serve(Writes, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.Mkdir(cancel, in, name, out) })
}

func (d *faultyDisk) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	return d.serve(Writes, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.Rename(cancel, in, from, to) })
}

func (d *faultyDisk) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.serve(Writes, in, 0, func() fuse.Status { return d.RawFileSystem.Unlink(cancel, in, name) })
}

func (d *faultyDisk) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.serve(Writes, in, 0, func() fuse.Status { return d.RawFileSystem.Rmdir(cancel, in, name) })
}

func (d *faultyDisk) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.serve(Writes, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.SetAttr(cancel, in, out) })
}

func (d *faultyDisk) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return d.serve(Writes, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.Fallocate(cancel, in) })
}

func (d *faultyDisk) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.serve(Syncs, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.Fsync(cancel, in) })
}

func (d *faultyDisk) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.serve(Syncs, &in.InHeader, 0, func() fuse.Status { return d.RawFileSystem.FsyncDir(cancel, in) })
}

func (d *faultyDisk) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (read fuse.ReadResult, status fuse.Status) {
	status = d.serve(Reads, &in.InHeader, in.Offset+uint64(in.Size), func() fuse.Status {
		read, status = d.RawFileSystem.Read(cancel, in, buf)
		return status
	})
	return read, status
}

func (d *faultyDisk) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (written uint32, status fuse.Status) {
	status = d.serve(Writes, &in.InHeader, 0, func() fuse.Status {
		written, status = d.RawFileSystem.Write(cancel, in, data)
		return status
	})
	return written, status
}
