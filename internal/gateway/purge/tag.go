package purge

import (
	"cmp"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

// TagIfWhole runs a command that creates a tag in repo, unless the revision has a file that has been purged.
func TagIfWhole(reader reporead.Reader, repo repos.Repo, tag branching.CreateRef) error {
	return IfWhole(reader, repo, tag.From, func(checked string, purges int) error {
		tag.From, tag.Purges = checked, purges
		_, err := api.Do(reader.Lookup, tag)
		return err
	})
}

// IfWhole is TagIfWhole for any command that puts a tag on a revision. send gets the revision as it was checked, and
// Repo.Purges at that time.
//
// Each step of a retention pass makes the check stale. A pass ends, so this goes on trying for as long as files are being purged.
func IfWhole(reader reporead.Reader, repo repos.Repo, rev string, send func(checked string, purges int) error) error {
	try := func() (err error) {
		checked := rev
		if repo.Purges > 0 {
			checked, err = wholeRevision(reader, rev)
		}
		if err == nil {
			err = send(checked, repo.Purges)
		}
		if catalog.CodeOf(err) != repos.StaleCheck {
			return err
		}
		if failure := awaitPurges(reader); failure != nil {
			return failure
		}
		// The next try needs the repository's present count of purges.
		now, failure := api.Read(reader.Lookup, repos.GetRepo{Type: repo.Type, Name: repo.Name})
		if failure == nil && now.ID == repo.ID {
			repo = now
		}
		return cmp.Or(failure, err)
	}
	return untilCurrent(func() error {
		for {
			before := repo.Purges
			if err := try(); catalog.CodeOf(err) != repos.StaleCheck || repo.Purges == before {
				return err
			}
		}
	})
}

// awaitPurges returns once every purge that has begun in the repository has taken its files.
func awaitPurges(repo reporead.Reader) (err error) {
	for more := true; more && err == nil; {
		more, err = api.Do(repo.Lookup, purging.HelpPurges{Repo: repo.Repo})
	}
	return err
}

// wholeRevision returns the id of a revision's commit. It refuses a commit that has a purged file.
func wholeRevision(repo reporead.Reader, rev string) (string, error) {
	at, err := api.Read(repo.Lookup, revisions.Resolve{Repo: repo.Repo, Rev: rev})
	if err != nil {
		return "", err
	}
	return at.ID.String(), walkPages(repo, []trees.PageID{at.Root}, true, func(_ trees.PageID, purged purging.PageContents) error {
		if len(purged.Files) == 0 {
			return nil
		}
		why, err := api.WhyRemoved(repo.Lookup, repo.Repo, purged.Files[0])
		if err != nil {
			return err
		}
		// The status is not 409, which create_tag(exist_ok=True) takes for success.
		return api.Errorf(http.StatusGone, "%s cannot be tagged until it is whole again, as it is once the same bytes are uploaded. %s",
			rev, why.Explain(cmp.Or(why.Path, "The file with SHA-256 "+purged.Files[0].String())))
	})
}
