package hub

// This file records what HfFileSystem has listed, for partialreads.go: in cookies for its own process, and in
// the catalog for those that are forked from it.
//
// A new HfFileSystem, or one whose cache was emptied, asks whether the repository exists before its first
// listing. So everything that it knows is at least as new as the listing that follows that question.

import (
	"cmp"
	"fmt"
	"log/slog"
	"path"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/gateway/api"
)

const (
	// folderPrefix starts the cookies of listings of one folder, and treePrefix those of listings of
	// everything at or below a path.
	folderPrefix, treePrefix, maxListed = "gr_folder_", "gr_tree_", 32
	// askedPrefix starts the cookies of repositories that a process has asked about, and not listed since.
	askedPrefix, maxAsked = "gr_asked_", 8
)

// mayBeBrowsing reports whether the request could be HfFileSystem's, for a revision that can move.
func (c *call) mayBeBrowsing(at revisions.Commit) bool {
	client, stock := api.Stock(c.Request)
	return stock && !client.Downloading && c.rev() != c.idOf(at)
}

func (c *call) askedCookie() string { return c.cookieName(askedPrefix) }

// noteAsked completes the answer to a question about the repository.
func (c *call) noteAsked(at revisions.Commit) {
	if c.mayBeBrowsing(at) {
		c.remember(askedPrefix, maxAsked, c.askedCookie(), "")
	}
}

// noteListed completes the answer to a listing. prefix says how far below the path it reached.
func (c *call) noteListed(at revisions.Commit, prefix, path string) {
	first := c.hasCookie(c.askedCookie())
	// This is the request of list_repo_files, which tells an HfFileSystem nothing.
	unrelated := prefix == treePrefix && path == "" && !first
	if unrelated || !c.mayBeBrowsing(at) {
		return
	}
	if first {
		c.deleteCookies(c.askedCookie())
		if err := c.recordListing(at); err != nil {
			// Reads must not depend on writes. Workers are then judged by the token's earlier listing.
			slog.Warn("a listing was not recorded", "request", api.RequestID(c.w), "err", err)
		}
	}
	if name := c.fileKey(prefix, path); !c.hasCookie(name) && len(c.cookiesStarting(prefix)) >= maxListed-1 {
		if prefix == folderPrefix {
			c.makeRoomFor(folderPrefix, maxListed, name) // threads may have added many at once
		}
		prefix, path = treePrefix, "" // one cookie stands for the rest of a walk over many folders
	}
	c.remember(prefix, maxListed, c.fileKey(prefix, path), sightingNote(c.sighting(at))+"."+c.noteIn(c.refusedCookie()))
}

// listingNote is what a listing's cookie says.
type listingNote struct {
	seen    freshness.Sighting
	refused freshness.Sighting // of the process's last refusal before the listing, if it had one
}

// latestListingOf is the zero value if the process has no cookie of a listing that reached the file.
func (c *call) latestListingOf(file string) (latest listingNote) {
	parent := func(name string) string {
		folder, _ := path.Split(name)
		return strings.TrimSuffix(folder, "/")
	}
	cookies := []string{c.fileKey(folderPrefix, parent(file)), c.fileKey(treePrefix, "")}
	for above := file; above != ""; above = parent(above) {
		cookies = append(cookies, c.fileKey(treePrefix, above))
	}
	for _, cookie := range cookies {
		var n listingNote
		// What is missing or malformed stays zero, and so is older than any file.
		_, _ = fmt.Sscanf(c.noteIn(cookie), "%d.%d.%d.%d", &n.seen.Command, &n.seen.Seq, &n.refused.Command, &n.refused.Seq)
		if cmp.Or(cmp.Compare(n.seen.Command, latest.seen.Command), cmp.Compare(n.refused.Command, latest.refused.Command)) > 0 {
			latest = n
		}
	}
	return latest
}

// recordListing writes only if the token has not yet seen the revision as it is.
func (c *call) recordListing(at revisions.Commit) error {
	if c.Cluster.Version() < catalog.V3 {
		return nil
	}
	names, err := c.lastReassigned()
	if err != nil {
		return err
	}
	last, err := c.tokensListing()
	if err != nil || last.Includes(at.Seq, names) {
		return err
	}
	unordered := api.Lookup{Request: c.Request.WithContext(remote.InAnyOrder(c.Request.Context())), Cluster: c.Cluster}
	_, err = api.Do(unordered, freshness.NoteListing{User: c.caller.ID, By: c.lister(), Seen: c.sighting(at)})
	return err
}

// tokensListing is the zero value if the catalog knows of none.
func (c *call) tokensListing() (freshness.Sighting, error) {
	if c.Cluster.Version() < catalog.V3 {
		return freshness.Sighting{}, nil
	}
	return api.Read(c.Lookup, freshness.LastListing{By: c.lister()})
}

func (c *call) lister() freshness.Lister {
	return freshness.Lister{Token: c.caller.Token.ID, Type: c.kind, Name: c.askedName(), Rev: c.rev()}
}

func (c *call) lastReassigned() (freshness.Reassigned, error) {
	if c.Cluster.Version() < catalog.V2 {
		return freshness.Reassigned{}, nil
	}
	return api.Fresh(c.Lookup, freshness.LastReassigned{Repo: c.repo.ID, Type: c.kind, Name: c.askedName(), Rev: c.rev()})
}

// askedName is the repository's name as the URL has it, which may be a former one.
func (c *call) askedName() string {
	return c.Request.PathValue("owner") + "/" + c.Request.PathValue("name")
}

func (c *call) sighting(at revisions.Commit) freshness.Sighting {
	seen, _ := c.Cluster.Versions(c.Request.Context()) // from the request's confirmation, so it cannot fail
	return freshness.Sighting{Command: seen.LastCommand, Seq: at.Seq}
}

func sightingNote(s freshness.Sighting) string { return fmt.Sprintf("%d.%d", s.Command, s.Seq) }
