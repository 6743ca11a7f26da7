package folder

// This file decides which files in a local folder a pull may remove or replace. It may do so only if its filter takes
// the path, and the file is that of some commit of the same repository. It can know that in two ways:
//
//   - An earlier pull put the file there or found it right, and listed it under the repository's id. The name is not
//     used, since it can pass to another repository.
//   - A note, which the stock client and every pull write, names a commit that the repository has or once had.
//
// Such a file is destroyed unasked only if it is of this line: a pull brought it for the same Revision.Line, or from the
// revision's commit or an ancestor. A note does not show that anything brought a file, since the stock client also writes
// one for a file that it finds right. So a file that is only noted in the revision's history may go while the hub still
// serves all of it, and so may one that a pull brought for another line. Any other is set aside, since it may be the last
// copy of an adapter from another branch, or the original that a job wrote and uploaded. See altered.go.
//
// A file that has been written to since is called altered. New weights that are saved over old ones have the same name
// and size. If the revision has its path, the pull sets it aside and replaces it.
//
// Every other file is unknown. If one is in the way, the pull fails and names it.

import (
	"cmp"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"sync"

	"granary/internal/client/hubapi"
	"granary/internal/format/checkpoint"
	"granary/internal/format/gitobj"
	"granary/internal/must"
	"granary/internal/parallel"
)

const hashesAtOnce = 8

// otherLine is no revision's line, since a branch's name has no space.
const otherLine = "another line"

// ownedFile records that a pull put a file at a path, or was about to, or found the right one there.
type ownedFile struct {
	Path, ETag string
	Written    sizeAndTime
	Line       string `json:",omitempty"` // the Revision.Line that it was brought for, or otherLine; earlier releases wrote none
	Found      bool   `json:",omitempty"` // no download of this repository is known to have brought it
	// Commit is one that has the file. It stands in for the note, which is absent during a switch and after a kill there.
	Commit string `json:",omitempty"`
}

// knownFile is a file of the revision or of another commit, or was until somebody wrote to it.
type knownFile struct {
	etag       string // empty if the file is altered
	written    sizeAndTime
	found      bool // as in ownedFile
	ofThisLine bool
	pulled     bool   // a pull brought it, for whichever line
	commit     string // as in ownedFile
	// sparedBy, if set, is a commit whose copy of the file makes this one spare, for as long as the hub serves that.
	sparedBy string
}

func (k knownFile) isAltered() bool { return k.etag == "" }

// listPath returns the path of the list of files that pulls of this repository have put here. Unlike the notes, the
// list is written and synced before any file is replaced, so it is still right after a kill or a power cut.
func (l *local) listPath() string { return path.Join(l.work, "placing--"+l.repoID) }

// identify fills l.repoID, l.owned, l.known and l.stale.
func (l *local) identify(ctx context.Context, rev Revision) (err error) {
	if l.repoID, err = l.repo.RepoID(ctx, rev.Commit); err != nil {
		return err
	}
	text, _ := l.root.ReadFile(l.listPath())
	_ = json.Unmarshal(text, &l.owned) // Without the list, more files are unknown, which is safe.

	// Records are looked up by folded name. If a file was renamed only in case, a file system that ignores case shows
	// it under both names.
	records := map[string][]ownedFile{}
	names := append(pathsOf(rev.All), slices.Collect(maps.Keys(l.notes))...)
	guard, listed := guardOf(rev), byPath(rev.All)
	for _, p := range l.owned {
		if p.Line == "" && guard.families[checkpoint.Family(p.Path)] { // It is taken for an older version of a file that the revision has.
			p.Line = rev.Line
		}
		records[fold(p.Path)] = append(records[fold(p.Path)], p)
		names = append(names, p.Path)
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return !rev.Filter.Takes(name) && !guard.covers(name) && !guard.coversOld(name)
	})
	slices.Sort(names)
	names = slices.Compact(names)

	// The hub is asked about a commit once, and only if some file cannot be identified otherwise.
	hasHad := map[string]func() (bool, error){}
	for _, n := range l.notes {
		hasHad[n.commit] = sync.OnceValues(func() (bool, error) { return l.repo.HasHad(ctx, n.commit) })
	}
	ancestors := sync.OnceValues(func() (map[string]hubapi.Kinship, error) {
		return l.repo.InHistory(ctx, rev.Commit, slices.Collect(maps.Keys(hasHad)))
	})
	found := make([]knownFile, len(names))
	err = parallel.For(ctx, len(names), hashesAtOnce, func(_ context.Context, i int) (err error) {
		name, k := names[i], &found[i]
		if *k, err = l.identifyFile(name, listed[name], rev, records[fold(name)], hasHad); err != nil {
			return err
		}
		if want, isListed := listed[name]; isListed && k.etag == want.ETag() {
			return nil
		}
		if n := l.notes[name]; !k.isAltered() && !k.found && !k.ofThisLine && n.etag == k.etag && rev.Filter.Takes(name) {
			inHistory, err := ancestors()
			kin := inHistory[n.commit]
			k.ofThisLine = k.pulled && kin == hubapi.Ancestor
			if k.pulled || k.commit != "" || kin == hubapi.Ancestor || kin == hubapi.ImportedBefore {
				k.sparedBy = n.commit
			}
			return err
		}
		if _, noted := l.notes[name]; !noted && !k.found && !k.ofThisLine {
			k.sparedBy = k.commit
		}
		return nil
	})
	if err != nil {
		return err
	}
	l.known, l.stale, l.oldWeights = map[string]knownFile{}, map[string]bool{}, map[string]bool{}
	for i, name := range names {
		_, wanted := listed[name]
		if found[i] == (knownFile{}) || found[i].isAltered() && !wanted {
			if _, isFile := l.sizeAndTimeAt(name); isFile && guard.coversOld(name) {
				l.oldWeights[name] = len(records[fold(name)]) > 0
				if n, noted := l.notes[name]; noted && !l.oldWeights[name] {
					if l.oldWeights[name], err = hasHad[n.commit](); err != nil {
						return err
					}
				}
			}
			continue
		}
		l.known[name] = found[i]
		if !wanted {
			l.stale[name] = true
		}
	}
	return nil
}

