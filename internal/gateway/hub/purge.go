package hub

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
)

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
	var found holderReport
	if c.Cluster.Version() >= catalog.V2 {
		read := api.Fresh[purging.Heads]
		if err := untilCurrent(func() (err error) {
			found, err = c.findHolders(read, page.Files)
			read = api.Read // if a revision has gone since the request arrived
			return err
		}); err != nil {
			return err
		}
	}
	out := make([]object, len(page.Files))
	for i, f := range page.Files {
		out[i] = object{
			"fileOid": f.SHA256.String(), "oid": gitobj.BlobOid(gitobj.Pointer(f.SHA256, f.Size)).String(), "xetHash": f.Hash.String(),
			"filename": f.Path, "size": f.Size, "pushedAt": api.Time(f.Pushed), "ref": shortRef(f.Ref),
		}
		if found.holders == nil {
			continue
		}
		// Scripts choose files to purge by ref, so it names the ref that protects a file if there is one,
		// and otherwise where the file was pushed.
		h := found.holders[i]
		out[i]["refs"], out[i]["protected"] = append([]string{}, h.refs...), h.protector != ""
		if h.asRegular || h.protector == "" && !found.refs[f.Ref] {
			delete(out[i], "ref")
		} else if h.protector != "" {
			out[i]["ref"] = shortRef(h.protector)
		}
	}
	if page.Next != (catalog.SHA256{}) {
		c.linkNext(c.repo.APIPath()+"/lfs-files", page.Next.String())
	}
	return c.reply(out)
}

// A purging is a request to purge, and how far it has come.
type purgeJob struct {
	*call
	left    []catalog.SHA256
	rewrite bool
	request uint64 // see purging.DropFiles
	freed   largefiles.Freed
}

type deletionsRequest struct {
	Deletions struct {
		SHA            []string
		RewriteHistory *bool
	}
}

// purge deletes large files, for good unless an admin undoes it in time. It never changes an existing commit's id. Instead of
// rewriting history it adds a commit to each branch that has the files, so the newest commit of
// every branch can still be downloaded.
func (c *call) purge(req deletionsRequest) error {
	if len(req.Deletions.SHA) > largefiles.MaxLargeFiles {
		return api.Invalid("delete at most %d files at a time", largefiles.MaxLargeFiles)
	}
	p := purgeJob{call: c, request: rand.Uint64(), rewrite: req.Deletions.RewriteHistory == nil || *req.Deletions.RewriteHistory}
	seen := map[catalog.SHA256]bool{}
	for _, s := range req.Deletions.SHA {
		sum, err := api.ParseSHA256(s)
		if err != nil {
			return err
		}
		if !seen[sum] {
			p.left, seen[sum] = append(p.left, sum), true
		}
	}
	if err := untilCurrent(p.try); err != nil {
		return err
	}
	return c.reportFreed(p.freed, object{})
}

// try purges the files that are left. It changes nothing unless all of them can be purged.
// Until the cluster is at version 2, the check is refused with Upgrading.
func (p *purgeJob) try() error {
	branches, checked, err := p.check()
	if err != nil {
		return err
	}
	for _, branch := range branches {
		if p.rewrite {
			if err := p.removeFrom(branch, p.left, p.request); err != nil {
				return err
			}
		}
	}
	for len(p.left) > 0 {
		purge := purging.Purge{User: p.caller.ID, Repo: p.repo.ID, SHA256s: p.left}
		step, err := api.Do(p.Lookup, purging.PurgeChecked{Purge: purge, Checked: checked, Request: p.request})
		if err != nil {
			return err
		}
		p.freed.Add(step.Freed)
		p.left = p.left[step.Done:]
	}
	return nil
}

// check refuses protected files and forgets those that are gone already. It
// returns the branches that have the others, and the number of the command at which it checked.
func (p *purgeJob) check() (branches []string, checked uint64, _ error) {
	files, err := api.Read(p.Lookup, largefiles.GetLargeFiles{Repo: p.repo.ID, SHA256s: p.left})
	if err != nil {
		return nil, 0, err
	}
	found, err := p.findHolders(api.Read, files)
	if err != nil {
		return nil, 0, err
	}
	p.left = nil
	for i, h := range found.holders {
		if h.protector != "" {
			return nil, 0, refusePurge(files[i], h)
		}
		p.left, branches = append(p.left, files[i].SHA256), append(branches, h.refs...)
	}
	slices.Sort(branches)
	return slices.Compact(branches), found.asOf, nil
}

// removeFrom deletes the files from a branch. If one is committed again meanwhile, the purge that
// follows is refused and everything is checked anew.
func (c *call) removeFrom(branch string, sums []catalog.SHA256, request uint64) error {
	doomed := map[catalog.SHA256]bool{}
	for _, sum := range sums {
		doomed[sum] = true
	}
	head, err := api.Read(c.Lookup, revisions.Resolve{Repo: c.repo.ID, Rev: branch})
	if err != nil {
		return staleIfRemoved(err)
	}
	all, err := c.allFiles(c.repo.ID, head)
	if err != nil {
		return staleIfRemoved(err)
	}
	var found []trees.Change
	for e := range all {
		if doomed[e.SHA256] && e.Kind == trees.Large {
			found = append(found, trees.Change{Path: e.Name, SHA256: e.SHA256})
		}
	}
	for batch := range slices.Chunk(found, trees.MaxChanges) {
		if _, err := api.Do(c.Lookup, purging.DropFiles{User: c.caller.ID, Repo: c.repo.ID, Branch: branch, Files: batch, Request: request}); err != nil {
			return staleIfRemoved(err)
		}
	}
	return nil
}

// reportFreed answers with what was freed, both in the body and in the header that the stock
// client prints.
func (c *call) reportFreed(freed largefiles.Freed, out object) error {
	out["freedFiles"], out["freedBytes"], out["freedStoredBytes"] = freed.Files, freed.Bytes, freed.StoredBytes
	c.w.Header().Set("X-HF-Warning", fmt.Sprintf("freed-%s; Freed %s in %d files. Cleanup will remove the %s of stored data that nothing else uses.",
		api.RequestID(c.w), humanize.Bytes(uint64(freed.Bytes)), freed.Files, humanize.Bytes(uint64(freed.StoredBytes))))
	return c.reply(out)
}
