package pinning

// This file keeps a commit from lacking a copy that the stock client has left out.
//
// For copies within a repository, the client looks up the targets and then the sources. It drops each copy whose target is equal
// already, and says nothing of that in the commit. So a cookie keeps the contents that the process's last two lookups both found.
// A commit that follows them directly is refused if such a file has been replaced or deleted since the first.

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

// The cookie of the process's last lookup, and that of the one before it, which has only the contents that both found.
const lastLookupCookie, equalCookie = "gr_lookup", "gr_equal"

// lookup is what such a cookie says.
type lookup struct {
	_      struct{} `cbor:",toarray"`
	Turn   [4]byte
	Branch string // its branchKey
	Commit gitobj.Oid
	Found  contentSet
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

// keepLookup sets a cookie, or deletes it if the lookup has found nothing.
func (p Process) keepLookup(name string, l lookup) {
	if l.Found != (contentSet{}) {
		p.setUploadCookie(name, base64.RawURLEncoding.EncodeToString(catalog.Marshal(l)), 0)
	} else if p.hasCookie(name) {
		p.setUploadCookie(name, "", -1)
	}
}

// noteEqualFiles records a lookup in the commit at, and what it has in common with the one before.
func (p Process) noteEqualFiles(at revisions.Commit, found []trees.TreeEntry) {
	this, before := lookup{Turn: p.turn(), Branch: p.branchKey(), Commit: at.ID}, p.lookupIn(lastLookupCookie)
	var both contentSet
	for _, e := range found {
		if e.IsFile() {
			this.Found.add(e.SHA256)
			if before.Found.mayHave(e.SHA256) {
				both.add(e.SHA256)
			}
		}
	}
	before.Found = both
	p.keepLookup(lastLookupCookie, this)
	p.keepLookup(equalCookie, before)
}

// MayHaveDroppedCopies reports whether the process may have left copies out of its commit to the URL's revision.
func (p Process) MayHaveDroppedCopies() bool { return p.lookupIn(equalCookie).Branch == p.branchKey() }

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
	written := map[string]bool{}
	for _, change := range changes {
		written[change.Path] = true
	}
	lost := func(d trees.Difference) bool {
		return d.Old.IsFile() && equal.Found.mayHave(d.Old.SHA256) && d.New.SHA256 != d.Old.SHA256 && !written[d.Path]
	}
	if err == nil && len(since) <= trees.MaxChanges && !slices.ContainsFunc(since, lost) {
		return nil
	}
	p.keepLookup(equalCookie, lookup{})
	return api.Errorf(http.StatusPreconditionFailed, "the client may have left out a copy because its target was equal, "+
		"and that has changed since, so nothing was saved: run the copy again")
}