// identifyFile returns the zero value if there is no such file, or it is unknown. want is the revision's file of that
// name, if it has one.
func (l *local) identifyFile(name string, want hubapi.File, rev Revision, records []ownedFile, hasHad map[string]func() (bool, error)) (knownFile, error) {
	now, isFile := l.sizeAndTimeAt(name)
	if !isFile {
		return knownFile{}, nil
	}
	// If a file has not been written to since a pull put it here, its recorded ETag is used for now. It is hashed later,
	// whether it stays or goes.
	// etags has the file's SHA-256 and git's id for it, once they are known. The key is their number of digits.
	etags := map[int]string{}
	for _, p := range records {
		if p.Written == now && (p.Path == name || etags[len(p.ETag)] == "") {
			etags[len(p.ETag)] = p.ETag
		}
	}
	holds := func(etag string) bool {
		if _, done := etags[len(etag)]; !done {
			etags[len(etag)] = l.etagOf(name, len(etag))
		}
		return etags[len(etag)] == etag
	}

	isWanted := want.Path != "" && want.Size == now.Size && holds(want.ETag())
	if !rev.Filter.Takes(name) {
		if isWanted {
			return knownFile{etag: want.ETag(), written: now}, nil
		}
		return knownFile{}, nil
	}
	// as returns the file, which has this ETag. If a pull brought it and the revision has those bytes too, they become part of its line.
	as := func(etag string, found, ofThisLine, pulled bool) (knownFile, error) {
		k := knownFile{etag: etag, written: now, found: found, ofThisLine: ofThisLine, pulled: pulled}
		if isWanted {
			k.etag, k.ofThisLine = want.ETag(), pulled && !found
			if !pulled && !found {
				k.commit = rev.Commit
			}
		}
		return k, nil
	}
	// A record with the file's own size and time says more than one that only has its bytes.
	for _, exact := range []bool{true, false} {
		for _, p := range records {
			if (p.Written == now) == exact && holds(p.ETag) {
				k, err := as(p.ETag, p.Found, p.Line == rev.Line && p.Line != NoLine, p.Line != otherLine)
				if exact && p.Path == name {
					k.commit = p.Commit
				}
				return k, err
			}
		}
	}
	n, noted := l.notes[name]
	if noted {
		var err error
		if noted, err = hasHad[n.commit](); err != nil {
			return knownFile{}, err
		}
	}
	switch {
	case noted && holds(n.etag):
		return as(n.etag, false, false, false)
	case isWanted:
		return as(want.ETag(), true, false, false)
	case noted || len(records) > 0:
		return knownFile{written: now}, nil
	}
	return knownFile{}, nil
}

// sizeAndTimeAt returns the size and time of a regular file. It reports a symbolic link as no file, since replacing a
// link destroys no bytes. Nor is there a file at a path that leads through a link: what lies there has another path.
func (w *workspace) sizeAndTimeAt(name string) (_ sizeAndTime, isFile bool) {
	info, err := w.root.Lstat(name)
	if err != nil || !info.Mode().IsRegular() {
		return sizeAndTime{}, false
	}
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		if above, err := w.root.Lstat(dir); err != nil || !above.IsDir() {
			return sizeAndTime{}, false
		}
	}
	return sizeAndTimeOf(info), true
}

