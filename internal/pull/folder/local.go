package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"strconv"
	"strings"
	"time"

	"granary/internal/pull/hubcall"
)

// The stock client's own files in a local folder.
const (
	bookkeeping = ".cache/huggingface"
	notesDir    = bookkeeping + "/download"
	noteSuffix  = ".metadata"
)

// local is a folder that holds a revision's files under their own paths.
//
// A file is only ever replaced by a rename, so a program that has the old one open keeps reading it.
type local struct {
	area
	repo      string
	hasCommit func(context.Context, string) (bool, error)
	notes     map[string]note        // by the file's path
	intended  []placed               // see intentPath
	stale     map[string]fs.FileInfo // by path, as each was when it was hashed
	inTheWay  []string               // folders where files will be, which hold only stale files
}

// note is what a download recorded about a file. It is only a hint, since the file may have changed.
type note struct{ commit, etag string }

// Local returns the local folder dir. hasCommit says whether a commit is one of repo's.
func Local(dir, repo string, hasCommit func(ctx context.Context, commit string) (bool, error)) Folder {
	return &local{area: area{dir: dir, work: bookkeeping + "/granary"}, repo: repo, hasCommit: hasCommit}
}

// Lock also finishes or undoes a switch that was interrupted.
func (l *local) Lock(ctx context.Context, waiting func()) error {
	if err := l.area.Lock(ctx, waiting); err != nil {
		return err
	}
	return l.settle(ctx)
}

func notePath(name string) string { return path.Join(notesDir, name+noteSuffix) }

// readNotes finds the files that a download put here.
func (l *local) readNotes() {
	l.notes = map[string]note{}
	_ = fs.WalkDir(l.root.FS(), notesDir, func(at string, d fs.DirEntry, err error) error {
		name, isNote := strings.CutSuffix(strings.TrimPrefix(at, notesDir+"/"), noteSuffix)
		if err != nil || !isNote || !d.Type().IsRegular() {
			return nil
		}
		text, _ := l.root.ReadFile(at)
		n, ok := parseNote(string(text))
		if info, err := l.root.Lstat(name); ok && err == nil && info.Mode().IsRegular() {
			l.notes[name] = n
		}
		return nil
	})
}

func parseNote(text string) (_ note, ok bool) {
	lines := strings.Fields(text)
	if len(lines) != 3 {
		return note{}, false
	}
	return note{lines[0], lines[1]}, hubcall.IsHex(lines[0], 40) && isETag(lines[1])
}

func (l *local) Plan(ctx context.Context, rev Revision) ([]Target, error) {
	if err := l.checkPaths(rev); err != nil {
		return nil, err
	}
	l.readNotes()
	if err := l.findStale(ctx, rev); err != nil {
		return nil, err
	}
	if err := l.checkRoom(pathsOf(rev.Chosen)); err != nil {
		return nil, err
	}
	targets := l.targets(rev.Chosen, func(e hubcall.Entry) string { return e.Path })
	intended := map[placed]bool{}
	for _, p := range l.intended {
		intended[p] = true
	}
	for i, t := range targets {
		info, err := l.root.Lstat(t.final)
		known := l.notes[t.final].etag == t.ETag() || intended[placed{t.final, t.ETag()}]
		targets[i].InPlace = err == nil && info.Mode().IsRegular() && info.Size() == t.Size && known
	}
	return targets, nil
}

// pulled is the name of a file that says that the commit was pulled here from this repository. The
// hub forgets commits that are squashed away.
func (l *local) pulled(commit string) string {
	return path.Join(l.work, "commits", strings.ReplaceAll(l.repo, "/", "--")+"--"+commit)
}

