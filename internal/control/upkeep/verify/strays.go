package verify

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/fleet"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/piece"
)

const (
	maxDoubts    = 1 << 13 // the most doubtful pieces that one sweep remembers; a later inventory finds the rest
	doubtsAtOnce = 8       // how many are settled at once over all sweeps, since each takes calls to 30 hosts
)

// Strays deals with the pieces that inventories find on a node and that the catalog does not list there. It remembers
// how many were spared, for the operator and for rescues. It is safe for concurrent use.
type Strays struct {
	tenure   *tenure.Tenure
	picture  func() *fleet.Picture
	disks    *disks.Client
	orphans  Orphans
	doubting *semaphore.Weighted // enforces doubtsAtOnce

	mu          sync.Mutex
	foundOn     map[catalog.NodeID]Findings // by each node's last whole inventory
	sparedCount int64
}

func newStrays(t *tenure.Tenure, picture func() *fleet.Picture, d *disks.Client, orphans Orphans) *Strays {
	return &Strays{tenure: t, picture: picture, disks: d, orphans: orphans,
		doubting: semaphore.NewWeighted(doubtsAtOnce), foundOn: map[catalog.NodeID]Findings{}}
}

// noteSpared takes what a whole inventory has left alone on a node.
func (s *Strays) noteSpared(id catalog.NodeID, found Findings) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.foundOn[id] = found
	s.sparedCount += int64(found.Spared)
}

// MayHaveStrays is false if the node has had an inventory from this leader, and the last one spared nothing.
func (s *Strays) MayHaveStrays(id catalog.NodeID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, known := s.foundOn[id]
	return !known || found.Spared > 0
}

// SparedCount adds up the pieces that all inventories of this tenure have spared.
func (s *Strays) SparedCount() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sparedCount
}

// Warnings tells the operator which folders and pieces have been left alone.
func (s *Strays) Warnings() (all []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var wrong, sparing, unclaimed []string
	for _, n := range s.picture().Nodes {
		if n.WrongFolder != "" {
			wrong = append(wrong, fmt.Sprintf("%s (%s)", n.Name, n.WrongFolder))
			continue
		}
		found := s.foundOn[n.ID]
		if others := found.Spared - found.Unclaimed; others > 0 {
			sparing = append(sparing, fmt.Sprintf("%s (%d)", n.Name, others))
		}
		if found.Unclaimed > 0 {
			unclaimed = append(unclaimed, fmt.Sprintf("%s (%d)", n.Name, found.Unclaimed))
		}
	}
	if len(wrong) > 0 {
		all = append(all, "Some nodes have folders that do not match the catalog, and are left alone: "+leaderapi.Few(wrong)+
			". Put each folder back where it belongs. If it belongs nowhere, empty it.")
	}
	if len(sparing) > 0 {
		all = append(all, "Some nodes hold pieces that the catalog does not list there: "+leaderapi.Few(sparing)+
			". They are kept, since a bundle here or in another cluster might need them.")
	}
	if len(unclaimed) > 0 {
		all = append(all, "Some nodes hold pieces that lost commits wrote: "+leaderapi.Few(unclaimed)+
			". To go on without those commits and get their space back, run `granary control give-up` and then `granary gc`.")
	}
	return all
}

// straySweep decides about the pieces that one node has and that the catalog does not list there. Give them to add, and
// then call finish.
//
// Being condemned is not enough to be deleted. A folder can be moved, copied or put back from an older copy while its
// node runs, and the catalog goes on counting pieces that are gone. So a piece that could help to rebuild a stored
// bundle is deleted only once other nodes, asked after it was found, have said that they have enough of that bundle.
type straySweep struct {
	*Strays
	node   storage.Node
	doubts []disks.Sighting // condemned pieces that could help to rebuild their generations
	// onlyLooks makes the sweep delete nothing, and spare what it would otherwise delete or ask about.
	onlyLooks bool
	// unswept takes the first failure to delete. The sweep then deletes no more, but still notes the orphans.
	unswept *error

	deleted, spared int
	unclaimed       int // see Findings
}

// add deletes those of the unlisted pieces that are condemned and can be of no use. It spares those that may be needed,
// and leaves the rest for finish to decide.
func (s *straySweep) add(ctx context.Context, unlisted []piece.Info) error {
	if len(unlisted) == 0 {
		return nil
	}
	var useless []storage.Location
	p := s.picture()
	if err := s.tenure.ReadInTurn(ctx, len(unlisted), func(v *catalog.View) {
		for _, have := range unlisted {
			switch seen, g := disks.Identify(v, s.node.ID, have); {
			case !storage.IsCondemned(v, seen.At):
				s.orphans.Note(v, seen.At)
			case s.onlyLooks:
				s.spared++
			case !seen.Stored && seen.At.Attempt <= storage.NodeByID(v, s.node.ID).Unexplained:
				s.spared++ // another cluster may need it
			case storage.MustStay(v, seen.At):
				s.spared++ // a backup or another history may need it
				if storage.IsUnclaimedPiece(v, seen.At) {
					s.unclaimed++
				}
			case !seen.Fits:
				useless = append(useless, seen.At)
			case !disks.Ample(fleet.Count(&g, p.Reaches)) || len(s.doubts) == maxDoubts:
				s.spared++
			default:
				s.doubts = append(s.doubts, seen)
			}
		}
	}); err != nil {
		return err
	}
	s.delete(ctx, useless)
	return nil
}

// finish deletes each doubtful piece whose bundle is shown to do without it. Any that it has no time for are spared.
func (s *straySweep) finish(ctx context.Context) {
	asking, cancel := context.WithTimeout(ctx, disks.CallTime)
	defer cancel()
	witnesses, needless := s.disks.Witnesses(), make([]bool, len(s.doubts))
	var calls sync.WaitGroup
	for i, d := range s.doubts {
		if s.doubting.Acquire(asking, 1) != nil {
			break
		}
		calls.Go(func() {
			defer s.doubting.Release(1)
			needless[i] = witnesses.HaveTwins(asking, d) && witnesses.HaveAmple(asking, d.At.Gen)
		})
	}
	calls.Wait()
	var pieces []storage.Location
	for i, d := range s.doubts {
		if needless[i] {
			pieces = append(pieces, d.At)
		} else {
			s.spared++
		}
	}
	s.delete(ctx, pieces)
}

func (s *straySweep) delete(ctx context.Context, pieces []storage.Location) {
	if *s.unswept == nil {
		deleted, err := s.disks.DeleteCondemned(ctx, s.node, pieces)
		s.deleted, *s.unswept = s.deleted+deleted, err
	}
}
