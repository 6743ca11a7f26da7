package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"granary/internal/catalog/storage"
	"granary/internal/control/consensus"
	"granary/internal/format/bundle"
)

// segmentsAtOnce is how many segments are placed at once. One alone goes at the pace of its slowest host, which is about a
// quarter of that at which the catalog is read.
const segmentsAtOnce = 4

// segments is the io.Writer to which a backup is written. It places the segments on the hosts in the background.
type segments struct {
	ctx     context.Context
	w       *Writer
	id      uint64 // the backup's
	placing *errgroup.Group
	written []*segment
}

type segment struct {
	storage.Generation
	sum [sha256.Size]byte
}

// writeSegments places the catalog's state on the hosts, and notes the segments in the index.
func (w *Writer) writeSegments(ctx context.Context, state pebble.Reader, x *index) error {
	s := &segments{w: w, id: x.ID}
	s.placing, s.ctx = errgroup.WithContext(ctx)
	s.placing.SetLimit(segmentsAtOnce)
	out := bufio.NewWriterSize(s, segmentSize)
	err := cmp.Or(consensus.WriteState(out, state), out.Flush())
	if err := cmp.Or(s.placing.Wait(), err); err != nil {
		return err
	}
	for _, written := range s.written {
		x.Segments, x.Sums = append(x.Segments, written.Generation), append(x.Sums, written.sum)
		x.Bytes += int64(written.Ref.BodyLen)
	}
	return nil
}

func (s *segments) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, segmentSize) {
		if err := s.ctx.Err(); err != nil {
			return n, err
		}
		next, attempt, data := new(segment), segmentAttempt(len(s.written)), slices.Clone(part)
		s.written = append(s.written, next)
		s.placing.Go(func() (err error) {
			next.sum = sha256.Sum256(data)
			next.Generation, err = s.place(attempt, data)
			return err
		})
		n += len(part)
	}
	return n, nil
}

// place codes one segment and puts its shards on hosts. It tries again for the shards that found no host.
func (s *segments) place(attempt uint64, data []byte) (storage.Generation, error) {
	g := storage.Generation{Ref: bundle.Ref{Gen: Reserved | s.id, BodyLen: uint32(len(data))}, Shards: make(storage.Pieces, storage.Shards)}
	rand.Read(g.Key[:])
	err := persist(s.ctx, func() error {
		if err := s.w.cfg.Cluster.Refresh(s.ctx); err != nil {
			return err
		}
		var open []int
		for i, p := range g.Shards {
			if p.Node == 0 {
				open = append(open, i)
			}
		}
		// Cleanup frees nothing that the newest backup has, so full hosts would stay full if they took no backup. The write
		// therefore counts as a repair, and may use the room that hosts keep for those.
		repair := g
		repair.Placed = true
		placed, err := s.w.fleet.Place(s.ctx, repair, attempt, data, open)
		for _, r := range placed.Receipts {
			host, _ := s.w.cfg.Cluster.Roster().Member(r.Node)
			// The report has this host as draining, and may call it empty. It has just taken a shard, so drop the
			// report.
			if _, known := s.w.Report().drain(r.Node); known {
				s.w.report.Store(nil)
			}
			g.Shards[r.Index] = storage.Piece{Node: r.Node, Attempt: attempt, NodeStarts: host.Starts}
		}
		return err
	})
	return g, err
}
