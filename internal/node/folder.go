package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"granary/internal/clock"
	"granary/internal/piece"
)

// contents names what each role keeps in its folder. A folder of the first release has no stamp, so this is the
// only sign of its role.
var contents = map[string]string{"control": "db", "gateway": "pages-v1", "stager": "pieces-v1", "host": "pieces-v1"}

// folder returns the node's folder. It fails if the folder belongs to another node.
func (c Common) folder(role string, keys *Keyring) (piece.Folder, error) {
	folder := piece.NewFolder(c.Dir, piece.Owner{Cluster: keys.cluster, Node: c.Name})
	if disk, err := folder.Disk(); disk != 0 || err != nil || c.folderHas(contents[role]) {
		return folder, err
	}
	for _, name := range contents {
		if c.folderHas(name) {
			return folder, fmt.Errorf("%w: %s has %s, which no %s writes. Give %s its own folder back, or an empty one", piece.ErrForeign, c.Dir, name, role, c.Name)
		}
	}
	return folder, nil
}

func (c Common) folderHas(name string) bool {
	_, err := os.Stat(filepath.Join(c.Dir, name))
	return err == nil
}

// guarded builds a control node or gateway, and guards its folder. Unlike a host or stager, such a node cannot change
// folders while it runs. So it stops if another node's folder takes the place of its own.
//
// An empty folder is stamped at once. One of the first release is stamped when the
// node is ready, which shows that the cluster has accepted what is in it.
func (c Common) guarded(role string, keys *Keyring, build func(*Keyring) (service, error)) (service, error) {
	folder, err := c.folder(role, keys)
	if err == nil && !c.folderHas(contents[role]) {
		_, err = folder.Stamp()
	}
	if err != nil {
		return service{}, err
	}
	s, err := build(keys)
	work, ready := s.work, s.ready
	s.work = func(ctx context.Context) error {
		go watchFolder(ctx, folder, ready)
		return work(ctx)
	}
	return s, err
}

// watchFolder ends the process at once if the folder becomes another node's, because an orderly stop would write
// to that folder.
func watchFolder(ctx context.Context, folder piece.Folder, ready func(context.Context) error) {
	for stamped := false; ctx.Err() == nil; clock.Sleep(ctx, 100*time.Millisecond) {
		disk, err := folder.Disk()
		// Never stamp once there has been a stamp. A folder that lacks one then has been swapped in, and is not the one
		// that this node has open.
		if stamped = stamped || disk != 0; !stamped && err == nil && ready(ctx) == nil {
			_, err = folder.Stamp() // if this fails, as on a full disk, the next round tries again
		}
		if errors.Is(err, piece.ErrForeign) {
			slog.Error("stopping at once", "error", err)
			os.Exit(1)
		}
	}
}
