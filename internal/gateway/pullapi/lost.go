package pullapi

import (
	"strconv"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/gateway/api"
)

// lost answers whether the repository has a file of which some bundle cannot be read now. A pull asks this before it deletes
// what may be the last copy. Reading the file would not tell it, since a cache may serve what the hosts have lost.
func (c *call) lost() error {
	sum, err := api.ParseSHA256(c.Request.PathValue("file"))
	if err != nil {
		return err
	}
	lost, err := api.Fresh(c.Lookup, files.LostFiles{Repo: c.repo.ID, SHA256s: []catalog.SHA256{sum}})
	if err != nil {
		return err
	}
	return c.reply(strconv.AppendBool(nil, lost[sum]))
}
