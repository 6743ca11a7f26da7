package ingest

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/dedup"
	"granary/internal/upload"
)

// Find tells which of these files the user can commit to the repository without uploading them. It returns one
// FileInfo for each sum, which is zero if the file must be uploaded. A file that the user can read in another
// repository is copied into this one. One that is here already is recorded once for each writer: see files/holders.go.
func (s *Store) Find(ctx context.Context, to upload.Target, sums []catalog.SHA256) ([]files.FileInfo, error) {
	infos := make([]files.FileInfo, 0, len(sums))
	for batch := range slices.Chunk(sums, dedup.SumsPerQuery) {
		err := s.finder.EachFound(ctx, repos.FindFiles{User: to.User, Repo: to.Repo, SHA256s: batch}, func(found []files.Located) error {
			for _, f := range found {
				infos = append(infos, f.FileInfo)
			}
			unrecorded := slices.DeleteFunc(found, func(f files.Located) bool { return f.Repo == 0 || f.Repo == to.Repo && !f.Unheld })
			return s.Copy(ctx, to, unrecorded...)
		})
		if err != nil {
			return nil, err
		}
	}
	return infos, nil
}

// Copy records files that the hub has in this repository. No bytes move. The caller must have checked that the user
// can read them.
func (s *Store) Copy(ctx context.Context, to upload.Target, from ...files.Located) error {
	files := make([]files.File, len(from))
	for i, f := range from {
		files[i] = f.File
		files[i].NewBytes = 0
	}
	return Record(ctx, s.cluster, to, files)
}
