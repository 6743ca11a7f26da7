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

	"granary/internal/client/hubapi"
)

// The stock client keeps its own records of a local folder here. It writes one note for each file that it downloads.
const (
	bookkeeping = ".cache/huggingface"
	notesDir    = bookkeeping + "/download"
	noteSuffix  = ".metadata"
)

// local is a folder that holds a revision's files under their own paths.
//
// A file is only ever replaced by a rename, so a program that has the old one open keeps reading it.
type local struct {
	workspace
	repo       Repository
	repoID     string
	notes      map[string]note      // by the file's path
	owned      []ownedFile          // the list at listPath
	known      map[string]knownFile // the files that the pull may replace or remove, by path
	stale      map[string]bool      // those of the known files that the revision no longer has
	kept       map[string]string    // those of them that are set aside before the switch
	oldWeights map[string]bool      // weights of other commits that lie beside one of the revision's models
	inTheWay   []string             // folders that stand where the revision has a file, and have only stale files in them
	// ofLostCommits gives the result of askAboutLeaving.
	ofLostCommits func() (map[string]bool, error)
}

// Repository is what a local folder asks the hub, to learn which files are the repository's. See hubcall.Client.
type Repository interface {
	RepoID(ctx context.Context, commit string) (string, error)
	HasHad(ctx context.Context, commit string) (bool, error)
	InHistory(ctx context.Context, commit string, candidates []string) (map[string]hubapi.Kinship, error)
	Serves(ctx context.Context, commit, path, sha256 string) (bool, error)
}

// Local returns the local folder dir, for a pull of repo.
func Local(dir string, repo Repository) Folder { return newLocal(dir, repo) }

func newLocal(dir string, repo Repository) *local {
	return &local{workspace: workspace{dir: dir, work: bookkeeping + "/granary"}, repo: repo}
}

// Lock also finishes or undoes a switch that was interrupted.
func (l *local) Lock(ctx context.Context, say func(string)) error {
	if err := l.workspace.Lock(ctx, say); err != nil || l.readOnly != nil {
		return err
	}
	return l.finishSwitch(ctx)
}

func (l *local) Plan(ctx context.Context, rev Revision) ([]Target, error) {
	if err := l.checkPaths(rev); err != nil {
		return nil, err
	}
	if l.readOnly == nil {
		l.clearRetired(ctx, rev.Hashed)
	}
	l.takeSeat(rev)
	l.readNotes()
	if err := l.identify(ctx, rev); err != nil {
		return nil, err
	}
	if err := cmp.Or(l.checkObstacles(pathsOf(rev.Chosen)), l.checkUnknownFiles(rev)); err != nil {
		return nil, err
	}
	for name := range l.stale {
		if err := l.checkWritable(name); err != nil {
			return nil, err
		}
	}
	targets := l.targets(rev.Chosen, func(e hubapi.File) string { return e.Path })
	for i, t := range targets {
		targets[i].InPlace, targets[i].found = l.known[t.final].etag == t.ETag(), l.known[t.final].written
	}
	l.ofLostCommits = l.askAboutLeaving(ctx, targets)
	l.pruneDrafts(rev, targets)
	return targets, l.checkCanWrite(targets)
}

