// Package preupload decides what a client should do with each file of a commit that it is about to make: leave it out
// because .gitignore says so, skip it if it is unchanged, send it inside the commit as a regular file, or upload it
// beforehand by Xet or LFS as a large file.
package preupload

import (
	"bytes"
	"context"
	"maps"
	"path"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
	"granary/internal/gateway/repowrite"
)

// maxText is the largest text file that clients are told to send inside the commit.
const maxText = 1 << 20

// isRegularByName reports whether the hub or git must be able to read the file's own content, and not just a pointer to
// it.
func isRegularByName(name string) bool {
	return name == repos.CardPath || name == gitignorePath || path.Base(name) == trees.AttributesPath
}

// isLarge reports whether a file should be uploaded beforehand. byRule says that .gitattributes gives it to git-lfs.
func (f File) isLarge(byRule bool) bool {
	if f.Size == 0 || f.Size <= repowrite.MaxRegular && isRegularByName(f.Path) {
		return false
	}
	return byRule || f.Size > maxText || bytes.IndexByte(f.Sample, 0) >= 0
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
	// Existing is the ETag of the file that the path has now, so that the client can skip an unchanged one. It is empty
	// if there is no such file, or if its bytes are purged or lost: sending those again restores them.
	Existing string
	Replaces catalog.SHA256 // the SHA-256 of that file, if it is a large one
}

// Advise returns advice for each file that is to be committed to rev, whose newest commit is head. If gitignore is not
// nil, it takes the place of the repository's .gitignore.
func Advise(repo reporead.Reader, rev string, head revisions.Commit, list []File, gitignore *string) ([]Advice, error) {
	lfsRules, err := lfsRulesAt(repo, head)
	if err != nil {
		return nil, err
	}
	if gitignore == nil {
		committed, err := repo.StartOfPath(head, gitignorePath, gitrules.MaxFile+1)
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
	existing, err := api.Read(repo.Lookup, browsing.GetPaths{Repo: repo.Repo, Rev: rev, Paths: paths})
	if err != nil {
		return nil, err
	}
	lost, err := lostAmong(repo, existing)
	if err != nil {
		return nil, err
	}
	matching, cancel := context.WithTimeout(repo.Request.Context(), matchWithin)
	defer cancel()
	out := make([]Advice, len(list))
	for i, f := range list {
		// As in git, .gitignore does not apply to a file that is already committed.
		if e := existing[i].Entry; !e.IsFile() {
			if out[i].Ignored, err = ignore.ignores(matching, f.Path); err != nil {
				return nil, slowRules(gitignorePath)
			}
		} else if !existing[i].Purged && !lost[e.SHA256] {
			out[i].Existing, out[i].Replaces = reporead.ETag(e), e.SHA256
		}
		byRule, err := matches(matching, lfsRules, f.Path, false)
		if err != nil {
			return nil, slowRules(trees.AttributesPath)
		}
		out[i].Large = f.isLarge(byRule)
	}
	return out, nil
}

func slowRules(file string) error {
	return api.Invalid("the rules of %s take over %v to match against these paths: simplify them, or send fewer files at a time", file, matchWithin)
}

// lostAmong finds the files whose bytes the hub has lost.
func lostAmong(repo reporead.Reader, existing []browsing.PathInfo) (map[catalog.SHA256]bool, error) {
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
		found, err := api.Read(repo.Lookup, files.LostFiles{Repo: repo.Repo, SHA256s: some})
		maps.Copy(lost, found)
		return err
	})
}

const (
	// MaxFiles is the most files that one request may ask about.
	MaxFiles = 1000
	// matchWithin bounds the time that one request may spend on matching patterns, which users write.
	matchWithin = 20 * time.Second
)
