package pinning

// This file records what HfFileSystem has listed, which partialreads.go needs. A listing is recorded in cookies for the
// process that made it. It is also recorded in the catalog under the token, for forked children, which inherit the
// listing but not the cookies.
//
// A new HfFileSystem, or one whose cache was emptied, asks whether the repository exists before its first
// listing. So everything that it knows is at least as new as the listing that follows that question.

import (
	"cmp"
	"fmt"
	"log/slog"
	"path"
	"strings"

	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
)

const (
	// folderPrefix starts the cookies of listings of one folder, and treePrefix those of listings of
	// everything at or below a path.
	folderPrefix, treePrefix, maxListed = "gr_folder_", "gr_tree_", 32
	// askedPrefix starts the cookies of repositories that a process has asked about. Such a cookie has no note until the
	// next listing, and then has that listing's note and the name of a cookie for all of its revision.
	askedPrefix, maxAsked = "gr_asked_", 8
)

// mayBeBrowsing reports whether the request could be HfFileSystem's, for a revision that can move.
func (p Process) mayBeBrowsing() bool {
	client, stock := api.Stock(p.Request)
	return stock && !client.Downloading && p.revCanMove()
}

func (p Process) askedCookie() string { return p.cookieName(askedPrefix) }

// NoteAsked records that the process has asked about the repository, as a new HfFileSystem does before it lists.
func (p Process) NoteAsked() {
	if p.mayBeBrowsing() {
		p.remember(askedPrefix, maxAsked, p.askedCookie(), "")
	}
}

// NoteListed records that the process has listed a path of the commit at. recursive says that the listing covers
// everything at or below the path, and not only the entries of that one folder.
func (p Process) NoteListed(at revisions.Commit, path string, recursive bool) {
	prefix := folderPrefix
	if recursive {
		prefix = treePrefix
	}
	if !p.mayBeBrowsing() {
		return
	}
	asked, whole := p.noteIn(p.askedCookie()), p.fileKey(treePrefix, "")
	first := p.hasCookie(p.askedCookie()) && asked == ""
	if recursive && path == "" && !first {
		// This may come from list_repo_files, from which no HfFileSystem learns anything. So it counts only as being as new
		// as the first listing.
		if note, ok := strings.CutSuffix(asked, whole); ok && parseListing(note).isNewerThan(parseListing(p.noteIn(whole))) {
			p.remember(treePrefix, maxListed, whole, note)
		}
		return
	}
	p.noteFirst(at)
	note := sightingNote(p.sighting(at)) + "." + p.noteIn(p.refusedCookie())
	if first {
		p.remember(askedPrefix, maxAsked, p.askedCookie(), note+whole)
		if err := p.recordListing(at); err != nil {
			// A read must not fail because a write did. Forked children are then judged by the token's earlier listing.
			slog.Warn("a listing was not recorded", "request", api.RequestID(p.W), "err", err)
		}
	}
	if name := p.fileKey(prefix, path); !p.hasCookie(name) && len(p.cookiesStarting(prefix)) >= maxListed-1 {
		if prefix == folderPrefix {
			p.makeRoomFor(folderPrefix, maxListed, name) // threads may have added many at once
		}
		// The process is walking more folders than it may have cookies for. From here on, its listings are recorded in
		// one cookie, as if they covered the whole repository.
		prefix, path = treePrefix, ""
	}
	p.remember(prefix, maxListed, p.fileKey(prefix, path), note)
}

// listingNote is what a listing's cookie says.
type listingNote struct {
	seen    freshness.Sighting
	refused freshness.Sighting // what the process had seen when it was last refused before this listing, if it ever was
}

// parseListing leaves what is missing or malformed zero, and so older than any file.
func parseListing(note string) (n listingNote) {
	_, _ = fmt.Sscanf(note, "%d.%d.%d.%d", &n.seen.Command, &n.seen.Seq, &n.refused.Command, &n.refused.Seq)
	return n
}

func (n listingNote) isNewerThan(other listingNote) bool {
	return cmp.Or(cmp.Compare(n.seen.Command, other.seen.Command), cmp.Compare(n.refused.Command, other.refused.Command)) > 0
}

// latestListingOf returns the note of the process's newest listing that covered the file, or the zero value if it has
// none.
func (p Process) latestListingOf(file string) (latest listingNote) {
	parent := func(name string) string {
		folder, _ := path.Split(name)
		return strings.TrimSuffix(folder, "/")
	}
	cookies := []string{p.fileKey(folderPrefix, parent(file)), p.fileKey(treePrefix, "")}
	for above := file; above != ""; above = parent(above) {
		cookies = append(cookies, p.fileKey(treePrefix, above))
	}
	for _, cookie := range cookies {
		if n := parseListing(p.noteIn(cookie)); n.isNewerThan(latest) {
			latest = n
		}
	}
	return latest
}

// recordListing records a listing in the catalog, unless the token's last one already showed the revision as it is now.
func (p Process) recordListing(at revisions.Commit) error {
	names, err := p.lastReassigned()
	if err != nil {
		return err
	}
	last, err := p.tokensListing()
	if err != nil || last.Includes(at.Seq, names) {
		return err
	}
	_, err = api.Do(p.inAnyOrder(), freshness.NoteListing{User: p.Caller.ID, By: p.lister(), Seen: p.sighting(at)})
	return err
}

// tokensListing returns the last listing of this revision that the catalog has recorded for the token, or the zero
// value.
func (p Process) tokensListing() (freshness.Sighting, error) {
	return api.Read(p.Lookup, freshness.LastListing{By: p.lister()})
}

func (p Process) lister() freshness.Lister {
	return freshness.Lister{Token: p.Caller.Token.ID, Type: p.Repo.Type, Name: p.askedName(), Rev: p.rev()}
}

// askedName is the repository's name as the URL has it, which may be a former one.
func (p Process) askedName() string {
	return p.Request.PathValue("owner") + "/" + p.Request.PathValue("name")
}

// sighting says what the request has seen: a commit, and how far the catalog had come.
func (p Process) sighting(at revisions.Commit) freshness.Sighting {
	return freshness.Sighting{Command: p.lastCommand(), Seq: at.Seq}
}

func sightingNote(s freshness.Sighting) string { return fmt.Sprintf("%d.%d", s.Command, s.Seq) }
