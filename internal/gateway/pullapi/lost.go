package pullapi

import (
	"net/http"
	"strconv"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/client/hubapi"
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

// lostForGood answers which of some files only a new upload can bring back. An import then sends them again.
func (c *call) lostForGood() error {
	asked := c.Request.URL.Query()["sha256"]
	if len(asked) > hubapi.MaxLostFiles {
		return api.Invalid("ask about at most %d files at a time", hubapi.MaxLostFiles)
	}
	q := files.LostFiles{Repo: c.repo.ID, ForGood: true}
	for _, text := range asked {
		sum, err := api.ParseSHA256(text)
		if err != nil {
			return err
		}
		q.SHA256s = append(q.SHA256s, sum)
	}
	lost, err := api.Read(c.Lookup, q)
	if err != nil {
		return err
	}
	answer := map[string]bool{}
	for sum := range lost {
		answer[sum.String()] = true
	}
	return api.JSON(c.w, http.StatusOK, answer)
}
