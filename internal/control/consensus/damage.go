package consensus

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// asideName starts the name of each folder that holds a store which was set aside.
const asideName = "damaged"

// isDamage reports whether err means that the files are bad, and not that this machine cannot read or write good ones.
func isDamage(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno == syscall.ENOENT
	}
	return !errors.Is(err, errFormat)
}

// setAside keeps the damaged files, beside any that were set aside earlier, until the node has caught up again.
func setAside(fs vfs.FS, dir string, cause error) error {
	taken, err := fs.List(dir)
	if err != nil {
		return err
	}
	name := asideName
	for i := 2; slices.Contains(taken, name); i++ {
		name = fmt.Sprint(asideName, "-", i)
	}
	aside := fs.PathJoin(dir, name)
	slog.Error("catalog damaged; starting empty and catching up from the other control nodes", "dir", aside, "cause", cause)
	damagedStores.Inc()
	return fs.Rename(fs.PathJoin(dir, "db"), aside)
}

// removeSetAside deletes the stores that were set aside. The node must have caught up.
func removeSetAside(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	for _, name := range names {
		number, numbered := strings.CutPrefix(name, asideName+"-")
		if name == asideName || numbered && strings.Trim(number, "0123456789") == "" {
			err = errors.Join(err, fs.RemoveAll(fs.PathJoin(dir, name)))
		}
	}
	return err
}
