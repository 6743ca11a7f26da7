package hub

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/clock"
	"granary/internal/format/refname"
	"granary/internal/gateway/api"
	"granary/internal/gateway/filehash"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/preupload"
	"granary/internal/gateway/repowrite"
	"granary/internal/gateway/steptimes"
	"granary/internal/upload"
)

// mayCommit checks that the caller may commit to the URL's revision, and returns the commit that theirs would follow.
func (c *call) mayCommit(newPull bool) (revisions.Commit, error) {
	return api.Fresh(c.Lookup, committing.MayCommit{User: c.caller.ID, Repo: c.repo.ID, Rev: c.rev(), NewPull: newPull})
}

func (c *call) isReader() bool {
	return repos.AccessOf(c.caller.Bearer.Identity, c.repo) < accounts.Write
}

// uploadsForNewPull reports whether a step before a commit may be for a new pull request. The Rust crate says so only in the commit.
func (c *call) uploadsForNewPull() bool {
	return c.flag("create_pr") || api.IsRust(c.Request) && c.isReader() && !strings.HasPrefix(c.rev(), refname.PullPrefix)
}

// writeToken gives the caller a token for uploading by Xet. It checks the revision only for a reader who is adding to
// their own pull request. A writer needs no check, and for a new pull request the client may send the word None as the
// revision.
func (c *call) writeToken() error {
	if c.isReader() && !c.uploadsForNewPull() {
		if _, err := c.mayCommit(false); err != nil {
			return err
		}
	}
	if err := api.CheckQuota(c.Lookup, c.caller, c.repo, 1); err != nil {
		return err
	}
	return c.Xet.WriteToken(c.w, c.Request, c.caller, c.repo, c.rev())
}

func (c *call) lfsBatch() error { return c.LFS.Batch(c.w, c.Request, c.caller, c.repo) }

type preuploadRequest struct {
	Files     []preupload.File
	GitIgnore *string // replaces the repository's .gitignore, if it is set
	// MayRepeat says that the client sends little for a file that is unchanged or patched. So the quota leaves it to the
	// commit to count the files that the branch may have already.
	MayRepeat bool
	// Patches says that the client has the previous version, and compares with that by itself.
	Patches bool
}

// uploadMode is what a preupload's answer says of one file.
type uploadMode struct {
	Path    string `json:"path"`
	Ignored bool   `json:"shouldIgnore"`
	Mode    string `json:"uploadMode"`
}

// These cover what a preupload makes of each file: the queries about it, its advice, and its part of the answer.
const memoryPerFile, copiesOfPath = 256, 6

// preupload tells a client how to send each file of the commit that it is about to make.
func (c *call) preupload() error {
	var req preuploadRequest
	if err := api.ReadFileList(c.w, c.Request, maxJSON, &req); err != nil {
		return err
	}
	if len(req.Files) > preupload.MaxFiles {
		return api.Invalid("ask about at most %d files at a time", preupload.MaxFiles)
	}
	paths, pathBytes := make([]string, len(req.Files)), 0
	for i, f := range req.Files {
		if err := trees.CheckPath(f.Path); err != nil {
			return err
		}
		paths[i], pathBytes = f.Path, pathBytes+len(f.Path)
	}
	if err := memory.Use(c.Request.Context(), int64(memoryPerFile*len(paths)+copiesOfPath*pathBytes)); err != nil {
		return err
	}
	head, err := c.mayCommit(c.uploadsForNewPull())
	if err != nil {
		return err
	}
	if err := c.writer().CheckNewPaths(paths); err != nil {
		return err
	}
	advice, err := preupload.Advise(c.reader(), c.rev(), head, req.Files, req.GitIgnore)
	if err != nil {
		return err
	}
	out := make([]uploadMode, len(req.Files))
	var large []filehash.Announced
	var toUpload int64
	var wanted []string
	for i, f := range req.Files {
		out[i] = uploadMode{Path: f.Path, Mode: "regular", Ignored: advice[i].Ignored}
		if !advice[i].Ignored {
			wanted = append(wanted, f.Path)
		}
		if advice[i].Large {
			out[i].Mode = "lfs"
			if !advice[i].Ignored {
				large = append(large, filehash.Announced{Size: f.Size, Sample: f.Sample, Replaces: advice[i].Replaces})
			}
			if !advice[i].Ignored && (!req.MayRepeat || !advice[i].MayBeUnchanged) {
				toUpload += min(max(f.Size, 0), upload.MaxFileSize)
			}
		}
	}
	if err := api.CheckQuota(c.Lookup, c.caller, c.repo, toUpload); err != nil {
		return err
	}
	if err := preupload.Announce(c.writer(), c.uploadsForNewPull(), req.Files, advice); err != nil {
		return err
	}
	if !req.Patches {
		c.Hasher.Expect(c.writer().Target(), large)
		c.Files.Expect(c.writer().Target(), toUpload)
	}
	if err := c.process().NoteUpload(paths, func(i int) bool { return advice[i].Ignored }); err != nil {
		return err
	}
	c.Steps.Began(c.push(steptimes.NameOfUpload(wanted)))
	return c.reply(object{"files": out, "commitOid": head.ID.String()})
}

// commit sends the stock client back to the load balancer if this gateway has lost the stagers. That client repeats no commit
// after an error, but follows a redirect. Nothing has been committed by then.
func (c *call) commit() error {
	body := http.MaxBytesReader(c.w, c.Request.Body, repowrite.MaxCommitBody)
	refusal := c.commitFrom(body)
	if _, stock := api.Stock(c.Request); !stock || !errors.Is(refusal, upload.ErrCutOff) {
		return refusal
	}
	if _, err := io.Copy(io.Discard, body); err != nil { // it reads no answer until it has sent everything
		return refusal
	}
	h := c.w.Header()
	h.Set("Location", c.Request.URL.RequestURI())
	h.Set("Connection", "close") // for a balancer that passes whole connections
	h.Set("X-Hf-Warning", "granary-refusal; "+upload.ErrCutOff.Error())
	c.w.WriteHeader(http.StatusTemporaryRedirect)
	return nil
}

func (c *call) commitFrom(body io.Reader) error {
	came := clock.Now()
	head, err := c.mayCommit(c.flag("create_pr"))
	if err != nil {
		return err
	}
	cmd, err := c.writer().ReadCommit(c.repo.Type, head, c.flag("create_pr"), body)
	if err != nil {
		return err
	}
	if err := c.process().RefuseCopyOfHalf(cmd); err != nil {
		return err
	}
	if cmd.Sender, err = c.process().Sender(cmd); err != nil {
		return err
	}
	made, err := c.commitUnlessMixed(cmd)
	c.process().NoteCommitted(cmd, made, err)
	if err != nil {
		return err
	} else if made.Confirm != 0 {
		return c.process().AskAgain(made.Confirm)
	}
	if !made.Repeated {
		c.Steps.Committed(c.push(steptimes.NameOfUpload(addedPaths(cmd.Changes))), made.ID, came)
	}
	out := object{"success": true, "commitOid": made.ID.String(), "commitUrl": c.pageOfCommit(made.ID)}
	if made.Pull != 0 {
		out["pullRequestUrl"] = fmt.Sprint(c.pageOf(c.repo), "/discussions/", made.Pull)
	}
	return c.reply(out)
}

func addedPaths(changes []trees.Change) (paths []string) {
	for _, change := range changes {
		if change.Kind != trees.NoEntry {
			paths = append(paths, change.Path)
		}
	}
	return paths
}
