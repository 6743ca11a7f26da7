package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	_ "granary/internal/catalog/complete" // the machine needs every operation
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/consensus"
	"granary/internal/control/recovery"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// Restore rebuilds one control node's folder from the hosts. The pieces that were
// written after the backup are for the leader to find: see storage.Gap.
type Restore struct {
	Dir    string
	Secret rpc.Secret // opens the hosts
	Keys   Keys
	// Hosts are the hosts to ask first, and at least one of them must have a backup. The restored catalog gets these
	// hosts, at these addresses.
	Hosts    []rpc.Peer
	ID       uint64 // of the backup; 0 for the newest, if all are of one history
	Progress func(format string, args ...any)
}

// Run leaves the folder as it was if it fails. It changes nothing on other nodes.
func (r Restore) Run(ctx context.Context) (storage.Backup, error) {
	client := rpc.NewClient(r.Secret, "restore")
	defer client.Close()
	s := newClaims(piece.Client{RPC: client}, r.Keys)
	hosts := r.findHosts(ctx, s)
	// A deleted backup cannot be restored, but it still shows that its history went on, and how far.
	found, newest := s.backups(), s.newest()
	for _, id := range s.forgetDeleted(r.ID) {
		r.Progress("Passing over backup %d: the hosts have its index, but its shards have been deleted.", id)
	}
	x, err := r.choose(s)
	if err != nil {
		return x.Backup, err
	}
	r.Progress("Restoring backup %d, taken at %s.", x.ID, x.Time.Format(time.RFC3339))

	state, stop := s.rows(ctx, s.reader(hosts), x, func(part int) { r.Progress("Read part %d of %d.", part, len(x.Segments)) })
	defer stop()
	floor := floorFor(newest[x.EarlierIDs], clock.Now())
	err = consensus.Restore(r.Dir, catalog.Machine{}, state, floor, func(db *pebble.DB) error {
		// This comes first, because a catalog of version 1 shows its gaps only once the version has risen.
		if _, err := Apply(db, catalog.RaiseVersion{To: catalog.Latest}); err != nil {
			return err
		}
		if r.ID == 0 {
			if err := recovery.CheckOneHistory(catalog.NewView(db), x.Backup, found); err != nil {
				return err
			}
		}
		return r.amend(db, x.Backup, hosts, floor)
	})
	if errors.Is(err, errUnread) {
		err = fmt.Errorf("%w; start more hosts, name more with --hosts, or choose another backup with --backup", err)
	}
	return x.Backup, err
}

// amend records that the restored catalog has lost commands, withholds what those may have made private,
// suspends the accounts, and adds the newest list of hosts.
func (r Restore) amend(db *pebble.DB, b storage.Backup, hosts []storage.Node, floor uint64) error {
	if _, err := Apply(db, storage.MarkRestored{Backup: b, Floor: max(floor, catalog.NewView(db).Meta().LastCommand+idGap)}); err != nil {
		return err
	}
	if catalog.NewView(db).Has(catalog.LossesReassignNames) {
		if _, err := Apply(db, freshness.NoteLoss{}); err != nil {
			return err
		}
	}
	if _, err := Apply(db, files.ForgetCleanup{}); err != nil {
		return err
	}
	for _, step := range repos.Withholding(catalog.NewView(db)) {
		if _, err := Apply(db, step); err != nil {
			return err
		}
	}
	for step, more := (accounts.Suspend{}), true; more; more = step.From != 0 {
		var err error
		if step.From, err = Apply(db, step); err != nil {
			return err
		}
	}
	var add storage.AddNodes
	for _, n := range hosts {
		add.Nodes = append(add.Nodes, storage.Node{Name: n.Name, Role: storage.Host, URL: n.URL, Domain: n.Domain})
	}
	_, err := Apply(db, add)
	return err
}

// idGap is more commands than a catalog runs in years.
const idGap = 1 << 36

// floorFor returns a number above every command number and log index that can have been used since the newest backup
// was taken. It also grows with the clock, so that it is above the numbers of an earlier restore, of which there may be
// no other trace.
func floorFor(newest index, now time.Time) uint64 {
	return max(newest.LastCommand+idGap+recovery.CommandsBetween(newest.Time, now), recovery.FloorAt(now))
}

// findHosts asks the given hosts for their backups, and then all the hosts that the chosen catalog's newest backup names. It
// returns all those hosts, with ids that are valid only for this restore.
func (r Restore) findHosts(ctx context.Context, s *claims) (hosts []storage.Node) {
	var named []storage.Node
	for _, p := range r.Hosts {
		named = append(named, storage.Node{Name: p.Name, URL: p.URL})
	}
	for {
		asked := len(hosts)
		for _, n := range named {
			if i := slices.IndexFunc(hosts, func(h storage.Node) bool { return h.Name == n.Name }); i >= 0 {
				hosts[i].Domain = n.Domain
			} else {
				n.ID, n.Role, n.Lost = catalog.NodeID(len(hosts)+1), storage.Host, false
				hosts = append(hosts, n)
			}
		}
		if len(hosts) == asked {
			return hosts
		}
		s.ask(ctx, onEach, hosts[asked:])
		s.openIndexes(ctx)
		named = s.newest()[r.pick(s).EarlierIDs].Hosts
	}
}

func (r Restore) choose(s *claims) (x index, _ error) {
	ids := s.ids()
	if len(ids) == 0 {
		return x, errors.Join(errors.New("found no backup on those hosts; name more of them, and check the key"), s.lastErr)
	}
	for _, id := range ids {
		r.Progress("The hosts have backup %d, taken at %s.", id, s.indexes[id].Time.Format(time.RFC3339))
	}
	x = r.pick(s)
	if err := r.checkUnread(s, x); err != nil {
		return index{}, err
	}
	if r.ID != 0 && x.ID != r.ID {
		return index{}, fmt.Errorf("there is no backup %d; the hosts have %v", r.ID, ids)
	}
	return x, nil
}

// checkUnread names the backups that many hosts list and that did not open. It fails if one of them was asked for,
// or if it may yet open and may be a better choice than x.
func (r Restore) checkUnread(s *claims, x index) (err error) {
	answered := 0
	for _, ok := range s.asked {
		if ok {
			answered++
		}
	}
	for _, u := range s.unread {
		if u.id == r.ID {
			return u.failure()
		}
		if u.hosts <= min(mostLiars, answered/2) {
			continue
		}
		r.Progress("%v.", u.failure())
		if older := x.EarlierIDs < u.id && u.id < x.ID; r.ID == 0 && !older && !u.locked() {
			err = fmt.Errorf("nothing was restored, because backup %d may be the newest and cannot be read now; try again, or go without it with --backup %d", u.id, x.ID)
		}
	}
	return err
}

// pick returns the backup that was asked for if it has been found, and else the newest. Only their times can
// order the backups of different catalogs.
func (r Restore) pick(s *claims) (x index) {
	if asked, ok := s.indexes[r.ID]; ok {
		return asked
	}
	for _, newest := range s.newest() {
		if cmp.Or(newest.Time.Compare(x.Time), cmp.Compare(newest.ID, x.ID)) > 0 {
			x = newest
		}
	}
	return x
}
