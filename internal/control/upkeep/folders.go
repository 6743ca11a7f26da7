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

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/backup"
	"granary/internal/control/leaderapi"
	"granary/internal/format/bundle"
	"granary/internal/piece"
	"granary/internal/rpc"
)

// A node with a stamped folder refuses any but its own. A folder of the first release
// has no stamp, so the leader judges it by what it holds, each time that its node starts.
// One that does not match is not verified: nothing in it counts, is marked, or is
// deleted, and it takes no new pieces. Putting the right folder back undoes everything.

var errWrongFolder = errors.New("the node's folder does not match the catalog")

const (
	samplePages  = 16 // bounds the search of a folder for pieces that say whose it is
	samplePieces = 64 // the search stops once it has found this many
	sampleReads  = 3
	// convincing is how many pieces must match the catalog for a folder to count as the node's own. All clusters
	// number their pieces alike, so fewer could match by chance, and one of them must then be read.
	convincing = 4
)

// evidence sorts the pieces in a folder by what they say about it.
type evidence struct {
	own       int        // listed on this node before it started
	replaced  int        // of a stored bundle, and listed nowhere
	elsewhere []sighting // listed on other nodes only
	alien     int        // of a size or a number that this cluster never gave out
	orphans   int        // of no stored bundle: deleted here, or from another cluster
	whole     bool       // the counts cover the whole folder

	readable []storage.Location // a few own, replaced or elsewhere pieces, to be read as proof

}

func (e *evidence) add(v *catalog.View, n storage.Node, have piece.Info) {
	seen, _ := identify(v, n.ID, have)
	at := seen.at
	switch piece, listed := storage.PieceAt(v, at); {
	case at.Gen >= backup.Reserved && at.Gen-backup.Reserved <= v.Meta().LastID:
		return
	case max(at.Gen, at.Attempt) > v.Meta().LastID, !seen.stored && at.Attempt <= v.Meta().EarlierIDs:
		e.alien++
		return
	case listed && (!seen.fits || piece.NodeStarts == n.Starts), !listed && !storage.IsCondemned(v, at):
		return // no evidence: it is damaged, or was written after the node started
	case !seen.stored:
		e.orphans++
		return
	case !seen.fits:
		e.alien++
		return
	case listed:
		e.own++
	case len(seen.twins) > 0:
		e.elsewhere = append(e.elsewhere, seen)
	default:
		e.replaced++
	}
	if len(e.readable) < sampleReads {
		e.readable = append(e.readable, at)
	}
}

// checkFolder judges a node's folder if it has neither a stamp nor an inventory in this life, and notes the outcome.
func (l *leader) checkFolder(ctx context.Context, n storage.Node) (err error) {
	var why string
	if !n.Verified && n.Disk == 0 && l.healthOf(n).Disk == 0 {
		why, err = l.judgeFolder(ctx, n)
	}
	if err == nil {
		l.noteWrongFolder(n, why)
	}
	if why != "" {
		return errWrongFolder
	}
	return err
}

// healthOf is the last answer to a probe from the incarnation that n describes, or zero.
func (l *leader) healthOf(n storage.Node) (h rpc.Health) {
	l.withVitals(n.ID, func(v *vitals) {
		if v.health.Boot == n.BootID {
			h = v.health
		}
	})
	return h
}

// judgeFolder says why a folder is not the node's own. It returns "" if the folder is.
func (l *leader) judgeFolder(ctx context.Context, n storage.Node) (why string, err error) {
	ctx, cancel := context.WithTimeout(ctx, windowTime)
	defer cancel()
	e, err := l.sample(ctx, n)
	if err != nil {
		return "", err
	}
	// A piece that its listed holder has too is a spare, which a placement sent to two nodes.
	ours, misplaced, witnesses := e.own+e.replaced, map[string]int{}, l.newWitnesses()
	against := e.alien
	for _, d := range e.elsewhere[:min(len(e.elsewhere), samplePieces)] {
		if e.own > len(e.elsewhere)+e.alien || witnesses.haveTwins(ctx, d) {
			ours++
		} else {
			against++
			misplaced[l.picture.Load().node(d.twins[0].Node).Name]++
		}
	}
	if ours == e.own && against+e.orphans == 0 { // nothing in it would be deleted
		return "", nil
	}
	switch genuine := e.own >= convincing || l.anyGenuine(ctx, n, e.readable); {
	case genuine && ours > against:
		return "", nil
	case genuine && len(misplaced) > 0:
		holder := slices.MaxFunc(slices.Sorted(maps.Keys(misplaced)), func(a, b string) int { return misplaced[a] - misplaced[b] })
		return "its pieces are listed on " + holder, nil
	case ours == e.own && against == 0 && e.whole && l.Cluster.Version() >= catalog.V2: // only the orphans are in question
		return "", l.keepUnexplained(ctx, n)
	}
	return "its pieces are not this cluster's, or all were deleted from it", ctx.Err()
}

