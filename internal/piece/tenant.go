package piece

import (
	"math"
	"path/filepath"

	"granary/internal/rpc"
)

// A Tenant keeps files of its own in the room that a store's pieces do not need at the moment. Those files are not
// pieces: no listing shows them, and Health counts their room as free.
type Tenant interface {
	// Size is the room that its files take. It must not block.
	Size() int64
	// Claim is the room that large uploads should leave to it. It must not block.
	Claim() int64
	// GiveWay deletes files until Size is within the store's IdleRoom. The store calls it after it has reserved
	// room for a piece, and before it writes there.
	GiveWay()
	// Wants reports whether the tenant would keep the piece, which is then likely to be read soon. It must not block.
	Wants(Name) bool
	// Take is called before a piece is deleted. The tenant may then call MoveOut to keep the file for itself.
	Take(Name)
}

// SetTenant lets a tenant use the store's idle room, and returns the folder for its files. Call it before any other
// use of the store.
func (s *Store) SetTenant(t Tenant) (dir string) {
	s.tenant = t
	return filepath.Join(filepath.Dir(s.root), "kept")
}

// A Lodger is like a Tenant, but has a part of the idle room, and takes that before the tenant does.
type Lodger interface {
	// Size is the room that its files take. It must not block.
	Size() int64
	// GiveWay deletes files until Size is within the store's LodgerRoom. It is called just before the tenant's.
	GiveWay()
}

// SetLodger is like SetTenant.
func (s *Store) SetLodger(l Lodger) (dir string) {
	s.lodger = l
	return filepath.Join(filepath.Dir(s.root), "feed")
}

// LodgerRoom is how much room the lodger's files may take now: a quarter of the idle room that the tenant does not claim, and
// at least a sixteenth of all.
func (s *Store) LodgerRoom() int64 {
	idle := s.allIdleRoom()
	return max((idle-s.tenant.Claim())/4, idle/16)
}

// LodgerHasGrown makes the tenant give way. The lodger calls it after it has added to its Size, and before it writes.
func (s *Store) LodgerHasGrown() {
	if s.tenant.Size() > s.IdleRoom() {
		s.tenant.GiveWay()
	}
}

// IdleRoom is how much room the tenant's files may take now.
func (s *Store) IdleRoom() int64 { return max(s.allIdleRoom()-s.lodger.Size(), 0) }

// lent is the room that the tenant and the lodger take.
func (s *Store) lent() int64 { return s.tenant.Size() + s.lodger.Size() }

// allIdleRoom never lets the tenant and the lodger fill the disk. If the store has no set capacity, they get only half of the free
// space, since the disk may have other users.
func (s *Store) allIdleRoom() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	disk, err := s.fs.GetDiskUsage(s.root)
	if err != nil {
		return 0
	}
	free := int64(disk.AvailBytes) + s.lent() - s.reserved
	if s.capacity == math.MaxInt64 {
		return max(free/2, 0)
	}
	return max(min(s.capacity-s.stored-s.reserved+s.headroom, free-free/16), 0)
}

// leftToTenant is the room that a Put must leave free. Large uploads, which are those with Headroom, wait for the hosts before
// they take what the tenant claims. They still get room for one piece, and half of the rest.
func (s *Store) leftToTenant(h rpc.Health, p Put) int64 {
	if p.Headroom == 0 {
		return 0
	}
	return min(s.tenant.Claim(), max(Room(rpc.Health{Capacity: h.Capacity}, false)-p.Len, 0)/2)
}

// MoveOut turns a piece into a file of the tenant's.
func (s *Store) MoveOut(n Name, path string) error {
	return s.release(n, func(from string) error { return s.fs.Rename(from, path) })
}

type noTenant struct{}

func (noTenant) Size() int64     { return 0 }
func (noTenant) Claim() int64    { return 0 }
func (noTenant) GiveWay()        {}
func (noTenant) Wants(Name) bool { return true }
func (noTenant) Take(Name)       {}
