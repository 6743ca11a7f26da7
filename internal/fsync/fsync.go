// Package fsync makes changes to a folder survive a power cut.
package fsync

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Dir makes the folder's list of names durable. Syncing a file saves only its contents: that the
// file was created, renamed or removed is safe only once its folder has been synced too.
func Dir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
