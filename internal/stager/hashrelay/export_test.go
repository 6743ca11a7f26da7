package hashrelay

import (
	"context"

	"granary/internal/format/bundle"
)

const LegPath = legPath

func (l Leg) Near() uint64 { return l.near }

func (l *Leg) SetNear(gen uint64) { l.near = gen }

// Load makes one try at a leg's bytes, as a worker that has read its tables already. It waits for the shelf.
func (w *Worker) Load(ctx context.Context, leg Leg, tables ...bundle.Table) error {
	for i, table := range tables {
		w.tables.Add(leg.Refs[i], table)
	}
	l := &loading{Worker: w, job: &job{order: order{Leg: leg}, from: newBaton()}}
	defer l.release()
	defer l.keeping.Wait()
	return l.load(ctx, nil)
}
