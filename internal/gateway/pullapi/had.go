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
	id := c.Request.PathValue("commit")
	if !gitobj.IsOid(id) {
		return api.Invalid("a commit id has 40 hexadecimal digits")
	}
	had, err := api.Fresh(c.Lookup, revisions.HasHad{Repo: c.repo.ID, Commit: gitobj.Oid(must.Get(hex.DecodeString(id)))})
	if err != nil {
		return err
	}
	return c.reply(strconv.AppendBool(nil, had))
}
