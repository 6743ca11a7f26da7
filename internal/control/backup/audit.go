package backup

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"granary/internal/catalog/storage"
	"granary/internal/parallel"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// auditReads is how many pieces of backups are read at once.
const auditReads = 30

// audit reads every piece of the opened backups, and forgets the claims to the damaged ones, so that mending
// writes them again. It deletes none: a host that lies now may have the right bytes.
func (w *Writer) audit(ctx context.Context, s *claims) error {
	type checked struct {
		name piece.Name
		claim
		damaged bool
	}
	var all []checked
	for name, claimants := range s.pieces {
		for _, h := range claimants {
			all = append(all, checked{name: name, claim: h})
		}
	}
	err := parallel.For(ctx, len(all), auditReads, func(ctx context.Context, i int) error {
		c := &all[i]
		if w.damaged(ctx, s, c.name, c.claim) {
			c.damaged = w.damaged(ctx, s, c.name, c.claim) // a byte may have flipped on the way
		}
		return nil
	})
	for _, c := range all {
		if c.damaged {
			slog.Warn("a piece of a backup is damaged", "on", c.host.Name, "piece", c.name.String())
			s.disbelieve([]storage.Location{c.name.On(c.host.ID)})
		}
	}
	return err
}

// damaged reads one piece. It is false if the host does not answer, or if the piece belongs to no opened backup.
func (w *Writer) damaged(ctx context.Context, s *claims, name piece.Name, h claim) bool {
	x, opened := s.indexes[name.Gen&^Reserved]
	if opened && name == indexName(x.ID) {
		_, err := s.fetchIndex(ctx, name, h)
		return errors.Is(err, errBadIndex)
	}
	segment := slices.IndexFunc(x.Segments, func(g storage.Generation) bool { return g.Shards[0].Attempt == name.Attempt })
	if segment < 0 || name.Index >= storage.Shards {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := w.fleet.Check(ctx, x.Segments[segment].WithOnly(name.On(h.host.ID)), int(name.Index))
	return shardio.Suspect(err)
}
