package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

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
	// Delay, if set, is the longest that each of them hangs.
	Delay time.Duration
	// Beyond, if set, narrows a fault of reads to those that go beyond this offset, as if the rest of each file lay on bad sectors.
	Beyond uint64
}

// GiveFaultyDisk kills the node, and has it reach its folder through a disk that SetDiskFault can make fail or hang.
// NodeDir leads past that disk, which lasts as long as that of GiveOwnDisk. It needs the right to mount FUSE.
func (c *Cluster) GiveFaultyDisk(name string) error {
	if err := errors.Join(c.Kill(name), c.leaveOwnDisk(name), os.MkdirAll(filepath.Join(c.Dir, "disks"), 0o700)); err != nil {
		return err
	}
	disk := &faultyDisk{files: filepath.Join(c.Dir, "disks", name), at: c.NodeDir(name), ended: make(chan struct{})}
	err := disk.mount()
	if err == nil {
		c.ownDisks.Store(name, disk)
	}
	return err
}

// HasFaultyDisk reports whether the node still has the disk that GiveFaultyDisk gave it.
func (c *Cluster) HasFaultyDisk(name string) bool { return c.faultyDisk(name) != nil }

// SetDiskFault ends the last fault of the nodes' disks, and begins this one.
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
	files, at string

	mu    sync.Mutex
	fault DiskFault
	ended chan struct{} // closed when the fault ends
}

// mount moves the node's folder aside, and takes its place.
func (d *faultyDisk) mount() error {
	if err := errors.Join(os.Rename(d.at, d.files), os.Mkdir(d.at, 0o700)); err != nil {
		return err
	}
	root, err := fs.NewLoopbackRoot(d.files)
	if err != nil {
		return err
	}
	// With passthrough, the kernel would read and write the files by itself.
	options := fs.Options{EntryTimeout: new(time.Second), AttrTimeout: new(time.Second), MountOptions: fuse.MountOptions{
		DirectMountStrict: true, MaxWrite: 1 << 20, DisableXAttrs: true, DisableSplice: true, DisableReadDirPlus: true,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH}}
	d.RawFileSystem = fs.NewNodeFS(root, &options)
	server, err := fuse.NewServer(d, d.at, &options.MountOptions)
	if err != nil {
		return fmt.Errorf("mounting a FUSE file system: %w", err)
	}
	go server.Serve()
	return server.WaitMount()
}

// unmount puts the node's folder back.
func (d *faultyDisk) unmount() error {
	return errors.Join(syscall.Unmount(d.at, syscall.MNT_DETACH), os.Remove(d.at), os.Rename(d.files, d.at))
}

func (d *faultyDisk) set(fault DiskFault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.ended)
	d.fault, d.ended = fault, make(chan struct{})
}

// serve calls do unless the fault makes the request fail. end is where a read ends.
func (d *faultyDisk) serve(kind Requests, end uint64, do func() fuse.Status) fuse.Status {
	d.mu.Lock()
	fault, ended := d.fault, d.ended
	d.mu.Unlock()
	if fault.Of&kind == 0 || kind == Reads && end <= fault.Beyond {
		return do()
	}
	if fault.Error != 0 {
		return fuse.Status(fault.Error)
	}
	var late <-chan time.Time
	if fault.Delay > 0 {
		late = time.After(fault.Delay)
	}
	select {
	case <-ended:
	case <-late:
	}
	return do()
}

func (d *faultyDisk) Lookup(cancel <-chan struct{}, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return d.serve(Lookups, 0, func() fuse.Status { return d.RawFileSystem.Lookup(cancel, in, name, out) })
}

func (d *faultyDisk) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.serve(Lookups, 0, func() fuse.Status { return d.RawFileSystem.GetAttr(cancel, in, out) })
}

func (d *faultyDisk) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.serve(Lookups, 0, func() fuse.Status { return d.RawFileSystem.Open(cancel, in, out) })
}

func (d *faultyDisk) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return d.serve(Lookups, 0, func() fuse.Status { return d.RawFileSystem.OpenDir(cancel, in, out) })
}

func (d *faultyDisk) StatFs(cancel <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return d.serve(Lookups, 0, func() fuse.Status { return d.RawFileSystem.StatFs(cancel, in, out) })
}

func (d *faultyDisk) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return d.serve(Writes, 0, func() fuse.Status { return d.RawFileSystem.Create(cancel, in, name, out) })
}

func (d *faultyDisk) Mkdir(cancel <-chan struct{}, in *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return d.serve(Writes, 0, func() fuse.Status { return d.RawFileSystem.Mkdir(cancel, in, name, out) })
}

func (d *faultyDisk) Rename(cancel <-chan struct{}, in *fuse.RenameIn, from, to string) fuse.Status {
	return d.serve(Writes, 0, func() fuse.Status { return d.RawFileSystem.Rename(cancel, in, from, to) })
}

func (d *faultyDisk) Unlink(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.serve(Writes, 0, func() fuse.Status { return d.RawFileSystem.Unlink(cancel, in, name) })
}

func (d *faultyDisk) Rmdir(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	return d.serve(Writes, 0, func() fuse.Status { return d.RawFileSystem.Rmdir(cancel, in, name) })
}

func (d *faultyDisk) SetAttr(cancel <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.serve(Writes, 0, func() fuse.Status { return d.RawFileSystem.SetAttr(cancel, in, out) })
}

func (d *faultyDisk) Fallocate(cancel <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return d.serve(Writes, 0, func() fuse.Status { return d.RawFileSystem.Fallocate(cancel, in) })
}

func (d *faultyDisk) Fsync(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.serve(Syncs, 0, func() fuse.Status { return d.RawFileSystem.Fsync(cancel, in) })
}

func (d *faultyDisk) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.serve(Syncs, 0, func() fuse.Status { return d.RawFileSystem.FsyncDir(cancel, in) })
}

func (d *faultyDisk) Read(cancel <-chan struct{}, in *fuse.ReadIn, buf []byte) (read fuse.ReadResult, status fuse.Status) {
	status = d.serve(Reads, in.Offset+uint64(in.Size), func() fuse.Status {
		read, status = d.RawFileSystem.Read(cancel, in, buf)
		return status
	})
	return read, status
}

func (d *faultyDisk) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (written uint32, status fuse.Status) {
	status = d.serve(Writes, 0, func() fuse.Status {
		written, status = d.RawFileSystem.Write(cancel, in, data)
		return status
	})
	return written, status
}
