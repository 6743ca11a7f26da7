package health

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/piece"
)

// Blame counts pieces against the nodes that have lost or damaged them, and puts those that are hosts on trial.
// Call it before the pieces are marked, so that neither their repair nor the next leader trusts those hosts.
//
// It returns each piece that is the first that its node has lost lately (see Liveness.Strike), even together with an
// error.
func (m *Monitor) Blame(ctx context.Context, lost []storage.Location) (firsts []storage.Location, _ error) {
	if len(lost) == 0 {
		return nil, nil
	}
	var lapses []storage.Location
	if err := m.tenure.Read(func(v *catalog.View) {
		lapses = slices.DeleteFunc(slices.Clone(lost), func(at storage.Location) bool { return !storage.IsLapse(v, at) })
	}); err != nil {
		return nil, err
	}
	for _, at := range lost {
		m.mu.Lock()
		lately := m.live.Strike(at.Node, time.Now())
		m.mu.Unlock()
		if lately == 1 {
			firsts = append(firsts, at)
		}
		if lately&(lately-1) == 0 { // log only at each power of two
			slog.Warn("piece is absent or corrupt", "on", m.Picture().Node(at.Node).Name, "piece", piece.NameAt(at).String(), "lately", lately)
		}
	}
	if len(lapses) == 0 {
		return firsts, nil
	}
	if _, err := remote.Do(ctx, m.tenure.Cluster, storage.OpenTrials{Lost: lapses, ForgiveEvery: m.terms.forgiveEvery()}); err != nil {
		return firsts, err
	}
	return firsts, m.Refresh()
}