// checkRoom refuses files that could not be renamed into place, before any is.
func (l *local) checkRoom(names []string) error {
	gone := map[string]bool{} // stale files where folders will be
	for _, dir := range foldersOf(names) {
		info, err := l.root.Lstat(dir)
		if gone[dir] = gone[path.Dir(dir)] || l.stale[dir] != nil; gone[dir] || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil || !info.IsDir() {
			return cmp.Or(err, fmt.Errorf("%q is in the way: the revision needs a folder there, and no file or link", l.outside(dir)))
		}
	}
	for _, name := range names {
		if folded := fold(name) + "/"; strings.HasPrefix(folded, bookkeeping+"/") || strings.HasPrefix(bookkeeping+"/", folded) {
			return fmt.Errorf("the revision has %q, but a local folder keeps its own records in %s", name, bookkeeping)
		}
		if info, err := l.root.Lstat(name); err == nil && info.IsDir() {
			if err := fs.WalkDir(l.root.FS(), name, func(at string, d fs.DirEntry, err error) error {
				if err == nil && d.IsDir() {
					l.inTheWay = append(l.inTheWay, at)
				} else if err == nil && l.stale[at] == nil {
					err = fmt.Errorf("%q is in the way: the revision has a file in place of its folder", l.outside(at))
				}
				return err
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// Bases lists the files that a download put here, and any others that lie beside a wanted file and
// have its extension.
func (l *local) Bases(rev Revision) (bases []Base) {
	names, dirs, kinds := maps.Clone(l.notes), map[string]bool{}, map[string]bool{}
	for _, e := range rev.Chosen {
		dirs[path.Dir(e.Path)], kinds[path.Ext(e.Path)] = true, true
	}
	for dir := range dirs {
		entries, _ := fs.ReadDir(l.root.FS(), dir)
		for _, e := range entries {
			if name := path.Join(dir, e.Name()); kinds[path.Ext(name)] {
				names[name] = l.notes[name]
			}
		}
	}
	for name, n := range names {
		if info, err := l.root.Lstat(name); err == nil && info.Mode().IsRegular() {
			bases = append(bases, Base{l.outside(name), n.etag, l.outside(l.recipe(n.etag)), info.Size(), info.ModTime(), true})
		}
	}
	return bases
}

// Publish first writes everything that takes space, so that a full disk cannot stop it half way.
// A file has no note while it is replaced, so the stock client never takes it for another version.
func (l *local) Publish(ctx context.Context, rev Revision, targets []Target) (string, error) {
	if err := l.prepareRecords(ctx, rev, targets); err != nil {
		return "", err
	}
	for _, t := range targets {
		if _, noted := l.notes[t.final]; noted && !t.InPlace {
			if err := l.root.Remove(notePath(t.final)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return "", err
			}
		}
	}
	gone, err := l.makeRoom(targets)
	if err == nil {
		err = l.switchTo(ctx, targets, gone)
	}
	if err != nil {
		return "", err
	}
	for name := range l.stale {
		_ = l.root.Remove(notePath(name)) // a note without its file is disregarded
		delete(l.notes, name)
	}
	keep := map[string]bool{}
	for i, t := range targets {
		// Without its note a file is only hashed again. A name can be too long to have one.
		_ = l.rename(l.scratch(strconv.Itoa(i)), notePath(t.final))
		l.notes[t.final] = note{rev.Commit, t.ETag()}
	}
	for _, n := range l.notes {
		keep[l.recipe(n.etag)], keep[l.pulled(n.commit)] = true, true
	}
	l.prune(l.recipe(""), keep)
	l.prune(path.Dir(l.pulled(rev.Commit)), keep)
	return l.dir, l.settleIntent(ctx, rev, targets)
}

func (l *local) prepareRecords(ctx context.Context, rev Revision, targets []Target) error {
	now := float64(time.Now().UnixMicro()) / 1e6
	for i, t := range targets {
		if err := l.root.WriteFile(l.scratch(strconv.Itoa(i)), fmt.Appendf(nil, "%s\n%s\n%f\n", rev.Commit, t.ETag(), now), 0o666); err != nil {
			return err
		}
	}
	return cmp.Or(l.recordIntent(ctx, targets), l.replace(ctx, l.pulled(rev.Commit), nil), l.replace(ctx, bookkeeping+"/.gitignore", []byte("*")),
		l.replace(ctx, bookkeeping+"/trees/"+rev.Commit+".json", treeJSON(rev.All)))
}
