package piece

import (
	"math"
	"path/filepath"
)

// Tenant keeps files of its own in a store's idle room. They are no pieces: no list shows them, and
// Health counts their room as free.
type Tenant interface {
	// Size is the room that its files take. It must not block.
	Size() int64
	// GiveWay returns once Size is within IdleRoom. The store calls it between reserving room and writing there.
	GiveWay()
	// Take is called before a piece is deleted, and may use MoveOut on it.
	Take(Name)
}

// Let gives the idle room to a tenant, and returns the folder for its files. Call it before any other use of the store.
func (s *Store) SetTenant(t Tenant) (dir string) {
	s.tenant = t
	return filepath.Join(filepath.Dir(s.root), "kept")
}

// IdleRoom is how much the tenant may hold now. It never lets the tenant fill the disk, and with no
// capacity set it leaves half of the free space, since the disk may have other users.
func (s *Store) IdleRoom() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	disk, err := s.fs.GetDiskUsage(s.root)
	if err != nil {
		return 0
	}
	free := int64(disk.AvailBytes) + s.tenant.Size() - s.reserved
	if s.capacity == math.MaxInt64 {
		return max(free/2, 0)
	}
	return max(min(s.capacity-s.stored-s.reserved+s.headroom, free-free/16), 0)
}

// MoveOut turns a piece into a file of the tenant's.
func (s *Store) MoveOut(n Name, path string) error {
	return s.release(n, func(from string) error { return s.fs.Rename(from, path) })
}

type noTenant struct{}

func (noTenant) Size() int64 { return 0 }
func (noTenant) GiveWay()    {}
func (noTenant) Take(Name)   {}
