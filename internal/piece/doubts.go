package piece

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/semaphore"

	"granary/internal/rpc"
)

// MaxDoubts is how many names a node keeps in its list of doubts. The oldest give way.
const MaxDoubts = 1 << 10

const doubtsMethod rpc.Method[DoubtChange, []Name] = "/v7/doubts"

// DoubtChange changes a node's list of doubts.
type DoubtChange struct{ Add, Drop []Name }

// Doubts lists the pieces that the leader has found bad, for a catalog that goes back to before then. It only tells a leader what
// to read again. The node serves those pieces like any others, so a mistaken entry costs one read.
type Doubts struct {
	dir string

	turn    *semaphore.Weighted // not a mutex, since calls behind a disk that hangs must be free to give up
	loaded  bool
	names   []Name // the oldest first
	unsaved bool   // the file lacks a change
}

// NewDoubts returns the list that is kept in a node's folder. If dir is empty, it lasts only until a restart.
func NewDoubts(dir string) *Doubts { return &Doubts{dir: dir, turn: semaphore.NewWeighted(1)} }

// Register adds the list's route to mux. The route fails while health does, since the folder may then be another node's.
func (d *Doubts) Register(mux *http.ServeMux, health func(context.Context) (rpc.Health, error)) {
	doubtsMethod.Handle(mux, func(ctx context.Context, c DoubtChange) ([]Name, error) {
		if _, err := health(ctx); err != nil {
			return nil, err
		}
		return d.change(ctx, c)
	})
}

// change returns the new list. If names are added and the list cannot be saved, it keeps them in memory and fails, so that the leader
// tells them again.
func (d *Doubts) change(ctx context.Context, c DoubtChange) ([]Name, error) {
	if err := d.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer d.turn.Release(1)
	path := filepath.Join(d.dir, "doubts")
	if !d.loaded && d.dir != "" {
		text, _ := os.ReadFile(path) // What is damaged is left out.
		for line := range strings.SplitSeq(string(text), "\n") {
			if name, ok := parseName(line); ok && len(d.names) < MaxDoubts {
				d.names = append(d.names, name)
			}
		}
		d.loaded = true
	}
	names := slices.DeleteFunc(slices.Clone(d.names), func(n Name) bool { return slices.Contains(c.Drop, n) })
	for _, name := range c.Add {
		if !slices.Contains(names, name) {
			names = append(names[max(len(names)+1-MaxDoubts, 0):], name)
		}
	}
	if d.dir != "" && (d.unsaved || !slices.Equal(names, d.names)) {
		err := saveNames(path, names)
		if err != nil && !d.unsaved {
			slog.Warn("cannot save the list of bad pieces for now", "error", err)
		}
		d.unsaved = err != nil
	}
	d.names = names
	if d.unsaved && len(c.Add) > 0 {
		return nil, rpc.Errorf(http.StatusConflict, "the list of bad pieces cannot be saved")
	}
	return names, nil
}

func saveNames(path string, names []Name) error {
	var text []byte
	for _, name := range names {
		text = append(text, name.String()+"\n"...)
	}
	if err := os.WriteFile(path+".new", text, 0o666); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ChangeDoubts changes a node's list of the pieces that have been found bad, and returns it. A node of an earlier release has none.
func (c Client) ChangeDoubts(ctx context.Context, peer rpc.Peer, change DoubtChange) ([]Name, error) {
	names, err := call(ctx, c, peer, doubtsMethod, change, maxSmallReply+MaxDoubts*64)
	if rpc.Status(err) == http.StatusNotFound {
		return nil, nil
	}
	return names[:min(len(names), MaxDoubts)], err
}