// etagOf returns a file's SHA-256 or git's id for it, whichever has that many digits, or nothing if it cannot be read.
// It follows a link out of the root, since newer clients link to blobs that repositories share.
func (w *workspace) etagOf(name string, digits int) string {
	f, err := os.Open(w.fullPath(name))
	if err != nil {
		return ""
	}
	defer f.Close()
	return etagOfOpen(f, digits)
}

func etagOfOpen(f *os.File, digits int) string {
	info, err := f.Stat()
	if err != nil {
		return ""
	}
	sum := sha256.New()
	if digits == 2*sha1.Size {
		sum = gitobj.NewBlobHash(info.Size())
	}
	if _, err := io.Copy(sum, f); err != nil {
		return ""
	}
	return hex.EncodeToString(sum.Sum(nil))
}

// checkUnknownFiles fails if the pull would replace an unknown file, or would leave one that is a rival of the
// revision's files.
func (l *local) checkUnknownFiles(rev Revision) error {
	isKnown := func(name string) bool { return l.known[name] != (knownFile{}) }
	var unknownFiles []string
	for _, e := range rev.Chosen {
		if _, isFile := l.sizeAndTimeAt(e.Path); isFile && !isKnown(e.Path) {
			unknownFiles = append(unknownFiles, l.fullPath(e.Path))
		}
	}
	return refuse(unknownFiles, rivalsIn(l.dir, rev, l.oldWeights, isKnown))
}

// checkUnchanged fails if a known file has been written or removed since it was identified.
func (l *local) checkUnchanged() error {
	for name, was := range l.known {
		if now, _ := l.sizeAndTimeAt(name); now != was.written {
			return disturbed(l.fullPath(name))
		}
	}
	return nil
}

// checkNotWritten fails if there is a file at name that the pull has not seen as it is now. It is called just before the
// path is taken from the file, since a switch of many files takes seconds.
func (l *local) checkNotWritten(name string) error {
	if now, isFile := l.sizeAndTimeAt(name); isFile && now != l.known[name].written {
		return disturbed(l.fullPath(name))
	}
	return nil
}

// record updates the list at listPath, so that it has both the present and the new version of each file that the pull
// manages. Whichever of the two a crash leaves, the next pull will know it.
func (l *local) record(ctx context.Context, rev Revision, targets []Target) error {
	next := map[ownedFile]bool{}
	for name, k := range l.known {
		if rev.Filter.Takes(name) && !k.isAltered() {
			p := ownedFile{Path: name, ETag: k.etag, Written: k.written, Line: otherLine, Found: k.found, Commit: cmp.Or(k.sparedBy, k.commit)}
			if k.ofThisLine {
				p.Line = rev.Line
			} else if k.pulled && !k.found {
				p.Line = NoLine
			}
			next[p] = true
		}
	}
	for _, t := range targets {
		if t.InPlace {
			continue
		}
		info, err := l.root.Lstat(t.Draft)
		if err != nil {
			return err
		}
		next[ownedFile{Path: t.final, ETag: t.ETag(), Written: sizeAndTimeOf(info), Line: rev.Line, Commit: rev.Commit}] = true
	}
	missing := maps.Clone(next)
	for _, p := range l.owned {
		delete(missing, p)
	}
	if len(missing) == 0 {
		return l.syncAbove(ctx, l.listPath()) // a pull that was killed may have written it, and not synced
	}
	for _, p := range l.owned {
		k, known := l.known[p.Path]
		superseded := known && !k.isAltered() && rev.Filter.Takes(p.Path)
		if _, isFile := l.sizeAndTimeAt(p.Path); isFile && !superseded {
			next[p] = true
		}
	}
	l.owned = slices.SortedFunc(maps.Keys(next), func(a, b ownedFile) int { return cmp.Compare(a.Path, b.Path) })
	return l.writeList(ctx)
}

func (l *local) writeList(ctx context.Context) error {
	return l.replace(ctx, l.listPath(), must.Get(json.Marshal(l.owned)))
}

// forgetOldVersions takes the files that the pull has replaced or removed off the list. If their bytes come back to
// those paths, the user has put them there.
func (l *local) forgetOldVersions(ctx context.Context, targets []Target) error {
	brought, before := map[string]string{}, len(l.owned)
	for _, t := range targets {
		if !t.InPlace {
			brought[t.final] = t.ETag()
		}
	}
	l.owned = slices.DeleteFunc(l.owned, func(p ownedFile) bool {
		etag, replaced := brought[p.Path]
		return l.stale[p.Path] || replaced && (p.ETag != etag || p.Found)
	})
	if len(l.owned) == before {
		return nil
	}
	return l.writeList(ctx)
}
