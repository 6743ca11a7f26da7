package consensus

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"granary/internal/fsync"
)

// Restore fills the empty folder of a stopped node with a state, after letting amend change that. When the node starts,
// it founds a cluster together with control nodes that are empty. Its log starts with from as both term and index, so
// from must be at least termJump above any that was used before.
func Restore(dir string, m Machine, state Rows, from uint64, amend func(*pebble.DB) error) error {
	fs := &patientFS{FS: vfs.Default}
	lock, err := lockDir(fs, dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	s, err := openStore(fs, dir, 0)
	if err != nil {
		return err
	}
	_, _, last := s.progress()
	s.close()
	if last.Index > 0 {
		return fmt.Errorf("%s holds a catalog; restore into an empty folder", dir)
	}

	work := fs.PathJoin(dir, "incoming")
	defer func() { _ = fs.RemoveAll(work) }()
	if s, err = loadStore(fs, work, 1<<30); err != nil {
		return err
	}
	if err = s.restore(state, position{from, from}, amend); err == nil {
		err = s.raiseVersion(m.Version(s.db))
	}
	s.close()
	if err != nil {
		return err
	}
	if err := fs.RemoveAll(fs.PathJoin(dir, "db")); err != nil {
		return err
	}
	return errors.Join(fs.Rename(fs.PathJoin(work, "db"), fs.PathJoin(dir, "db")), fsync.Dir(fs, dir))
}

func (s *store) restore(state Rows, at position, amend func(*pebble.DB) error) error {
	t := s.newTables()
	defer t.discard()
	if err := t.fill(state); err != nil {
		return err
	}
	if err := s.replace(t, at, nil); err != nil {
		return err
	}
	return errors.Join(amend(s.db), s.sync())
}
