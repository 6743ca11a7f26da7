package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/parallel"
	"granary/internal/piece"
	"granary/internal/shardio"
)

// auditReads is how many pieces of backups are read at once.
const auditReads = 30

// audit reads every piece of the opened backups, and returns the damaged ones. It deletes none: a host that lies now
// may have the right bytes. Of the pieces that are known to be damaged, it also returns those that it could not read.
func (w *Writer) audit(ctx context.Context, s *claims, known []storage.Location) (damaged []storage.Location, _ error) {
	type checked struct {
		name piece.Name
		claim
		damaged, good bool
	}
	var all []checked
	for name, claimants := range s.pieces {
		for _, h := range claimants {
			all = append(all, checked{name: name, claim: h})
		}
	}
	err := parallel.For(ctx, len(all), auditReads, func(ctx context.Context, i int) error {
		c := &all[i]
		c.damaged, c.good = w.check(ctx, s, c.name, c.claim)
		if c.damaged {
			c.damaged, c.good = w.check(ctx, s, c.name, c.claim) // a byte may have flipped on the way
		}
		return nil
	})
	judged, unread := map[storage.Location]bool{}, 0
	for _, c := range all {
		at := c.name.On(c.host.ID)
		judged[at] = c.damaged || c.good
		if c.damaged {
			slog.Warn("a piece of a backup is damaged", "on", c.host.Name, "piece", c.name.String())
			damaged = append(damaged, at)
		} else if s.segmentOf(c.name) >= 0 && !c.good {
			unread++
		}
	}
	if err == nil && unread > 0 {
		err = fmt.Errorf("%d of their shards could not be read", unread)
	}
	return append(damaged, slices.DeleteFunc(slices.Clone(known), func(at storage.Location) bool { return judged[at] })...), err
}

// noteDamage has the catalog remember the damaged shards, in place of the known ones. A shard stays damaged when it is rebuilt on
// another host, since its own host still lists it. It is forgotten only once it has been written there again, or its backup has gone.
func (w *Writer) noteDamage(ctx context.Context, s *claims, layouts []layout, known, damaged []storage.Location) error {
	var left []storage.Location
	roster := w.cfg.Cluster.Roster()
	for _, l := range slices.Backward(layouts) {
		written := map[storage.Location]bool{}
		for segment, shards := range l.segments {
			for i, p := range shards {
				host, _ := roster.Member(p.Node)
				written[shardName(l.ID, segment, i).On(p.Node)] = s.asked[host.Name]
			}
		}
		for _, at := range damaged {
			if at.Gen == Reserved|l.ID && !written[at] && piece.NameAt(at) != indexName(l.ID) {
				left = append(left, at)
			}
		}
	}
	if slices.Equal(left, known) {
		return nil
	}
	_, err := remote.Do(ctx, w.cfg.Cluster, storage.NoteBackupDamage{Shards: left})
	return err
}

// segmentOf returns the segment of which a piece is a shard, or -1 if it is no shard of an opened backup.
func (s *claims) segmentOf(name piece.Name) int {
	if name.Index >= storage.Shards {
		return -1
	}
	return slices.IndexFunc(s.indexes[name.Gen&^Reserved].Segments, func(g storage.Generation) bool { return g.Shards[0].Attempt == name.Attempt })
}

// check reads one piece. Both results are false if the host does not answer, or if the piece belongs to no opened backup.
func (w *Writer) check(ctx context.Context, s *claims, name piece.Name, h claim) (damaged, good bool) {
	x, opened := s.indexes[name.Gen&^Reserved]
	if opened && name == indexName(x.ID) {
		_, err := s.fetchIndex(ctx, name, h)
		return errors.Is(err, errBadIndex), err == nil
	}
	segment := s.segmentOf(name)
	if segment < 0 {
		return false, false
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := w.fleet.Check(ctx, x.Segments[segment].WithOnly(name.On(h.host.ID)), int(name.Index))
	return shardio.Suspect(err), err == nil
}
