package admin

import (
	"cmp"
	"context"
	"net/http"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/trees"
	"granary/internal/control/leaderapi"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
)

// InspectRoute is for operators, and for whoever can read the repository.
const InspectRoute Route[Inspection, File] = "inspect"

// Inspection names a file.
type Inspection struct {
	Type     repos.RepoType `json:"type"`
	Repo     string         `json:"repo"`
	Revision string         `json:"revision"`
	Path     string         `json:"path"`
}

// File says where a file's bytes lie. A tiny file has no bundles: it is in the catalog.
type File struct {
	SHA256   string `json:"sha256"`
	Size     int64  `json:"size"`
	NewBytes int64  `json:"new_bytes"` // of Size, how much its first upload had to send
	// CopyOf is the path under which the repository first had these bytes, if that is another. A copy stores nothing.
	CopyOf  string                 `json:"copy_of,omitempty"`
	Bundles []leaderapi.BundleInfo `json:"bundles"`
}

func (s *Server) inspect(r *http.Request, c api.Caller, in Inspection) (File, error) {
	ctx := r.Context()
	repo, err := s.auth.Repo(r, c, in.Type, in.Repo, accounts.Read)
	if c.Operator {
		repo, err = remote.Read(ctx, s.cluster, repos.GetRepo{Type: in.Type, Name: in.Repo})
	}
	if err != nil {
		return File{}, err
	}
	rev := cmp.Or(in.Revision, "main")
	if repo.Type == repos.Bucket && rev == "main" {
		return s.inspectInBucket(r, c, repo, in.Path)
	}
	found, err := remote.Read(ctx, s.cluster, browsing.GetPaths{Repo: repo.ID, Rev: rev, Paths: []string{in.Path}})
	switch {
	case err != nil:
		return File{}, err
	case !found[0].Entry.IsFile():
		return File{}, api.Errorf(http.StatusNotFound, "%s has no file %.200q at %s", in.Repo, in.Path, rev)
	case found[0].Purged:
		return File{}, api.Removed(s.lookup(r), repo.ID, found[0].Entry.SHA256, in.Path)
	}
	return s.Inspect(ctx, api.NewAdmission(r, c, repo), c.Operator, found[0].Entry)
}

func (s *Server) inspectInBucket(r *http.Request, c api.Caller, bucket repos.Repo, path string) (File, error) {
	found, err := remote.Read(r.Context(), s.cluster, buckets.GetPaths{Repo: bucket.ID, Paths: []string{path}})
	if err != nil {
		return File{}, err
	} else if len(found.Entries) == 0 {
		return File{}, api.Errorf(http.StatusNotFound, "%s has no file %.200q", bucket.DisplayName(), path)
	}
	return s.Inspect(r.Context(), api.NewAdmission(r, c, bucket), c.Operator, found.Entries[0].InTree())
}

// Inspect locates a committed file. The caller checks access to it. A patch is shown only to an operator, or to somebody
// who may read its bases.
func (s *Server) Inspect(ctx context.Context, who api.Admission, operator bool, e trees.TreeEntry) (File, error) {
	out := File{SHA256: e.SHA256.String(), Size: e.Size, NewBytes: e.Size, Bundles: []leaderapi.BundleInfo{}}
	if e.Xet == (xet.Hash{}) {
		return out, nil
	}
	file, err := remote.Read(ctx, s.cluster, files.GetFile{Repo: who.Repo, SHA256: e.SHA256})
	if err != nil {
		return out, err
	}
	out.NewBytes = file.NewBytes
	first, err := remote.Read(ctx, s.cluster, largefiles.GetLargeFiles{Repo: who.Repo, SHA256s: []catalog.SHA256{e.SHA256}})
	if err != nil {
		return out, err
	}
	if len(first) > 0 && first[0].Path != e.Name {
		out.CopyOf, out.NewBytes = first[0].Path, 0
	}
	bundles, err := api.Viewer{Admission: who, Operator: operator}.Inspect(ctx, s.cluster, file.Bundles)
	out.Bundles = append(out.Bundles, bundles...)
	return out, err
}
