package pinning

// This file keeps the stock client's copy from mixing two commits of its source.
//
// A copy lists or looks up its files, and takes the large ones by the hashes that it finds. It then fetches the small ones from the
// branch, with requests that are sound in any other program. So they are served. But if one gets a newer file than the
// lookup found, a cookie notes that content, and a commit or batch that goes on to copy it is refused.

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
)

const (
	// sourcePrefix starts the cookies of revisions in which several files were listed or looked up. The note is the sighting, a
	// slash, and the pathsKey of the lookup that would go on with that one, or anyPaths.
	sourcePrefix, maxSources, anyPaths = "gr_source_", 4, "any"
	// newerPrefix starts the cookies of contents that were newer than their source's sighting. The note is the name of the
	// source's cookie, a slash, and that sighting. Any one of them stops a copy, so a few are enough.
	newerPrefix, maxNewer = "gr_newer_", 4
	// pathsPerLookup is the most paths that the client looks up in one request.
	pathsPerLookup = 500
	// filesPerBatch is the most that it sends in one batch. fullPrefix starts the cookies of buckets in which a call of several batches may go on.
	filesPerBatch, fullPrefix, maxFull = 1000, "gr_full_", 4
)

var errMixedCopy = api.Errorf(http.StatusPreconditionFailed, "the source changed while it was being copied, so the copy was stopped: "+
	"run the copy again, or copy from a commit id or a folder that no longer changes")

func (p Process) sourceCookie() string { return p.cookieName(sourcePrefix, p.rev()) }

func newerCookie(sum catalog.SHA256) string { return fmt.Sprintf("%s%x", newerPrefix, sum[:6]) }

func pathsKey(paths []string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", paths[:min(len(paths), pathsPerLookup)]))
	return fmt.Sprintf("%x", sum[:4])
}

// NoteSourceListed records that the process has listed a whole folder of the commit at, and has found these files first.
func (p Process) NoteSourceListed(at revisions.Commit, entries []trees.TreeEntry) {
	if !p.mayBeBrowsing() {
		return
	}
	var paths []string
	for _, e := range entries {
		if e.IsFile() {
			paths = append(paths, e.Name)
		}
	}
	p.remember(sourcePrefix, maxSources, p.sourceCookie(), sightingNote(p.sighting(at))+"/"+pathsKey(paths))
}

// NoteSourceLookedUp records that the process has looked up paths in the commit at, and what it has found.
func (p Process) NoteSourceLookedUp(at revisions.Commit, paths []string, found []trees.TreeEntry) error {
	if !p.mayBeBrowsing() {
		return nil
	}
	seen, next, _ := strings.Cut(p.noteIn(p.sourceCookie()), "/")
	goesOn := next == anyPaths || next == pathsKey(paths) && len(paths) > 1
	switch {
	case goesOn && p.lastOwnCommit() <= parseListing(seen).seen.Command: // A copy ends with its commit.
		if err := p.noteTaken(found...); err != nil {
			return err
		}
	case len(paths) > 1:
		seen = sightingNote(p.sighting(at))
	default: // One file is no mix.
		if seen != "" {
			p.deleteCookies(p.sourceCookie())
		}
		return nil
	}
	next = ""
	if len(paths) == pathsPerLookup {
		next = anyPaths
	}
	p.remember(sourcePrefix, maxSources, p.sourceCookie(), seen+"/"+next)
	return nil
}

// lastOwnCommit is the step of the last commit, to any repository, whose answer the process has had. It is zero if there is none.
func (p Process) lastOwnCommit() uint64 {
	p.Repo.Type = repos.Model // a bucket's steps are those of batches
	for _, s := range p.steps() {
		if s.Value == heardValue {
			return s.command
		}
	}
	return 0
}

// noteTaken notes the first of the files that is newer than the process's sighting of their source.
func (p Process) noteTaken(files ...trees.TreeEntry) error {
	seen, _, isSource := strings.Cut(p.noteIn(p.sourceCookie()), "/")
	if !isSource {
		return nil
	}
	names, err := p.lastReassigned()
	if err != nil {
		return err
	}
	sighting := parseListing(seen).seen
	if i := slices.IndexFunc(files, func(e trees.TreeEntry) bool { return e.IsFile() && !sighting.Includes(e.Seq, names) }); i >= 0 {
		p.remember(newerPrefix, maxNewer, newerCookie(files[i].SHA256), p.sourceCookie()+"/"+seen)
	}
	return nil
}

// checkNoneIsNewer refuses a write that copies these contents, if the process found one of them later than the other files of its source.
// Sightings from before the command since do not count. The refusal makes the process forget that source.
func (p Process) checkNoneIsNewer(sums []catalog.SHA256, since uint64) error {
	notes := map[string]string{}
	for _, cookie := range p.cookiesStarting(newerPrefix) {
		notes[cookie.Name] = noteOf(cookie)
	}
	for _, sum := range sums {
		source, seen, isNewer := strings.Cut(notes[newerCookie(sum)], "/")
		if isNewer && parseListing(seen).seen.Command >= since && strings.HasPrefix(p.noteIn(source), seen+"/") { // otherwise it has looked at the source again since
			p.deleteCookies(source)
			return errMixedCopy
		}
	}
	return nil
}

// CheckCommitsCopies is checkNoneIsNewer for a commit. Its copies are the files that have had no preupload.
func (p Process) CheckCommitsCopies(changes []trees.Change) error {
	if len(p.cookiesStarting(newerPrefix)) == 0 {
		return nil
	}
	var sums []catalog.SHA256
	asked := p.askedSinceLastCommit()
	for _, change := range changes {
		if !asked[string(hashPaths(change.Path))] {
			sums = append(sums, change.ContentSum())
		}
	}
	return p.checkNoneIsNewer(sums, 0)
}

func (p Process) fullCookie() string { return p.cookieName(fullPrefix) }

func (p Process) followsFullBatch() bool { return p.hasCookie(p.fullCookie()) }

// NoteBatchSize records that a batch of n operations has landed, and so whether the process's next one may belong to the same call.
// The client sends its copies before its uploads, so a short batch of only copies need not end the call.
func (p Process) NoteBatchSize(n int, onlyCopies bool) {
	switch {
	case n == filesPerBatch && p.keepsSteps():
		p.remember(fullPrefix, maxFull, p.fullCookie(), "")
	case p.followsFullBatch() && !onlyCopies:
		p.deleteCookies(p.fullCookie())
	}
}

// CheckCopied refuses a batch that belongs to a copy of two commits, or of half an upload. The client uploads a copy's small
// files, in batches of their own if there are many. A batch of one upload is let through, since one file is no mix, unless it
// follows a full batch.
func (p Process) CheckCopied(copied, uploaded []catalog.SHA256) error {
	if len(copied) == 0 && len(uploaded) == 1 && !p.followsFullBatch() {
		return nil
	}
	// Uploads alone may be any program's. Between its listing and its batches, a copy makes no commit and does not list its target, as a sync does.
	var since uint64
	if len(copied) == 0 {
		since = max(p.lastOwnCommit(), parseListing(p.noteIn(p.sourceCookie())).seen.Command)
	}
	if err := p.checkNoneIsNewer(slices.Concat(copied, uploaded), since); err != nil {
		return err
	}
	return p.refuseBatchOfHalf(copied, uploaded)
}
