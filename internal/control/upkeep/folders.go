package upkeep

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/rpc"
	"granary/internal/shardio"
)

// A node with a stamped folder refuses any but its own. A folder of the first release
// has no stamp, so the leader judges it by what it holds, each time that its node starts.
// One that does not match is not verified: nothing in it counts, is marked, or is
// deleted, and it takes no new pieces. Putting the right folder back undoes everything.

var errStrange = errors.New("the node's folder does not match the catalog")

const (
	firstBackupGen = 1 << 63 // the pieces of catalog backups start here
	samplePages    = 16      // bounds the search of a folder for pieces that say whose it is
	samplePieces   = 64      // such pieces are enough
	sampleReads    = 3
	// convincing is how many of a node's own pieces cannot match by chance. Clusters
	// number their pieces alike, so fewer prove nothing until one has been read.
	convincing = 4
)

// evidence sorts the pieces in a folder by what they say about it.
type evidence struct {
	own       int     // listed on this node before it started
	replaced  int     // of a stored bundle, and listed nowhere
	elsewhere []stray // listed on other nodes only
	alien     int     // of a size or a number that this cluster never gave out
	orphans   int     // of no stored bundle: deleted here, or from another cluster
	whole     bool    // the counts cover the whole folder

	readable []catalog.Location // some of the first three kinds
	sizes    map[uint64]int64   // of the pieces that are listed elsewhere, by generation
}

func (e *evidence) add(v *catalog.View, n catalog.Node, have piece.Info) {
	at := locate(n.ID, []piece.Name{have.Name})[0]
	g, exists := v.Generation(at.Gen)
	piece, listed := v.Piece(at)
	fits := exists && have.Size == pieceLen(g.Ref, at)
	switch twins := twinsOf(&g, at); {
	case at.Gen >= firstBackupGen && at.Gen-firstBackupGen <= v.Meta().LastID:
		return
	case max(at.Gen, at.Attempt) > v.Meta().LastID:
		e.alien++
		return
	case listed && (!fits || piece.Life == n.Life), !listed && !v.Condemned(at):
		return // damaged, or written since the node started, into whatever folder it had
	case !exists:
		e.orphans++
		return
	case !fits:
		e.alien++
		return
	case listed:
		e.own++
	case len(twins) > 0:
		e.elsewhere, e.sizes[at.Gen] = append(e.elsewhere, stray{at, twins}), have.Size
	default:
		e.replaced++
	}
	if len(e.readable) < sampleReads {
		e.readable = append(e.readable, at)
	}
}

// recognised returns the nodes whose folders are their own, and adds the others to failed.
func (s *spell) recognised(ctx context.Context, nodes []catalog.Node, failed map[catalog.NodeID]error) []catalog.Node {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(nodesAtOnce)
	for _, n := range nodes {
		if n.Verified || s.healthOf(n).Disk != 0 {
			s.noteStrange(n, "")
			continue
		}
		calls.Go(func() error {
			why, err := s.judgeFolder(ctx, n)
			if err == nil {
				s.noteStrange(n, why)
			}
			if why != "" {
				err = errStrange
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed[n.ID] = err
			}
			return nil
		})
	}
	_ = calls.Wait() // each error is in failed
	return slices.DeleteFunc(slices.Clone(nodes), func(n catalog.Node) bool { return failed[n.ID] != nil })
}

// healthOf is the last answer to a probe from the incarnation that n describes, or zero.
func (s *spell) healthOf(n catalog.Node) rpc.Health {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.live.nodes[n.ID]; v != nil && v.health.Boot == n.Boot {
		return v.health
	}
	return rpc.Health{}
}

// judgeFolder says why a folder is not the node's, or "" if it is.
func (s *spell) judgeFolder(ctx context.Context, n catalog.Node) (why string, err error) {
	ctx, cancel := context.WithTimeout(ctx, windowTime)
	defer cancel()
	e, err := s.sample(ctx, n)
	if err != nil {
		return "", err
	}
	// A piece that its listed holder has too is a spare, which a placement sent to two nodes.
	ours, misplaced, silent := e.own+e.replaced, map[string]int{}, map[catalog.NodeID]bool{}
	against := e.alien
	for _, d := range e.elsewhere[:min(len(e.elsewhere), samplePieces)] {
		if e.own > len(e.elsewhere)+e.alien || s.allInPlace(ctx, d.twins, e.sizes[d.at.Gen], silent) {
			ours++
		} else {
			against++
			misplaced[s.picture.Load().node(d.twins[0].Node).Name]++
		}
	}
	if ours == e.own && against+e.orphans == 0 { // nothing in it would be deleted
		return "", nil
	}
	switch genuine := e.own >= convincing || s.anyGenuine(ctx, n, e.readable); {
	case genuine && ours > against:
		return "", nil
	case genuine && len(misplaced) > 0:
		holder := slices.MaxFunc(slices.Sorted(maps.Keys(misplaced)), func(a, b string) int { return misplaced[a] - misplaced[b] })
		return "its pieces are listed on " + holder, nil
	case ours == e.own && against == 0 && e.whole && s.Cluster.Version() >= catalog.V2: // only the orphans are in question
		return "", s.keepUnexplained(ctx, n)
	}
	return "its pieces are not this cluster's, or all were deleted from it", ctx.Err()
}