// keepUnexplained tells the catalog to spare the node's unexplained pieces. It returns once this node has applied
// that, because the sweep for strays reads the local catalog.
func (l *leader) keepUnexplained(ctx context.Context, n storage.Node) error {
	if _, err := remote.Do(ctx, l.Cluster, storage.KeepUnexplained{ID: n.ID}); err != nil {
		return err
	}
	return l.confirm(ctx)
}

// sample lists the start of a folder, until it has seen enough pieces that say whose it is.
func (l *leader) sample(ctx context.Context, n storage.Node) (e evidence, _ error) {
	pages := 0
	for page, err := range l.pages(ctx, n, piece.Range{ToGen: math.MaxUint64}) {
		if err == nil {
			err = l.read(func(v *catalog.View) {
				for _, have := range page.Pieces {
					e.add(v, n, have)
				}
			})
		}
		pages++
		e.whole = !page.More
		if err != nil || pages == samplePages || e.own+e.replaced+len(e.elsewhere)+e.alien >= samplePieces {
			return e, err
		}
	}
	return e, nil
}

// anyGenuine reports whether one of the node's pieces passes a check that only this cluster's could.
func (l *leader) anyGenuine(ctx context.Context, n storage.Node, pieces []storage.Location) bool {
	return slices.ContainsFunc(pieces, func(at storage.Location) bool {
		var g storage.Generation
		if l.read(func(v *catalog.View) { g, _ = storage.GenerationByID(v, at.Gen) }) != nil || g.Ref.Gen == 0 {
			return false
		}
		return l.call(ctx, n, func(ctx context.Context) error { return l.authenticate(ctx, n, g, at) }) == nil
	})
}

// authenticate opens a shard with its generation's key, or checks the chunk table of a staged copy.
func (l *leader) authenticate(ctx context.Context, n storage.Node, g storage.Generation, at storage.Location) error {
	if at.Index < storage.Shards {
		return l.shardReader(l.picture.Load()).SpotCheck(ctx, g.WithOnly(at), int(at.Index))
	}
	body, err := l.stores.Get(ctx, n.Peer(), piece.NameAt(at), int64(g.Ref.BodyLen), int64(g.Ref.TableLen))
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

func (l *leader) noteWrongFolder(n storage.Node, why string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if v := l.live.nodes[n.ID]; v != nil && v.Starts == n.Starts && v.whyWrong != why {
		v.whyWrong = why
		if why != "" {
			slog.Warn("a node's folder does not match the catalog, and is left alone", "name", n.Name, "why", why)
		}
	}
}

// folderWarnings tells the operator what has been left alone.
func (l *liveness) folderWarnings() (all []string) {
	var wrong, sparing []string
	for _, id := range slices.Sorted(maps.Keys(l.nodes)) {
		if n := l.nodes[id]; n.whyWrong != "" {
			wrong = append(wrong, fmt.Sprintf("%s (%s)", n.Name, n.whyWrong))
		} else if n.spared > 0 {
			sparing = append(sparing, fmt.Sprintf("%s (%d)", n.Name, n.spared))
		}
	}
	if len(wrong) > 0 {
		all = append(all, "Some nodes have folders that do not match the catalog, and are left alone: "+leaderapi.Few(wrong)+
			". Put each folder back where it belongs. If it belongs nowhere, empty it.")
	}
	if len(sparing) > 0 {
		all = append(all, "Some nodes hold pieces that the catalog does not list there: "+leaderapi.Few(sparing)+
			". They are kept, since a bundle here or in another cluster might need them. If lost commits wrote them, `granary control give-up` frees them.")
	}
	return all
}
