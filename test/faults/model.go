package faults

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
)

const (
	weightsPath = "weights.bin"
	weightsSize = 160 << 10
)

// model is a marker, and a large file that starts with it and follows from it. So either
// file tells which commit it is of, and since all have one size, no length shows a mix of two.
type model struct {
	marker, weights []byte
	more            map[string][]byte // further large files that do the same
	parent          string            // if set, the head that its commit insists on
}

func modelOf(marker []byte) model {
	weights := make([]byte, weightsSize)
	_, _ = rand.NewChaCha8(sha256.Sum256(marker)).Read(weights) // it cannot fail
	copy(weights, marker)
	return model{marker: marker, weights: weights}
}

// markerIn returns the marker of the model that a downloaded file says it is of.
func markerIn(name string, file []byte) []byte {
	if name == tunedPath {
		file = file[max(len(file)-markerRoom, 0):]
	}
	return file[:bytes.IndexByte(file, '\n')+1]
}

func (m model) files() map[string][]byte {
	files := map[string][]byte{markerPath: m.marker, weightsPath: m.weights}
	maps.Copy(files, m.more)
	return files
}

// commitEvent starts the Event of committing the model.
func (m model) commitEvent(to ref) Event {
	e := to.event(Commit)
	e.Marker, e.Parent = stockmimic.BlobID(m.marker), m.parent
	e.Files = map[string]string{}
	for name, content := range m.files() {
		e.Files[name] = fmt.Sprintf("%x", sha256.Sum256(content))
	}
	e.Files[markerPath] = e.Marker
	return e
}

// pushModel commits a new model. It returns the Commit event, or the event at which it stopped.
func (u user) pushModel(ctx context.Context, c *stockmimic.Client, to ref) Event {
	return u.pushGivenModel(ctx, c, to, modelOf(u.newMarker()))
}

func (u user) pushGivenModel(ctx context.Context, c *stockmimic.Client, to ref, m model) Event {
	commit := stockmimic.Commit{Branch: to.name, Parent: m.parent, Summary: "Push", Once: true}
	e := u.History.record(c, to.event(Upload), func(*Event) (err error) {
		sources := []stockmimic.Source{stockmimic.Bytes(markerPath, m.marker), stockmimic.Bytes(weightsPath, m.weights)}
		for _, name := range slices.Sorted(maps.Keys(m.more)) {
			sources = append(sources, stockmimic.Bytes(name, m.more[name]))
		}
		commit.Add, err = c.Upload(ctx, to.repo, sources)
		return err
	})
	if e.Outcome != OK {
		return e
	}
	return u.History.record(c, m.commitEvent(to), func(e *Event) (err error) {
		e.Commit, err = c.Commit(ctx, to.repo, commit)
		return err
	})
}

// commitMarker commits a new marker alone, to a repository that holds nothing else.
// That is one request, which needs no stager or host.
func (u user) commitMarker(ctx context.Context, c *stockmimic.Client, repo string) Event {
	marker := u.newMarker()
	e := Event{Kind: Commit, Repo: repo, Marker: stockmimic.BlobID(marker)}
	e.Files = map[string]string{markerPath: e.Marker}
	return u.History.record(c, e, func(e *Event) (err error) {
		e.Commit, err = c.Commit(ctx, repo, stockmimic.Commit{Summary: "Mark", Once: true,
			Add: []hubapi.Added{{Path: markerPath, Inline: true, Content: marker}}})
		return err
	})
}