// checkObstacles fails if a file stands where the revision needs a folder, or the other way round, unless it is stale
// and so can be removed. It finds this out before anything is changed, and fills l.inTheWay.
func (l *local) checkObstacles(names []string) error {
	// gone has the needed folders that will be made from nothing, because a stale file stands at or above their path.
	gone := map[string]bool{}
	l.inTheWay = nil
	for _, dir := range foldersOf(names) {
		info, err := l.root.Lstat(dir)
		gone[dir] = gone[path.Dir(dir)] || l.stale[dir]
		if gone[dir] || errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil || !info.IsDir() {
			return cmp.Or(err, fmt.Errorf("%q is in the way: the revision needs a folder there, and no file or link", l.fullPath(dir)))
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
				} else if err == nil && !l.stale[at] {
					err = fmt.Errorf("%q is in the way: the revision has a file in place of its folder", l.fullPath(at))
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
	for name, k := range l.known {
		if k.found { // Such a file has no note.
			names[name] = note{etag: k.etag}
		}
	}
	for name, n := range names {
		if info, err := l.root.Lstat(name); err == nil && info.Mode().IsRegular() {
			bases = append(bases, Base{l.fullPath(name), "", n.etag, l.fullPath(l.recipe(n.etag)), info.Size(), info.ModTime(), true})
		}
	}
	return bases
}

func (l *local) Publish(ctx context.Context, rev Revision, targets []Target) (*Published, error) {
	if err := cmp.Or(l.checkDraftsCanBePublished(), l.checkCanWrite(targets)); err != nil {
		return nil, err
	}
	checked := checkedStates(targets)
	if l.readOnly == nil {
		if err := l.replaceFiles(ctx, rev, targets); err != nil {
			return nil, err
		}
	}
	return l.newPublished(".", rev.Chosen, checked)
}

// replaceFiles changes the folder to the revision. It first writes everything that takes space, so that a full disk
// cannot stop it half way. It removes a file's note before it replaces the file, so the stock client never takes one
// version for another.
func (l *local) replaceFiles(ctx context.Context, rev Revision, targets []Target) (err error) {
	if l.kept, err = l.filesToSetAside(ctx, rev, targets); err != nil {
		return err
	}
	if err := l.prepareRecords(ctx, rev, targets); err != nil {
		return err
	}
	// The fetch may have taken hours, so what was found before it is checked again at the last moment.
	if err := cmp.Or(l.checkDraftsCanBePublished(), l.checkUnchanged(), l.checkObstacles(pathsOf(rev.Chosen)), l.checkUnknownFiles(rev)); err != nil {
		return err
	}
	if err := l.setAside(ctx, l.kept); err != nil {
		return err
	}
	for _, t := range targets {
		if _, noted := l.notes[t.final]; noted && !t.InPlace {
			if err := l.root.Remove(notePath(t.final)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	gone, err := l.removeObstacles(ctx, targets)
	if err == nil {
		err = l.switchTo(ctx, targets, gone)
	}
	if err != nil {
		return err
	}
	for name := range l.stale {
		_ = l.root.Remove(notePath(name)) // a note without its file is disregarded
		delete(l.notes, name)
	}
	_ = l.forgetOldVersions(ctx, targets) // The revision is in place, so a full disk must not fail the pull here.
	keep := map[string]bool{}
	for i, t := range targets {
		keep[l.recipe(t.ETag())] = true
		if t.InPlace && l.known[t.final].found {
			continue // A note would say that the file had been downloaded.
		}
		// A failure is ignored, since the path may be too long for a note. Without its note, the file is only hashed
		// again.
		_ = l.rename(l.scratch(strconv.Itoa(i)), notePath(t.final))
		l.notes[t.final] = note{rev.Commit, t.ETag()}
	}
	for _, n := range l.notes {
		keep[l.recipe(n.etag)] = true
	}
	l.prune(l.recipe(""), keep)
	return nil
}

// prepareRecords writes the list of owned files and the stock client's other records. It leaves each target's note in
// the scratch folder, under the target's index.
func (l *local) prepareRecords(ctx context.Context, rev Revision, targets []Target) error {
	now := float64(time.Now().UnixMicro()) / 1e6
	for i, t := range targets {
		if err := l.root.WriteFile(l.scratch(strconv.Itoa(i)), fmt.Appendf(nil, "%s\n%s\n%f\n", rev.Commit, t.ETag(), now), 0o666); err != nil {
			return err
		}
	}
	return cmp.Or(l.record(ctx, rev, targets), l.replace(ctx, bookkeeping+"/.gitignore", []byte("*")),
		l.replace(ctx, bookkeeping+"/trees/"+rev.Commit+".json", treeJSON(rev.All)))
}
