package pinning

// This file keeps the stock client from copying half an upload, which would pass for whole in its new place. A copy lists its
// files or looks them up, and then commits them without saying where they come from. So a cookie notes a file of that upload.

import (
	"fmt"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
)

// halfPrefix starts the cookies of contents that were last looked up in a commit which has only a part of their upload.
// The note is smallNote for a file that a copy would upload.
const halfPrefix, maxHalves, smallNote = "gr_half_", 4, "small"

func halfCookie(sum catalog.SHA256) string { return fmt.Sprintf("%s%x", halfPrefix, sum[:6]) }

// NoteIfUnfinished records whether the files that the process has listed or looked up together in the commit at are half an upload.
func (p Process) NoteIfUnfinished(at revisions.Commit, found []trees.TreeEntry) error {
	if client, stock := api.Stock(p.Request); !stock || client.Downloading || len(found) < 2 {
		return nil
	}
	head, err := api.Fresh(p.Lookup, releasing.GetHead{Repo: p.Repo.ID, Rev: at.ID.String()})
	if err != nil && catalog.CodeOf(err) != trees.RevisionNotFound { // A squash may have just removed the commit.
		return err
	}
	noted := p.halves()
	for _, e := range found {
		name := halfCookie(e.SHA256)
		if e.Name == head.Unfinished {
			note := ""
			if isSmall(e.Kind) {
				note = smallNote
			}
			p.remember(halfPrefix, maxHalves, name, note)
		} else if head.Unfinished == "" && noted[name] {
			delete(noted, name)
			p.deleteCookies(name)
		}
	}
	return nil
}

func (p Process) halves() map[string]bool {
	noted := map[string]bool{}
	for _, cookie := range p.cookiesStarting(halfPrefix) {
		noted[cookie.Name] = true
	}
	return noted
}

// RefuseCopyOfHalf refuses a commit that copies such a file among others.
func (p Process) RefuseCopyOfHalf(cmd committing.MakeCommit) error {
	noted := p.halves()
	if len(noted) == 0 || len(cmd.Changes) < 2 {
		return nil
	}
	small := p.smallCopies(cmd.Changes)
	for i, c := range cmd.Changes {
		if _, isSmallCopy := slices.BinarySearch(small, i); (isSmallCopy || c.Size < 0) && noted[halfCookie(c.ContentSum())] {
			return p.refuseHalf(c.ContentSum(), fmt.Sprintf("the upload that wrote %.1024q, so nothing was copied", c.Path))
		}
	}
	return nil
}

// refuseBatchOfHalf is RefuseCopyOfHalf for the files of a bucket's batch.
func (p Process) refuseBatchOfHalf(copied, uploaded []catalog.SHA256) error {
	noted, all := p.halves(), slices.Concat(copied, uploaded)
	if len(noted) == 0 || len(all) < 2 && !p.followsFullBatch() {
		return nil
	}
	for i, sum := range all {
		if name := halfCookie(sum); noted[name] && (i < len(copied) || p.noteIn(name) == smallNote) {
			return p.refuseHalf(sum, "an upload, so the copy was stopped")
		}
	}
	return nil
}

// refuseHalf makes the process forget the content, since a copy that is run again looks at its source again.
func (p Process) refuseHalf(sum catalog.SHA256, what string) error {
	p.deleteCookies(halfCookie(sum))
	return api.Errorf(http.StatusPreconditionFailed, "the source has only a part of %s: run the copy again once that upload has ended, or copy from a tag", what)
}
