package hub

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/xet"
)

func (c *call) largeFiles() (err error) {
	q := catalog.ListLargeFiles{Repo: c.repo.ID}
	if cursor := c.Request.URL.Query().Get("cursor"); cursor != "" {
		if q.From, err = parseSHA256(cursor); err != nil {
			return err
		}
	}
	page, err := api.Fresh(c.Lookup, q)
	if err != nil {
		return err
	}
	out := make([]object, len(page.Files))
	for i, f := range page.Files {
		out[i] = object{
			"fileOid": f.SHA256.String(), "oid": catalog.BlobOid(catalog.Pointer(f.SHA256, f.Size)).String(), "xetHash": f.Hash.String(),
			"filename": f.Path, "size": f.Size, "pushedAt": api.Time(f.Pushed), "ref": strings.TrimPrefix(f.Ref, catalog.BranchPrefix),
		}
	}
	if page.Next != (catalog.SHA256{}) {
		c.linkNext(c.repo.APIPath()+"/lfs-files", page.Next.String())
	}
	return c.reply(out)
}

// purge never changes an existing commit's id. Instead of rewriting history it
// adds a commit to each branch that has the files, so every head stays whole.
func (c *call) purge() error {
	var req struct {
		Deletions struct {
			SHA            []string
			RewriteHistory *bool
		}
	}
	if err := c.body(&req); err != nil {
		return err
	}
	if len(req.Deletions.SHA) > catalog.MaxLargeFiles {
		return invalid("delete at most %d files at a time", catalog.MaxLargeFiles)
	}
	cmd, doomed := catalog.Purge{User: c.caller.ID, Repo: c.repo.ID}, map[catalog.SHA256]bool{}
	for _, s := range req.Deletions.SHA {
		sum, err := parseSHA256(s)
		if err != nil {
			return err
		}
		cmd.SHA256s, doomed[sum] = append(cmd.SHA256s, sum), true
	}
	if rewrite := req.Deletions.RewriteHistory; rewrite == nil || *rewrite {
		refs, err := api.Fresh(c.Lookup, catalog.ListRefs{Repo: c.repo.ID})
		for _, ref := range refs {
			if err == nil && strings.HasPrefix(ref.Name, catalog.BranchPrefix) {
				err = c.removeFrom(ref.Name, doomed)
			}
		}
		if err != nil {
			return err
		}
	}
	var freed catalog.Freed
	for len(cmd.SHA256s) > 0 {
		step, err := api.Do(c.Lookup, cmd)
		if err != nil {
			return err
		}
		freed.Add(step.Freed)
		cmd.SHA256s = cmd.SHA256s[step.Done:]
	}
	return c.reportFreed(freed, object{})
}

// removeFrom deletes the files from a branch, starting again if someone else commits meanwhile.
func (c *call) removeFrom(branch string, doomed map[catalog.SHA256]bool) error {
	for try := 1; ; try++ {
		head, err := api.Read(c.Lookup, catalog.Resolve{Repo: c.repo.ID, Rev: branch})
		if err != nil {
			return err
		}
		all, err := c.allFiles(c.repo.ID, head)
		if err != nil {
			return err
		}
		var changes []catalog.Change
		for e := range all {
			if doomed[e.SHA256] && e.Kind != catalog.Inline {
				changes = append(changes, catalog.Change{Path: e.Name})
			}
		}
		made := catalog.Committed{ID: head.ID}
		for batch := range slices.Chunk(changes, catalog.MaxChanges) {
			if err == nil {
				made, err = api.Do(c.Lookup, catalog.MakeCommit{
					User: c.caller.ID, Repo: c.repo.ID, Rev: branch, Parent: made.ID.String(),
					Summary: "Permanently delete large files", Changes: batch,
				})
			}
		}
		if catalog.CodeOf(err) != catalog.StaleParent || try == commitTries {
			return err
		}
	}
}

// reportFreed also says it in the header that the stock client prints.
func (c *call) reportFreed(freed catalog.Freed, out object) error {
	out["freedFiles"], out["freedBytes"], out["freedStoredBytes"] = freed.Files, freed.Bytes, freed.StoredBytes
	c.w.Header().Set("X-HF-Warning", fmt.Sprintf("freed-%s; Freed %s in %d files. Cleanup will remove the %s of stored data that nothing else uses.",
		api.RequestID(c.w), humanize.Bytes(uint64(freed.Bytes)), freed.Files, humanize.Bytes(uint64(freed.StoredBytes))))
	return c.reply(out)
}

// rehashed gives purged files that have come back the Xet hash that they have now.
// It also returns the changes as text, which is empty if there are none.
func (c *call) rehashed(entries ...catalog.TreeEntry) (_ []catalog.TreeEntry, changes string, _ error) {
	if c.repo.Purges == 0 {
		return entries, "", nil
	}
	q := catalog.NewHashes{Repo: c.repo.ID, Listed: map[xet.Hash]catalog.SHA256{}}
	for _, e := range entries {
		if e.Kind == catalog.Large {
			q.Listed[e.Xet] = e.SHA256
		}
	}
	now, err := api.Read(c.Lookup, q)
	if len(now) == 0 {
		return entries, "", err
	}
	entries = slices.Clone(entries) // they are shared with the cache
	for i, e := range entries {
		entries[i].Xet = cmp.Or(now[e.Xet], e.Xet)
	}
	return entries, fmt.Sprint(now), nil
}