// keepUnexplained returns once the local catalog, which the sweep reads, has the step.
func (s *spell) keepUnexplained(ctx context.Context, n catalog.Node) error {
	if _, err := remote.Do(ctx, s.Cluster, catalog.KeepUnexplained{ID: n.ID}); err != nil {
		return err
	}
	return s.confirm(ctx)
}

// sample lists the start of a folder, until it has seen enough pieces that say whose it is.
func (s *spell) sample(ctx context.Context, n catalog.Node) (e evidence, _ error) {
	e.sizes = map[uint64]int64{}
	r := piece.Range{ToGen: math.MaxUint64}
	for range samplePages {
		page, err := s.list(ctx, n, r)
		if err == nil {
			err = s.read(func(v *catalog.View) {
				for _, have := range page.Pieces {
					e.add(v, n, have)
				}
			})
		}
		if e.whole = !page.More; err != nil || e.whole || e.own+e.replaced+len(e.elsewhere)+e.alien >= samplePieces {
			return e, err
		}
		r.After = &page.Pieces[len(page.Pieces)-1].Name
	}
	return e, nil
}

// anyGenuine reports whether one of the node's pieces passes a check that only this cluster's could.
func (s *spell) anyGenuine(ctx context.Context, n catalog.Node, pieces []catalog.Location) bool {
	return slices.ContainsFunc(pieces, func(at catalog.Location) bool {
		var g catalog.Generation
		if s.read(func(v *catalog.View) { g, _ = v.Generation(at.Gen) }) != nil || g.Ref.Gen == 0 {
			return false
		}
		return s.call(ctx, n, func(ctx context.Context) error { return s.authenticate(ctx, n, g, at) }) == nil
	})
}

// authenticate opens a shard with its generation's key, or checks the chunk table of a staged copy.
func (s *spell) authenticate(ctx context.Context, n catalog.Node, g catalog.Generation, at catalog.Location) error {
	if at.Index < catalog.Shards {
		g.Shards = make(catalog.Pieces, catalog.Shards)
		g.Shards[at.Index] = catalog.Piece{Node: n.ID, Attempt: at.Attempt}
		return shardio.NewWithRoster(s.Cluster.RPC, func() *remote.Roster { return s.picture.Load().roster }).SpotCheck(ctx, g, int(at.Index))
	}
	body, err := s.stores.Get(ctx, n.Peer(), piece.NameAt(at), int64(g.Ref.BodyLen), int64(g.Ref.TableLen))
	if err != nil {
		return err
	}
	defer body.Close()
	table, err := io.ReadAll(body)
	if err == nil {
		_, err = bundle.ParseTable(g.Ref, table)
	}
	return err
}

func (s *spell) noteStrange(n catalog.Node, why string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if v := s.live.nodes[n.ID]; v != nil && v.Life == n.Life && v.strange != why {
		if v.strange = why; why != "" {
			slog.Warn("a node's folder does not match the catalog, and is left alone", "name", n.Name, "why", why)
		}
	}
}

// folderWarnings tells the operator what has been left alone.
func (l *liveness) folderWarnings() (all []string) {
	var strangers, sparing []string
	for _, id := range slices.Sorted(maps.Keys(l.nodes)) {
		if n := l.nodes[id]; n.strange != "" {
			strangers = append(strangers, fmt.Sprintf("%s (%s)", n.Name, n.strange))
		} else if n.spared > 0 {
			sparing = append(sparing, fmt.Sprintf("%s (%d)", n.Name, n.spared))
		}
	}
	if len(strangers) > 0 {
		all = append(all, "Some nodes have folders that do not match the catalog, and are left alone: "+fewOf(strangers)+
			". Put each folder back where it belongs. If it belongs nowhere, empty it.")
	}
	if len(sparing) > 0 {
		all = append(all, "Some nodes hold pieces that the catalog does not list there: "+fewOf(sparing)+
			". They are kept, since a bundle here or in another cluster might need them.")
	}
	return all
}

func fewOf(items []string) string {
	const most = 5
	if len(items) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(items[:most], ", "), len(items)-most)
	}
	return strings.Join(items, ", ")
}
