package piece

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/fsync"
)

const stampPrefix = "stamp_"

// ErrForeign means that a folder carries the stamp of another node or cluster.
var ErrForeign = errors.New("wrong folder")

var errChangedSinceListed = errors.New("the folder has changed since it was listed")

// Owner is the node that a folder belongs to.
type Owner struct{ Cluster, Node string }

// Folder is the folder of a node of any role.
//
// A stamp says whose folder it is. The stamp is an empty file named stamp_CLUSTER_NODE_DISK, where DISK is a random
// id that tells one folder of the node from the next. Everything is in the name because a name is written whole or
// not at all, and the file has no content in which a byte could flip.
type Folder struct {
	fs    vfs.FS
	dir   string
	owner Owner
}

// NewFolder describes the folder that owner was told to use.
func NewFolder(dir string, owner Owner) Folder { return Folder{vfs.Default, dir, owner} }

// Disk returns the id in the folder's stamp, or ErrForeign. It returns 0 if there is
// no stamp, and also if there are several, as when one folder was copied over another.
func (f Folder) Disk() (uint64, error) {
	disks, err := f.stamps()
	return onlyDisk(disks), err
}

func onlyDisk(disks []uint64) uint64 {
	if len(disks) != 1 {
		return 0
	}
	return disks[0]
}

// newID returns an id for a disk or an incarnation, which is never zero.
func newID() uint64 { return rand.Uint64N(math.MaxUint64) + 1 }

// Stamp stamps the folder as its owner's, with a new disk id, and returns that id.
func (f Folder) Stamp() (uint64, error) {
	old, err := f.stamps()
	if err != nil {
		return 0, err
	}
	disk := newID()
	file, err := f.fs.Create(f.path(disk), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	err = errors.Join(file.Sync(), file.Close())
	for _, disk := range old {
		err = errors.Join(err, f.fs.Remove(f.path(disk)))
	}
	return disk, errors.Join(err, fsync.Dir(f.fs, f.dir))
}

func (f Folder) stamps() ([]uint64, error) {
	entries, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return f.owner.stamps(f.dir, entries)
}

// stamps finds the disk ids in the owner's stamps among the names in a folder, and fails if another node has stamped it.
func (o Owner) stamps(dir string, entries []string) (disks []uint64, _ error) {
	for _, entry := range entries {
		owner, disk, ok := parseStamp(entry)
		if !ok {
			continue
		}
		if owner != o {
			whose := owner.Node
			if owner.Cluster != o.Cluster {
				whose += " of another cluster"
			}
			return nil, fmt.Errorf("%w: %s belongs to %s, and this is %s. Nothing in it was changed. Give %[4]s its own folder back, or an empty one",
				ErrForeign, dir, whose, o.Node)
		}
		disks = append(disks, disk)
	}
	return disks, nil
}

func (f Folder) path(disk uint64) string { return filepath.Join(f.dir, f.owner.stamp(disk)) }

func (o Owner) stamp(disk uint64) string {
	return fmt.Sprintf("%s%s_%s_%016x", stampPrefix, o.Cluster, o.Node, disk)
}

func parseStamp(name string) (owner Owner, disk uint64, ok bool) {
	rest, ok := strings.CutPrefix(name, stampPrefix)
	parts := strings.Split(rest, "_")
	if !ok || len(parts) != 3 {
		return owner, 0, false
	}
	disk, err := strconv.ParseUint(parts[2], 16, 64)
	return Owner{parts[0], parts[1]}, disk, err == nil && fmt.Sprintf("%016x", disk) == parts[2]
}

// Stamp stamps a folder that has pieces but no disk id, because the first release wrote it or because it has several
// stamps. The leader calls it after it has listed the pieces in incarnation boot, and found that they match the
// catalog.
func (s *Store) Stamp(boot uint64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	h, err := s.health()
	if err != nil || !h.WantsStamp {
		return err
	}
	if h.Boot != boot {
		return errChangedSinceListed
	}
	s.disk, err = s.folder.Stamp()
	return err
}
