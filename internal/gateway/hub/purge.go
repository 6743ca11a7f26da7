package hub

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/purge"
	"granary/internal/gateway/reporead"
)

// largeFiles lists a page of the repository's large files, with the refs that use each.
func (c *call) largeFiles() (err error) {
	q := largefiles.ListLargeFiles{Repo: c.repo.ID}
	if cursor := c.Request.URL.Query().Get("cursor"); cursor != "" {
		if q.From, err = api.ParseSHA256(cursor); err != nil {
			return err
		}
	}
	page, err := api.Fresh(c.Lookup, q)
	if err != nil {
		return err
	}
	found, err := purge.FindUses(c.reader(), page.Files)
	if err != nil {
		return err
	}
	out := make([]object, len(page.Files))
	for i, f := range page.Files {
		out[i] = object{
			"fileOid": f.SHA256.String(), "oid": gitobj.BlobOid(gitobj.Pointer(f.SHA256, f.Size)).String(), "xetHash": f.Hash.String(),
			"filename": f.Path, "size": f.Size, "pushedAt": api.Time(f.Pushed), "ref": reporead.ShortRef(f.Ref),
		}
		// Scripts choose the files to purge by the field `ref`. So it names the ref that protects the file if there is
		// one, and otherwise the ref to which the file was pushed. It is left out if that ref is gone, or if a regular
		// file with the same bytes protects the file.
		use := found.Uses[i]
		out[i]["refs"], out[i]["protected"] = append([]string{}, use.Refs...), use.Protector != ""
		if use.AsRegular || use.Protector == "" && !found.Refs[f.Ref] {
			delete(out[i], "ref")
		} else if use.Protector != "" {
			out[i]["ref"] = reporead.ShortRef(use.Protector)
		}
	}
	if page.Next != (catalog.SHA256{}) {
		c.linkNext(c.repo.APIPath()+"/lfs-files", page.Next.String())
	}
	return c.reply(out)
}

type deletionsRequest struct {
	Deletions struct {
		SHA            []string
		RewriteHistory *bool
	}
}

func (c *call) purge(req deletionsRequest) (err error) {
	if len(req.Deletions.SHA) > largefiles.MaxLargeFiles {
		return api.Invalid("delete at most %d files at a time", largefiles.MaxLargeFiles)
	}
	sums := make([]catalog.SHA256, len(req.Deletions.SHA))
	for i, text := range req.Deletions.SHA {
		if sums[i], err = api.ParseSHA256(text); err != nil {
			return err
		}
	}
	rewrite := req.Deletions.RewriteHistory == nil || *req.Deletions.RewriteHistory
	freed, err := purge.Files(c.reader(), c.caller.ID, sums, rewrite)
	if err != nil {
		return err
	}
	return c.reportFreed(freed, object{})
}

// reportFreed answers with what was freed, both in the body and in the header that the stock
// client prints. Only an operator is told the stored bytes, since they show whether others have the same files in private.
func (c *call) reportFreed(freed largefiles.Freed, out object) error {
	out["freedFiles"], out["freedBytes"] = freed.Files, freed.Bytes
	stored := "the stored data"
	if c.caller.Operator {
		out["freedStoredBytes"] = freed.StoredBytes
		stored = "the " + humanize.Bytes(uint64(freed.StoredBytes)) + " of stored data"
	}
	c.w.Header().Set("X-HF-Warning", fmt.Sprintf("freed-%s; Freed %s in %d files. Cleanup will remove %s that nothing else uses.",
		api.RequestID(c.w), humanize.Bytes(uint64(freed.Bytes)), freed.Files, stored))
	return c.reply(out)
}
