package pinning

// This file keeps a commit from lacking a copy that the stock client has left out.
//
// For copies within a repository, the client looks up the targets and then the sources. It drops each copy whose target is equal
// already, and says nothing of that in the commit. So a cookie keeps what the process's last lookup found, and the next lookup of as
// many paths is compared with it, place by place. A commit that follows directly, and writes every target that differed, is that
// copy. It is refused if one of the other targets has changed since.

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

const (
	// The cookie of the process's last lookup, and that of the one before it, if the two may be a copy's.
	lastLookupCookie, equalCookie = "gr_lookup", "gr_equal"
	// maxTargets is the most paths of a lookup that fit in a cookie.
	maxTargets = 200
)

// lookup is what such a cookie says.
type lookup struct {
	_      struct{} `cbor:",toarray"`
	Turn   [4]byte
	Branch string // its branchKey
	Commit gitobj.Oid
	// These have pathHash bytes for each path. Contents is zero where there was no file. In equalCookie it is empty, and
	// the paths whose sources were equal have moved to Dropped.
	Paths, Contents, Dropped []byte
}

// turn changes with each of the process's preuploads and commits, and differs between repositories.
func (p Process) turn() [4]byte {
	var names []string
	for _, s := range p.steps() {
		names = append(names, s.Name)
	}
	slices.Sort(names)
	sum := sha256.Sum256(fmt.Append(nil, p.Repo.ID, names))
	return [4]byte(sum[:])
}

// lookupIn returns the zero value unless the request has the cookie, and it is of this turn.
func (p Process) lookupIn(name string) (l lookup) {
	cookie, err := p.Request.Cookie(name)
	if err != nil {
		return l
	}
	if encoded, _ := base64.RawURLEncoding.DecodeString(cookie.Value); catalog.Unmarshal(encoded, &l) != nil || l.Turn != p.turn() {
		return lookup{}
	}
	return l
}

// keepLookup sets a cookie, or deletes it if the lookup has no paths.
func (p Process) keepLookup(name string, l lookup) {
	if len(l.Paths) > 0 {
		p.setUploadCookie(name, base64.RawURLEncoding.EncodeToString(catalog.Marshal(l)), 0)
	} else if p.hasCookie(name) {
		p.setUploadCookie(name, "", -1)
	}
}

// noteEqualFiles records a lookup of paths in the commit at, and what it has in common with the one before.
func (p Process) noteEqualFiles(at revisions.Commit, paths []string, found []trees.TreeEntry) {
	this, before := lookup{Turn: p.turn(), Branch: p.branchKey(), Commit: at.ID}, p.lookupIn(lastLookupCookie)
	if len(paths) > 1 && len(paths) <= maxTargets && len(found) > 0 {
		sums := map[string]catalog.SHA256{}
		for _, e := range found {
			sums[e.Name] = e.SHA256
		}
		this.Paths = hashPaths(paths...)
		for _, path := range paths {
			sum := sums[path]
			this.Contents = append(this.Contents, sum[:pathHash]...)
		}
	}
	p.keepLookup(lastLookupCookie, this)
	p.keepLookup(equalCookie, before.asTargetsOf(this))
}

// asTargetsOf returns the value of equalCookie, which is zero unless a copy from the sources would drop a target.
func (l lookup) asTargetsOf(sources lookup) lookup {
	if len(l.Paths) != len(sources.Paths) || len(l.Contents) != len(l.Paths) {
		return lookup{}
	}
	out := lookup{Turn: l.Turn, Branch: l.Branch, Commit: l.Commit}
	for at := 0; at < len(l.Paths); at += pathHash {
		path, content := l.Paths[at:][:pathHash], l.Contents[at:][:pathHash]
		switch {
		case l.Branch == sources.Branch && bytes.HasPrefix(sources.Paths[at:], path): // It has only looked again.
			return lookup{}
		case bytes.HasPrefix(sources.Contents[at:], content) && [pathHash]byte(content) != [pathHash]byte{}:
			out.Dropped = append(out.Dropped, path...)
		default:
			out.Paths = append(out.Paths, path...)
		}
	}
	if len(out.Dropped) == 0 {
		return lookup{}
	}
	return out
}

func hashesOfWritten(changes []trees.Change) map[string]bool {
	written := map[string]bool{}
	for _, change := range changes {
		written[string(hashPaths(change.Path))] = true
	}
	return written
}

// HasDroppedCopies reports whether the process has left copies out of these changes to the URL's revision.
func (p Process) HasDroppedCopies(changes []trees.Change) bool {
	equal := p.lookupIn(equalCookie)
	if equal.Branch != p.branchKey() {
		return false
	}
	written := hashesOfWritten(changes)
	for path := range slices.Chunk(equal.Paths, pathHash) {
		if !written[string(path)] {
			return false
		}
	}
	return true
}

// CheckDroppedCopies refuses such a commit on top of head, if that no longer has what those copies would have written.
// The refusal makes the process forget them.
func (p Process) CheckDroppedCopies(head revisions.Commit, changes []trees.Change) error {
	equal := p.lookupIn(equalCookie)
	if equal.Commit == head.ID {
		return nil
	}
	since, err := api.Forever(p.Lookup, browsing.Compare{Repo: p.Repo.ID, From: equal.Commit, To: head.ID})
	if err != nil && catalog.CodeOf(err) != trees.RevisionNotFound {
		return err
	}
	written := hashesOfWritten(changes)
	lost := func(d trees.Difference) bool {
		return listHas(base64.RawURLEncoding.EncodeToString(equal.Dropped), d.Path) == committing.Yes && !written[string(hashPaths(d.Path))]
	}
	if err == nil && len(since) <= trees.MaxChanges && !slices.ContainsFunc(since, lost) {
		return nil
	}
	p.keepLookup(equalCookie, lookup{})
	return api.Errorf(http.StatusPreconditionFailed, "the client has left out a copy because its target was equal, "+
		"and that has changed since, so nothing was saved: run the copy again")
}
