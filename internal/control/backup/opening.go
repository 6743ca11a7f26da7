package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// mostLiars is how many hosts a backup can lose, and so how many may lie about one.
const mostLiars = storage.Shards - storage.ShardsNeeded

// A host is skipped once it has wasted hostPatience, so that one that lies costs little. A failure to answer counts as
// callTimeout. A copy that does not open counts for far less, because honest hosts keep the indexes of other keys too.
const (
	hostPatience     = 3 * callTimeout
	leastCostOfACopy = callTimeout / 100
)

// unreadIndex is an index that some hosts list, and that has not been opened.
type unreadIndex struct {
	id      uint64
	hosts   int   // how many list it
	useless int   // how many of those gave a copy that does not open
	why     error // the last failure
}

// locked reports whether asking again is pointless, because the index is sealed with another key or damaged everywhere.
func (u unreadIndex) locked() bool { return u.useless == u.hosts || u.useless > mostLiars }

// overlooked reports whether the backup probably exists and may open later, since so many hosts are unlikely all to lie.
func (u unreadIndex) overlooked() bool { return u.hosts > mostLiars && !u.locked() }

func (u unreadIndex) failure() error {
	return fmt.Errorf("%d hosts list backup %d, and none gives its index: %w", u.hosts, u.id, u.why)
}

// openIndexes reads one good copy of each backup's index, and lists the others in s.unread. It begins with those that
// most hosts list, so that an index which a host has made up does not use up the patience with it.
func (s *claims) openIndexes(ctx context.Context) {
	var wanted []unreadIndex
	for name, claimants := range s.pieces {
		if id := name.Gen &^ Reserved; name == indexName(id) && s.indexes[id].ID == 0 && len(claimants) > 0 {
			wanted = append(wanted, unreadIndex{id: id, hosts: len(claimants), why: errors.New("they have failed too often to be asked")})
		}
	}
	slices.SortFunc(wanted, func(a, b unreadIndex) int { return cmp.Or(cmp.Compare(b.hosts, a.hosts), cmp.Compare(b.id, a.id)) })
	wasted := map[string]time.Duration{}
	s.unread = nil
	for _, u := range wanted {
		if !s.tryClaimants(ctx, &u, wasted) {
			s.unread, s.lastErr = append(s.unread, u), u.why
		}
	}
}

// tryClaimants asks the hosts that list an index until one gives it, or as many as hold a backup have given useless copies.
func (s *claims) tryClaimants(ctx context.Context, u *unreadIndex, wasted map[string]time.Duration) (opened bool) {
	claimants := s.pieces[indexName(u.id)]
	for _, i := range rand.Perm(len(claimants)) {
		h, began := claimants[i], time.Now()
		if wasted[h.host.Name] >= hostPatience || u.useless == storage.Shards {
			continue
		}
		x, err := s.fetchIndex(ctx, indexName(u.id), h)
		if err == nil && x.ID == u.id {
			s.indexes[u.id] = x
			return true
		}
		u.why = cmp.Or(err, errBadIndex)
		if errors.Is(u.why, errBadIndex) || errors.Is(u.why, errRetiredKey) {
			u.useless++
			wasted[h.host.Name] += max(time.Since(began), leastCostOfACopy)
		} else {
			wasted[h.host.Name] += callTimeout
		}
	}
	return false
}

func (s *claims) fetchIndex(ctx context.Context, name piece.Name, h claim) (index, error) {
	sealed, err := s.fetch(ctx, name, h)
	if err != nil {
		return index{}, err
	}
	return openIndex(s.keys, sealed)
}

// fetch reads one host's copy of an index or a note.
func (s *claims) fetch(ctx context.Context, name piece.Name, h claim) (sealed []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err = persist(ctx, func() error {
		body, err := s.store.Get(ctx, h.host.Peer(), name, 0, min(h.size, maxIndex))
		if err != nil {
			return err
		}
		defer body.Close()
		sealed, err = io.ReadAll(body)
		return err
	})
	return sealed, err
}
