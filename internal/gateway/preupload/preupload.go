// Package preupload decides what a client should do with each file of a commit that it is about to make: leave it out
// because .gitignore says so, send it inside the commit as a regular file, or upload it beforehand by Xet or LFS as a
// large file.
//
// It never tells the client what a path has now. The client would leave an equal file out of its commit, and the commit
// would then lack that file if the path changed in between, or if the same commit deleted its folder. Nor would the hub
// check that the file is still safely stored.
package preupload

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/repowrite"
)

// maxText is the largest text file that clients are told to send inside the commit.
const maxText = 1 << 20

// isLarge reports whether a file should be uploaded beforehand. byRule says that .gitattributes gives it to git-lfs.
func (f File) isLarge(byRule bool) bool {
	if f.Size == 0 || repowrite.MustBeRegular(f.Path, f.Size) {
		return false
	}
	return byRule || f.Size > maxText || bytes.IndexByte(f.Sample, 0) >= 0 || f.Size >= leastPatched && hasManyControls(f.Sample)
}

// leastPatched is the size from which a large file can travel as a patch.
const leastPatched = 64 << 10

// hasManyControls is true of raw weights, as Zarr keeps them. A third of those have no NUL in their sample.
func hasManyControls(sample []byte) bool {
	n := 0
	for _, b := range sample {
		if b < ' ' && !strings.ContainsRune("\a\b\t\n\v\f\r\x1b", rune(b)) {
			n++
		}
	}
	return 64*n > len(sample)
}

// File is a file that the client means to commit.
type File struct {
	Path   string
	Size   int64
	Sample []byte // its first bytes, which show whether it is text
}

// Advice is what the client should do with one file.
type Advice struct {
	Large, Ignored bool
	Exists         bool           // the path has a file now
	Replaces       catalog.SHA256 // the file that the path has now, unless it is purged
	MayBeUnchanged bool           // that file has the same size
}

// Advise returns advice for each file that is to be committed to rev, whose newest commit is head. If gitignore is not
// nil, it takes the place of the repository's .gitignore.
func Advise(repo reporead.Reader, rev string, head revisions.Commit, list []File, gitignore *string) ([]Advice, error) {
	lfsRules, err := lfsRulesAt(repo, head)
	if err != nil {
		return nil, err
	}
	if gitignore == nil {
		committed, err := repo.StartOfPath(head, repowrite.GitignorePath, gitrules.MaxFile+1)
		if err != nil {
			return nil, err
		}
		gitignore = &committed
	}
	ignore, err := parseGitignore(repo.Request.Context(), *gitignore)
	if err != nil {
		return nil, err
	}
	paths := make([]string, len(list))
	for i, f := range list {
		paths[i] = f.Path
	}
	var existing []browsing.PathInfo
	for some := range slices.Chunk(paths, pathsPerLookup) {
		found, err := api.Read(repo.Lookup, browsing.GetPaths{Repo: repo.Repo, Rev: rev, Paths: some})
		if err != nil {
			return nil, err
		}
		existing = append(existing, found...)
	}
	matching, cancel := context.WithTimeout(repo.Request.Context(), matchWithin)
	defer cancel()
	out := make([]Advice, len(list))
	for i, f := range list {
		// As in git, .gitignore does not apply to a file that is already committed.
		e := existing[i].Entry
		out[i].Exists = e.IsFile()
		if !e.IsFile() {
			if out[i].Ignored, err = ignore.ignores(matching, f.Path); err != nil {
				return nil, slowRules(repowrite.GitignorePath)
			}
		} else if !existing[i].Purged {
			out[i].Replaces, out[i].MayBeUnchanged = e.SHA256, e.Size == f.Size
		}
		byRule, err := matches(matching, lfsRules, f.Path, false)
		if err != nil {
			return nil, slowRules(trees.AttributesPath)
		}
		out[i].Large = f.isLarge(byRule)
	}
	return out, nil
}

// Announce tells the catalog which of the files the client is going to commit, so that it can see where the upload ends.
func Announce(w repowrite.Writer, newPull bool, list []File, advice []Advice) error {
	cmd := committing.Announce{Preupload: committing.Preupload{User: w.User, Repo: w.Repo, Rev: w.Rev}, NewPull: newPull, Full: len(list) == stockPage}
	for i, f := range list {
		if !advice[i].Ignored {
			cmd.Paths, cmd.Replaces = append(cmd.Paths, f.Path), cmd.Replaces || advice[i].Exists
		}
	}
	if len(cmd.Paths) == 0 || !w.Announces() {
		return nil
	}
	_, err := api.Do(api.Lookup{Request: w.Request.WithContext(remote.InAnyOrderAsUser(w.Request.Context())), Cluster: w.Cluster}, cmd)
	return err
}

func slowRules(file string) error {
	return api.Invalid("the rules of %s take over %v to match against these paths: simplify them, or send fewer files at a time", file, matchWithin)
}

const (
	// MaxFiles is the most files that one request may ask about. The Rust crate asks about a whole folder at once.
	MaxFiles = trees.MaxChanges
	// stockPage is how many the stock client asks about at once, if it has more.
	stockPage = 256
	// pathsPerLookup is how many of them one query asks about.
	pathsPerLookup = 5000
	// matchWithin bounds the time that one request may spend on matching patterns, which users write.
	matchWithin = 20 * time.Second
)
