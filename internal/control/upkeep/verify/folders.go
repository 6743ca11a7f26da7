package verify

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/upkeep/disks"
	"granary/internal/control/upkeep/tenure"
	"granary/internal/format/bundle"
	"granary/internal/piece"
)

// folderJudge decides whether a folder without a stamp belongs to the node that uses it.
//
// A node with a stamped folder refuses any but its own. A folder of the first release has no stamp, so the leader judges
// it by the pieces in it, each time that its node starts. A folder that does not match is not verified: nothing in it
// counts, is marked, or is deleted, and it takes no new pieces. Putting the right folder back undoes everything.
type folderJudge struct {
	tenure *tenure.Tenure
	health Health
	disks  *disks.Client
}

var errWrongFolder = errors.New("the node's folder does not match the catalog")

const (
	samplePages  = 16 // the most pages of a folder that are searched for pieces that say whose it is
	samplePieces = 64 // the search stops once it has found this many such pieces
	sampleReads  = 3  // the most of them that are read as proof
	// convincing is how many pieces must match the catalog by name and size to show that a folder is from this cluster.
	// Another cluster may number its pieces alike, so fewer could match by chance, and one must then be read as proof.
	convincing = 4
)

// evidence sorts the pieces in a folder by what they say about it.
type evidence struct {
	own         int              // listed on this node before it started
	replaced    int              // of a stored bundle, and listed nowhere
	elsewhere   []disks.Sighting // listed on other nodes only
	alien       int              // of a size or a number that this cluster never gave out
	unexplained int              // of no stored bundle: deleted here, or from another cluster
	whole       bool             // the counts cover the whole folder

	readable []storage.Location // a few own, replaced or elsewhere pieces, to be read as proof
}

// add counts one piece of the folder.
func (e *evidence) add(v *catalog.View, n storage.Node, have piece.Info) {
	seen, _ := disks.Identify(v, n.ID, have)
	at := seen.At
	switch record, listed := storage.PieceAt(v, at); {
	case at.Gen >= piece.Reserved && at.Gen-piece.Reserved <= v.Meta().LastID:
		return // no evidence: it belongs to a backup
	case max(at.Gen, at.Attempt) > v.Meta().LastID, !seen.Stored && at.Attempt <= v.Meta().EarlierIDs:
		e.alien++
		return
	case listed && (!seen.Fits || record.NodeStarts == n.Starts), !listed && !storage.IsCondemned(v, at):
		return // no evidence: it is damaged, or was written after the node started
	case !seen.Stored:
		e.unexplained++
		return
	case !seen.Fits:
		e.alien++
		return
	case listed:
		e.own++
	case len(seen.Twins) > 0:
		e.elsewhere = append(e.elsewhere, seen)
	default:
		e.replaced++
	}
	if len(e.readable) < sampleReads {
		e.readable = append(e.readable, at)
	}
}

// check judges a node's folder if it has no stamp, and has had no inventory since the node started. It fails with
// errWrongFolder if the folder is not the node's own.
func (j *folderJudge) check(ctx context.Context, n storage.Node) (err error) {
	var why string
	if !n.Verified && n.Disk == 0 && j.health.LastAnswer(n).Disk == 0 {
		why, err = j.judge(ctx, n)
	}
	if err == nil {
		j.health.NoteFolder(n, why)
	}
	if why != "" {
		return errWrongFolder
	}
	return err
}

// judge says why a folder is not the node's own. It returns "" if the folder is.
func (j *folderJudge) judge(ctx context.Context, n storage.Node) (why string, err error) {
	ctx, cancel := context.WithTimeout(ctx, disks.ListTime)
	defer cancel()
	e, err := j.sample(ctx, n)
	if err != nil {
		return "", err
	}
	// If the node on which a piece is listed has it too, this one is a spare, which a placement sent to two nodes.
	ours, misplaced, witnesses := e.own+e.replaced, map[string]int{}, j.disks.Witnesses()
	against := e.alien
	for _, d := range e.elsewhere[:min(len(e.elsewhere), samplePieces)] {
		if e.own > len(e.elsewhere)+e.alien || witnesses.HaveTwins(ctx, d) {
			ours++
		} else {
			against++
			misplaced[j.health.Picture().Node(d.Twins[0].Node).Name]++
		}
	}
	if ours == e.own && against+e.unexplained == 0 { // every piece is listed on this node, so accepting the folder deletes nothing
		return "", nil
	}
	switch genuine := e.own >= convincing || j.anyGenuine(ctx, n, e.readable); {
	case genuine && ours > against:
		return "", nil
	case genuine && len(misplaced) > 0:
		owner := slices.MaxFunc(slices.Sorted(maps.Keys(misplaced)), func(a, b string) int { return misplaced[a] - misplaced[b] })
		return "its pieces are listed on " + owner, nil
	case ours == e.own && against == 0 && e.whole: // only the unexplained pieces are in question
		return "", j.keepUnexplained(ctx, n)
	}
	return "its pieces are not this cluster's, or all were deleted from it", ctx.Err()
}

// keepUnexplained tells the catalog to spare the node's unexplained pieces. It returns once the leader's own catalog has
// applied that, because the sweep for strays reads that catalog.
func (j *folderJudge) keepUnexplained(ctx context.Context, n storage.Node) error {
	if _, err := remote.Do(ctx, j.tenure.Cluster, storage.KeepUnexplained{ID: n.ID}); err != nil {
		return err
	}
	return j.health.Confirm(ctx)
}

// sample lists the start of a folder, until it has seen enough pieces that say whose it is.
func (j *folderJudge) sample(ctx context.Context, n storage.Node) (e evidence, _ error) {
	pages := 0
	for page, err := range j.disks.Pages(ctx, n, piece.Range{ToGen: math.MaxUint64}) {
		if err == nil {
			err = j.tenure.Read(func(v *catalog.View) {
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

// anyGenuine reports whether one of the node's pieces is authentic, which no other cluster's could be.
func (j *folderJudge) anyGenuine(ctx context.Context, n storage.Node, pieces []storage.Location) bool {
	return slices.ContainsFunc(pieces, func(at storage.Location) bool {
		var g storage.Generation
		if j.tenure.Read(func(v *catalog.View) { g, _ = storage.GenerationByID(v, at.Gen) }) != nil || g.Ref.Gen == 0 {
			return false
		}
		return j.disks.Call(ctx, n, func(ctx context.Context) error { return j.authenticate(ctx, n, g, at) }) == nil
	})
}

// authenticate opens a shard with its generation's key, or checks the chunk table of a staged copy.
func (j *folderJudge) authenticate(ctx context.Context, n storage.Node, g storage.Generation, at storage.Location) error {
	if at.Index < storage.Shards {
		return j.disks.Shards().SpotCheck(ctx, g.WithOnly(at), int(at.Index))
	}
	body, err := j.tenure.Stores.Get(ctx, n.Peer(), piece.NameAt(at), int64(g.Ref.BodyLen), int64(g.Ref.TableLen))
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
