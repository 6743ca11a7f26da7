package folder

// This file keeps what a program writes to a file that it opened before a pull took the file's path.
//
// Such a file is retired until the program has closed it, and only then hashed: see retired.go. Setting it aside at once would
// keep every version of the weights of a server that opens them for writing and never writes, as numpy.memmap does by default.

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"granary/internal/linux"
)

// hasWriter reports whether a program is known to have the file open for writing. Ask this before looking for changes, or a
// program could write and close in between.
func (w *workspace) hasWriter(name string) bool { return w.ask(name, linux.HasWriter) }

// ask opens a file to put a question about it. The answer is false if that cannot be done.
func (w *workspace) ask(name string, question func(*os.File) bool) bool {
	if info, err := w.root.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return false
	}
	f, err := w.root.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	return question(f)
}

// keepForWriters retires files that have a writer, and sets aside those that cannot be retired. It takes them as setAside does.
func (l *local) keepForWriters(ctx context.Context, files map[string]string) error {
	retired, others := map[string]string{}, map[string]string{}
	for name, at := range files {
		switch {
		case l.kept[name] != "":
		case !l.known[name].isAltered() && l.giveSecondName(name, at):
			retired[name] = l.retiredPath(name)
		default:
			others[name] = at
		}
	}
	if len(retired) > 0 {
		l.say(fmt.Sprintf("A program still has the old %s open for writing. What it writes is kept in %q, and is set aside once a pull finds it closed.",
			quoteSome(slices.Sorted(maps.Keys(retired))), l.fullPath(l.retiredDir())))
		if err := l.syncAbove(ctx, slices.Collect(maps.Values(retired))...); err != nil {
			return err
		}
	}
	return l.setAside(ctx, others)
}

// letGo is called just before a file that has no link under old/ loses its path, and so is destroyed.
func (l *local) letGo(ctx context.Context, name string) error {
	hasWriter := l.hasWriter(name)
	if err := l.checkNotWritten(name); err != nil || !hasWriter {
		return err
	}
	return l.keepForWriters(ctx, map[string]string{name: name})
}
