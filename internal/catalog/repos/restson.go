package repos

import (
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

// RestsOn lists the bundles that must be durable for the commit to succeed.
func (c MakeCommit) RestsOn(v *catalog.View) (hashes []xet.Hash) {
	seen := map[catalog.SHA256]bool{}
	for _, change := range c.Changes {
		if change.Kind != Inline && !seen[change.SHA256] {
			seen[change.SHA256] = true
			hashes = append(hashes, files.BundlesOf(v, c.Repo, change.SHA256)...)
		}
	}
	return hashes
}

// RestsOn lists the bundles of the files that the merge would put on the branch.
func (c Merge) RestsOn(v *catalog.View) []xet.Hash {
	d, err := discussionByNum(v, c.Repo, c.Num)
	if err == nil {
		_, _, err = commitTarget(v, c.User, c.Repo, d.Target, false)
	}
	if err != nil {
		return nil
	}
	return proposedBundles(v, c.Repo, d)
}

// RestsOn lists the bundles of the files that squashing a pull request commits again. Squashing a branch commits none.
func (c Squash) RestsOn(v *catalog.View) []xet.Hash {
	_, ref, err := commitTarget(v, c.User, c.Repo, c.Branch, false)
	if err != nil || !strings.HasPrefix(ref.Name, PullPrefix) {
		return nil
	}
	d, _ := pullByRef(v, c.Repo, ref.Name)
	return proposedBundles(v, c.Repo, d)
}

func proposedBundles(v *catalog.View, repo catalog.RepoID, d Discussion) []xet.Hash {
	commit := MakeCommit{Repo: repo}
	diffs, _ := proposedChanges(v, repo, d)
	for _, diff := range diffs {
		commit.Changes = append(commit.Changes, Change{Kind: diff.New.Kind, SHA256: diff.New.SHA256})
	}
	return commit.RestsOn(v)
}

// RestsOn lists the bundles of all the source's files, once for all the steps of the copy.
func (c BeginDuplicate) RestsOn(v *catalog.View) (hashes []xet.Hash) {
	if _, err := openRepo(v, c.User, c.Source, accounts.Read); err != nil {
		return nil
	}
	seen := map[xet.Hash]bool{}
	for k := range fileRefs.Scan(v, catalog.IDKey(c.Source), nil) {
		for _, hash := range files.BundlesOf(v, c.Source, catalog.SHA256(k[8:])) {
			if !seen[hash] {
				seen[hash], hashes = true, append(hashes, hash)
			}
		}
	}
	return hashes
}

// RestsOn lists the source's bundles again if commands may have been lost since the copy began.
func (c ContinueDuplicate) RestsOn(v *catalog.View) []xet.Hash {
	job, ok := repoCopies.Get(v, catalog.IDKey(c.Repo))
	if !ok || uint64(c.Repo) > storage.LastGap(v).To {
		return nil
	}
	return BeginDuplicate{User: c.User, Source: job.Source}.RestsOn(v)
}
