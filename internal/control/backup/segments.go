package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"

	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
)

// segments is the io.Writer to which a backup is written. It places each segment on the hosts, and notes it in the
// index.
type segments struct {
	ctx context.Context
	w   *Writer
	x   *index
}

func (s *segments) Write(p []byte) (n int, err error) {
	for n < len(p) {
		part := p[n:min(n+segmentSize, len(p))]
		if err := s.place(part); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

// place codes one segment and puts its shards on hosts. It tries again for the shards that found no host.
func (s *segments) place(data []byte) error {
	g := storage.Generation{Ref: bundle.Ref{Gen: Reserved | s.x.ID, BodyLen: uint32(len(data))}, Shards: make(storage.Pieces, storage.Shards)}
	rand.Read(g.Key[:])
	s.x.Sums = append(s.x.Sums, sha256.Sum256(data))
	attempt := segmentAttempt(len(s.x.Segments))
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
	s.x.Segments = append(s.x.Segments, g)
	s.x.Bytes += int64(len(data))
	return err
}
