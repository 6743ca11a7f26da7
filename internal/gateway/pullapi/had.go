package pullapi

import (
	"encoding/hex"
	"strconv"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/must"
)

// had answers whether the repository has ever had a commit. A pull asks this to learn whose files are in its folder.
func (c *call) had() error {
	commit, err := c.commitInPath()
	if err != nil {
		return err
	}
	had, err := api.Fresh(c.Lookup, revisions.HasHad{Repo: c.repo.ID, Commit: commit})
	if err != nil {
		return err
	}
	return c.reply(strconv.AppendBool(nil, had))
}

func (c *call) commitInPath() (gitobj.Oid, error) {
	id := c.Request.PathValue("commit")
	if !gitobj.IsOid(id) {
		return gitobj.Oid{}, api.Invalid("a commit id has 40 hexadecimal digits")
	}
	return gitobj.Oid(must.Get(hex.DecodeString(id))), nil
}
