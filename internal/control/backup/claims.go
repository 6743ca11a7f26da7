package backup

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// claims is what the hosts say they have of backups. Shards are found by asking, and not through an index, because they
// are rebuilt elsewhere when hosts are lost. A host may lie, so a claim is believed only until a read fails.
type claims struct {
	store piece.Client
	keys  Keys
	among piece.Range // what the hosts are asked for

	asked   map[string]bool // by name; true if it answered
	pieces  map[piece.Name][]claim
	indexes map[uint64]index          // those opened so far
	unread  []unreadIndex             // those that the last openIndexes could not open
	damaged map[storage.Location]bool // see disbelieve
	lastErr error                     // the last reason why a host gave no answer or no index
}

// claim is one host's claim to have a piece.
type claim struct {
	host storage.Node
	size int64
}

func newClaims(c piece.Client, keys Keys) *claims {
	return &claims{store: c, keys: keys, among: allBackups, asked: map[string]bool{}, pieces: map[piece.Name][]claim{}, indexes: map[uint64]index{},
		damaged: map[storage.Location]bool{}}
}

// ask adds what these hosts claim, and returns how many answered.
func (s *claims) ask(ctx context.Context, on fanOut, hosts []storage.Node) (answered int) {
	var mu sync.Mutex
	on(ctx, hosts, func(ctx context.Context, host storage.Node) error {
		var pieces []piece.Info
		err := persist(ctx, func() (err error) { pieces, err = list(ctx, s.store, host, s.among); return err })
		mu.Lock()
		defer mu.Unlock()
		s.asked[host.Name] = err == nil
		if err != nil {
			s.lastErr = err
			return err
		}
		answered++
		for _, p := range pieces {
			s.pieces[p.Name] = append(s.pieces[p.Name], claim{host, p.Size})
		}
		return nil
	})
	return answered
}

// ids lists the backups whose indexes have been opened, in order.
func (s *claims) ids() []uint64 { return slices.Sorted(maps.Keys(s.indexes)) }

// backups lists the backups whose indexes have been opened, in order.
func (s *claims) backups() (all []storage.Backup) {
	for _, id := range s.ids() {
		all = append(all, s.indexes[id].Backup)
	}
	return all
}

// newest returns each catalog's newest backup. The map's key is EarlierIDs, which tells catalogs apart.
func (s *claims) newest() map[uint64]index {
	newest := map[uint64]index{}
	for _, id := range s.ids() {
		newest[s.indexes[id].EarlierIDs] = s.indexes[id]
	}
	return newest
}

// holders returns the hosts that claim any piece of a backup.
func (s *claims) holders(id uint64) map[catalog.NodeID]bool {
	holders := map[catalog.NodeID]bool{}
	for name, claimants := range s.pieces {
		if name.Gen == Reserved|id {
			for _, h := range claimants {
				holders[h.host.ID] = true
			}
		}
	}
	return holders
}

func shardName(id uint64, segment, shard int) piece.Name {
	return piece.Name{Gen: Reserved | id, Attempt: segmentAttempt(segment), Index: uint8(shard)}
}

// locate returns a segment with a host for each shard that one claims. No host
// gets two, and one that is draining gets only a shard that no other has.
func (s *claims) locate(x index, segment int) storage.Generation {
	g, used := x.Segments[segment], map[catalog.NodeID]bool{}
	g.Shards = make(storage.Pieces, storage.Shards)
	for _, draining := range []bool{false, true} {
		for i := range g.Shards {
			claimants := s.pieces[shardName(x.ID, segment, i)]
			for _, j := range rand.Perm(len(claimants)) {
				if host := claimants[j].host; g.Shards[i].Node == 0 && !used[host.ID] && host.Draining == draining {
					g.Shards[i], used[host.ID] = storage.Piece{Node: host.ID, Attempt: segmentAttempt(segment), NodeStarts: host.Starts}, true
				}
			}
		}
	}
	return g
}

// asWritten is locate, except that each shard lies on the host that first took it, if that host still claims it. The
// index is sealed, so no other host's false claim can displace that one.
func (s *claims) asWritten(x index, segment int) storage.Generation {
	g, names := s.locate(x, segment), x.hostNames()
	for i, first := range x.Segments[segment].Shards {
		for _, h := range s.pieces[shardName(x.ID, segment, i)] {
			if h.host.Name == names[first.Node] {
				g.Shards[i] = storage.Piece{Node: h.host.ID, Attempt: segmentAttempt(segment), NodeStarts: h.host.Starts}
			}
		}
	}
	return g
}

// disbelieve forgets that hosts claim the shards which a read has found damaged.
func (s *claims) disbelieve(damaged []storage.Location) {
	for _, at := range damaged {
		s.damaged[at] = true
		name := piece.NameAt(at)
		s.pieces[name] = slices.DeleteFunc(s.pieces[name], func(h claim) bool { return h.host.ID == at.Node })
	}
}

// isDeleted reports whether a backup's index has outlived its shards, as when it arrives after the hub has abandoned the backup.
// A host that first took a shard may still have it, unless it lists other pieces of backups and so shows that it has its disk.
func (s *claims) isDeleted(x index) bool {
	hasDisk, names := map[string]bool{}, x.hostNames()
	for _, claimants := range s.pieces {
		for _, h := range claimants {
			hasDisk[h.host.Name] = true
		}
	}
	for segment, g := range x.Segments {
		left := 0
		for i, first := range g.Shards {
			if len(s.pieces[shardName(x.ID, segment, i)]) > 0 || !hasDisk[names[first.Node]] {
				left++
			}
		}
		if left < storage.ShardsNeeded {
			return true
		}
	}
	return false
}

// forgetDeleted forgets the indexes that have outlived their shards, except those of the given backups. It returns their ids.
func (s *claims) forgetDeleted(except ...uint64) (deleted []uint64) {
	for _, id := range s.ids() {
		if !slices.Contains(except, id) && s.isDeleted(s.indexes[id]) {
			delete(s.indexes, id)
			deleted = append(deleted, id)
		}
	}
	return deleted
}

func (x index) hostNames() map[catalog.NodeID]string {
	names := map[catalog.NodeID]string{}
	for _, n := range x.Hosts {
		names[n.ID] = n.Name
	}
	return names
}
