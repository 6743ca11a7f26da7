package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/cluster"
	"granary/internal/consensus"
	"granary/internal/fleet"
	"granary/internal/rpc"
	"granary/internal/store"
)

// Restore rebuilds one control node's folder from the hosts.
type Restore struct {
	Dir    string
	Secret rpc.Secret
	// Hosts needs one that holds a backup, and any that were added or moved since.
	Hosts []rpc.Peer
	// Gone names hosts and stagers that need not answer.
	Gone     []string
	ID       uint64 // of the backup; 0 for the newest
	Progress func(format string, args ...any)

	store store.Client
}

// Restored is the outcome of a restore.
type Restored struct {
	catalog.Backup
	Bundles    int // in the backup
	Adopted    int // pieces written after it
	Unreadable int // bundles with too few pieces left
}

// Run leaves the folder as it was if it fails. It changes nothing on other nodes.
func (r Restore) Run(ctx context.Context) (out Restored, _ error) {
	client := rpc.NewClient(r.Secret, "restore")
	defer client.Close()
	r.store = store.Client{RPC: client}
	x, err := r.find(ctx)
	if err != nil {
		return out, err
	}
	out.Backup = x.Backup
	r.Progress("Restoring backup %d, taken at %s.", x.ID, x.Time.Format(time.RFC3339))

	state, w := io.Pipe()
	var download sync.WaitGroup
	defer download.Wait()
	defer state.Close()
	download.Go(func() { w.CloseWithError(r.download(ctx, x, w)) })
	floor := floorFor(x.ID, time.Now())
	err = consensus.Restore(r.Dir, consensus.ReadState(state), floor, func(db *pebble.DB) error {
		floor = max(floor, catalog.NewView(db).Meta().Step+idGap)
		if _, err := Apply(db, catalog.MarkRestored{Backup: x.Backup, Floor: floor}); err != nil {
			return err
		}
		return r.adopt(ctx, db, &out)
	})
	return out, err
}

// idGap is more numbers than a catalog issues in years.
const idGap = 1 << 36

// floorFor is above every number issued since the backup. The clock's part
// covers an earlier restore of the same backup, which left no other trace.
func floorFor(id uint64, now time.Time) uint64 {
	seconds := max(now.Unix()-time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix(), 0)
	return max(id+idGap, uint64(seconds)<<20)
}

// find asks the given hosts for an index, then all the hosts that it names for a newer one.
func (r Restore) find(ctx context.Context) (best index, _ error) {
	asked, seen := map[string]bool{}, map[uint64]bool{}
	var lastErr error
	for hosts := r.withGiven(nil); len(hosts) > 0; {
		offers := make([][]store.Info, len(hosts))
		errs := make([]error, len(hosts))
		each(hosts, func(i int, host catalog.Node) {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			errs[i] = persist(ctx, func() (err error) {
				offers[i], err = list(ctx, r.store, host.Peer(), allBackups)
				return err
			})
		})
		for i, host := range hosts {
			asked[host.Name], lastErr = true, cmp.Or(errs[i], lastErr)
			for _, p := range slices.Backward(offers[i]) {
				id := p.Name.Gen &^ Reserved
				if p.Name != indexName(id) || seen[id] {
					continue
				}
				x, err := r.fetchIndex(ctx, host, p)
				if err != nil || x.ID != id {
					lastErr = cmp.Or(err, lastErr)
					break // so a lying host costs one request
				}
				seen[id] = true
				if x.ID == r.ID || (r.ID == 0 || best.ID != r.ID) && x.ID > best.ID {
					best = x
				}
			}
		}
		hosts = slices.DeleteFunc(r.withGiven(best.Hosts), func(n catalog.Node) bool { return asked[n.Name] || slices.Contains(r.Gone, n.Name) })
	}
	ids := slices.Sorted(maps.Keys(seen))
	switch {
	case best.ID == 0:
		return best, errors.Join(errors.New("found no backup on those hosts; name more of them, and check the key"), lastErr)
	case r.ID != 0 && best.ID != r.ID:
		return best, fmt.Errorf("there is no backup %d; the hosts have %v", r.ID, ids)
	}
	r.Progress("The hosts have backups %v.", ids)
	return best, nil
}

func (r Restore) fetchIndex(ctx context.Context, host catalog.Node, p store.Info) (x index, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := r.store.Get(ctx, host.Peer(), p.Name, 0, min(p.Size, maxIndex))
	if err != nil {
		return x, err
	}
	defer body.Close()
	sealed, err := io.ReadAll(body)
	if err != nil {
		return x, err
	}
	return openIndex(r.Secret, sealed)
}

// withGiven returns nodes with the operator's hosts added, or moved to the address given.
func (r Restore) withGiven(nodes []catalog.Node) []catalog.Node {
	nodes = slices.Clone(nodes)
	for _, p := range r.Hosts {
		if i := slices.IndexFunc(nodes, func(n catalog.Node) bool { return n.Name == p.Name }); i >= 0 {
			nodes[i].URL = p.URL
		} else {
			nodes = append(nodes, catalog.Node{Name: p.Name, Role: catalog.Host, URL: p.URL})
		}
	}
	return nodes
}

func (r Restore) download(ctx context.Context, x index, w io.Writer) error {
	var members []cluster.Member
	for _, n := range r.withGiven(x.Hosts) {
		members = append(members, cluster.Member{Node: n, Up: !slices.Contains(r.Gone, n.Name)})
	}
	roster := cluster.NewRoster(members, catalog.Shards)
	hosts := fleet.NewWithRoster(r.store.RPC, func() *cluster.Roster { return roster })
	buf := make([]byte, min(x.Bytes, segmentSize))
	for i, g := range x.Segments {
		data := buf[:g.Ref.BodyLen]
		err := persist(ctx, func() error { _, err := hosts.Read(ctx, g, 0, data, nil); return err })
		if err != nil {
			return fmt.Errorf("reading part %d of the backup: %w; start more hosts, or choose an older one with --backup", i+1, err)
		}
		r.Progress("Read part %d of %d.", i+1, len(x.Segments))
		if _, err := w.Write(data); err != nil {
			return err
		}
	}
	return nil
}
