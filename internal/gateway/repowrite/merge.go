package repowrite

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

// Merge merges a pull request, and returns the commit that this makes. It fills in the command's user and repository.
func (w Writer) Merge(cmd discussions.Merge) (gitobj.Oid, error) {
	cmd.User, cmd.Repo = w.User, w.Repo
	t, err := api.Fresh(w.Lookup, discussions.GetDiscussion{Repo: cmd.Repo, Num: cmd.Num})
	if err != nil {
		return gitobj.Oid{}, err
	}
	var sums, large []catalog.SHA256
	for _, d := range t.Changes {
		if d.New.Size >= files.PrepareFrom {
			large = append(large, d.New.SHA256)
		}
		if d.New.Kind.InBundles() {
			sums = append(sums, d.New.SHA256)
		}
	}
	cmd.AddRules = w.addsRules()
	return CommitFiles(w, cmd, sums, large)
}
