package pinning

// This file keeps the stock client from copying half an upload, which would pass for whole in its new place. A copy looks its
// files up, and then commits them without saying where they come from. So a cookie notes a file of that upload.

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
const halfPrefix, maxHalves = "gr_half_", 4

func halfCookie(sum catalog.SHA256) string { return fmt.Sprintf("%s%x", halfPrefix, sum[:6]) }

// NoteIfUnfinished records whether the files that the process has looked up together in the commit at are half an upload.
func (p Process) NoteIfUnfinished(at revisions.Commit, found []trees.TreeEntry) error {
	if !p.keepsSteps() || len(found) < 2 {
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
			p.remember(halfPrefix, maxHalves, name, "")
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
			p.deleteCookies(halfCookie(c.ContentSum()))
			return api.Errorf(http.StatusPreconditionFailed, "the source has only a part of the upload that wrote %.1024q, so nothing was copied: "+
				"run the copy again once that upload has ended, or copy from a tag", c.Path)
		}
	}
	return nil
}
