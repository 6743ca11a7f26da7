package hub

import (
	"bytes"
	"context"
	"maps"
	"path"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/upload"
)

func (c *call) mayCommit() (revisions.Commit, error) {
	return api.Fresh(c.Lookup, committing.MayCommit{User: c.caller.ID, Repo: c.repo.ID, Rev: c.rev(), NewPull: c.flag("create_pr")})
}

// writeToken gives a Xet write token. It looks at the revision only if it must, since for a new
// pull request that may be the word None.
func (c *call) writeToken() error {
	if repos.AccessOf(c.caller.Bearer.Identity, c.repo) < accounts.Write && !c.flag("create_pr") {
		if _, err := c.mayCommit(); err != nil {
			return err
		}
	}
	if err := api.CheckQuota(c.Lookup, c.repo, 1); err != nil {
		return err
	}
	return c.Xet.WriteToken(c.w, c.Request, c.caller, c.repo, c.rev())
}

func (c *call) lfsBatch() error { return c.LFS.Batch(c.w, c.Request, c.caller, c.repo) }

// maxText is the largest text file that clients are told to send inside the commit.
const maxText = 1 << 20

// isRegularByName reports whether the hub or git must be able to read the file itself.
func isRegularByName(name string) bool {
	return name == repos.CardPath || name == gitignorePath || path.Base(name) == trees.AttributesPath
}

func uploadMode(name string, size int64, sample []byte, largeByRule bool) string {
	switch {
	case size == 0 || size <= maxRegular && isRegularByName(name):
	case largeByRule || size > maxText || bytes.IndexByte(sample, 0) >= 0:
		return "lfs"
	}
	return "regular"
}

type preuploadRequest struct {
	Files []struct {
		Path   string
		Size   int64
		Sample []byte
	}
	GitIgnore *string
}

func (c *call) preupload(req preuploadRequest) error {
	if len(req.Files) > maxPreupload {
		return api.Invalid("ask about at most %d files at a time", maxPreupload)
	}
	paths := make([]string, len(req.Files))
	for i, f := range req.Files {
		if err := trees.CheckPath(f.Path); err != nil {
			return err
		}
		paths[i] = f.Path
	}
	head, err := c.mayCommit()
	if err != nil {
		return err
	}
	if err := c.checkNewPaths(paths); err != nil {
		return err
	}
	rules, err := c.lfsRulesAt(head)
	if err != nil {
		return err
	}
	if req.GitIgnore == nil {
		committed, err := c.contents().Named(head, gitignorePath, gitrules.MaxFile+1)
		req.GitIgnore = &committed
		if err != nil {
			return err
		}
	}
	ignore, err := parseGitignore(c.Request.Context(), *req.GitIgnore)
	if err != nil {
		return err
	}
	existing, err := api.Read(c.Lookup, browsing.GetPaths{Repo: c.repo.ID, Rev: c.rev(), Paths: paths})
	if err != nil {
		return err
	}
	lost, err := c.lostAmong(existing)
	if err != nil {
		return err
	}
	out := make([]object, len(req.Files))
	var large []int64
	var offered int64
	matching, cancel := context.WithTimeout(c.Request.Context(), matchWithin)
	defer cancel()
	for i, f := range req.Files {
		// As in git, the rules do not apply to a file that is already committed.
		e, ignored := existing[i].Entry, false
		if !e.IsFile() {
			if ignored, err = ignore.ignores(matching, f.Path); err != nil {
				return slowRules(gitignorePath)
			}
		}
		byRule, err := matches(matching, rules, f.Path, false)
		if err != nil {
			return slowRules(trees.AttributesPath)
		}
		out[i] = object{"path": f.Path, "uploadMode": uploadMode(f.Path, f.Size, f.Sample, byRule), "shouldIgnore": ignored}
		if e.IsFile() && !existing[i].Purged && !lost[e.SHA256] {
			out[i]["oid"] = etag(e)
		}
		if out[i]["uploadMode"] == "lfs" {
			large = append(large, f.Size)
			if !ignored {
				offered += min(max(f.Size, 0), upload.MaxFileSize)
			}
		}
	}
	if err := api.CheckQuota(c.Lookup, c.repo, offered); err != nil {
		return err
	}
	c.Hasher.Expect(c.target(), large)
	c.noteUpload(paths)
	return c.reply(object{"files": out, "commitOid": head.ID.String()})
}

func slowRules(file string) error {
	return api.Invalid("the rules of %s take over %v to match against these paths: simplify them, or send fewer files at a time", file, matchWithin)
}

// lostAmong finds the files whose bytes are lost. A client must send those even if it has not
// changed them, which restores them.
func (c *call) lostAmong(existing []browsing.PathInfo) (map[catalog.SHA256]bool, error) {
	var sums []catalog.SHA256
	for _, info := range existing {
		if e := info.Entry; e.Kind.InBundles() {
			sums = append(sums, e.SHA256)
		}
	}
	if len(sums) == 0 {
		return nil, nil
	}
	lost := map[catalog.SHA256]bool{}
	return lost, remote.InHalves(sums, func(some []catalog.SHA256) error {
		found, err := api.Read(c.Lookup, files.LostFiles{Repo: c.repo.ID, SHA256s: some})
		maps.Copy(lost, found)
		return err
	})
}

const (
	maxPreupload = 1000
	matchWithin  = 20 * time.Second
)
