package tenure

import (
	"context"
	"log/slog"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
)

const (
	// The pause before work in which leaders have died doubles with each death, so many times. Five minutes then become nearly a day.
	mostDoublings = 8
	// endNotedWithin is how long a deposed leader tries to tell the next one that it is alive.
	endNotedWithin = 10 * time.Second
)

// Warily runs work that users' data shapes and that can wait, so that it cannot end one leader after another. The catalog is told
// when the work begins and ends. If an earlier leader has died in between, Warily does nothing until this tenure has lasted for
// firstPause, by when that node should be back.
func (t *Tenure) Warily(name string, firstPause time.Duration, work func() error) error {
	var deaths int
	err := t.Read(func(v *catalog.View) { deaths = storage.UnfinishedTries(v, name) })
	if err != nil {
		return err
	}
	if deaths > 0 && time.Since(t.Began) < firstPause<<min(deaths-1, mostDoublings) {
		if _, wasSaid := t.putOff.LoadOrStore(name, true); !wasSaid {
			slog.Warn("putting off work in which an earlier leader died", "work", name, "deaths", deaths)
		}
		return nil
	}
	if _, err := remote.Do(t.ctx, t.Cluster, storage.NoteWork{Name: name, UnfinishedTries: deaths + 1}); err != nil {
		return err
	}
	err = work()
	t.noteEnd(name) // This is not deferred, because a panic must leave the note.
	return err
}

func (t *Tenure) noteEnd(name string) {
	if _, err := remote.Do(t.ctx, t.Cluster, storage.NoteWork{Name: name}); err == nil {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(t.ctx), endNotedWithin)
		defer cancel()
		_, _ = remote.Do(ctx, t.Cluster, storage.NoteWork{Name: name}) // if this fails, the work is only put off
	}()
}
