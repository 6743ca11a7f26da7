package ingest

import (
	"context"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/format/xet"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/upload"
)

// recordRows bounds one catalog step, counting a file's bundles, terms and samples.
const recordRows = 8192

// record adds verified files to the repository, first moving long term lists into bundles.
func (s *Store) record(ctx context.Context, to upload.Target, checked []*files.Located) error {
	fileList := make([]files.File, len(checked))
	for i, d := range checked {
		fileList[i] = d.File
		if len(d.Terms) > files.MaxInlineTerms {
			if err := s.storeTermList(ctx, to, &fileList[i].Recipe); err != nil {
				return err
			}
		}
	}
	return s.recordFiles(ctx, to, fileList)
}

func (s *Store) recordFiles(ctx context.Context, to upload.Target, fileList []files.File) error {
	ctx = remote.InAnyOrder(ctx)
	for fileList = eachOnce(fileList); len(fileList) > 0; {
		n := 0
		for rows := 0; n < len(fileList) && rows < recordRows; n++ {
			rows += 8 + len(fileList[n].Bundles) + len(fileList[n].Terms)/16 + len(fileList[n].Samples)
		}
		err := remote.InHalves(fileList[:n], func(some []files.File) error {
			_, err := remote.Do(ctx, s.Cluster, files.RecordFiles{Repo: to.Repo, User: to.User, Files: some})
			return err
		})
		if err != nil {
			return err
		}
		fileList = fileList[n:]
	}
	return nil
}

func (s *Store) storeTermList(ctx context.Context, to upload.Target, r *files.Recipe) error {
	p := &packer{store: s, to: to, most: xet.MaxBundleDecoded}
	var list pendingTerms
	e := encoders.Get()
	defer encoders.Put(e)
	for chunk := range slices.Chunk(files.EncodeTerms(r.Terms), xet.MaxChunkLen) {
		at, err := p.add(ctx, xet.ChunkHash(chunk), e.Append(nil, chunk, xet.LZ4), len(chunk))
		if err != nil {
			return err
		}
		list.add(at, len(chunk))
	}
	if err := p.finish(ctx); err != nil {
		return err
	}
	r.Listed = files.ListedChunks(len(r.Bundles), r.Terms)
	r.Bundles, r.Terms = list.terms(slices.Clip(r.Bundles))
	r.Indirect = true
	return nil
}

// Find returns the files that the user may commit to the repository without
// sending them, in order, with the zero FileInfo for the others. Those that the
// user can read in another repository are copied into this one.
func (s *Store) Find(ctx context.Context, to upload.Target, sums []catalog.SHA256) ([]files.FileInfo, error) {
	infos := make([]files.FileInfo, 0, len(sums))
	for batch := range slices.Chunk(sums, dedup.SumsPerQuery) {
		err := s.Dedup.EachFound(ctx, repos.FindFiles{User: to.User, Repo: to.Repo, SHA256s: batch}, func(found []files.Located) error {
			for _, f := range found {
				infos = append(infos, f.FileInfo)
			}
			elsewhere := slices.DeleteFunc(found, func(f files.Located) bool { return f.Repo == 0 || f.Repo == to.Repo })
			return s.Copy(ctx, to, elsewhere...)
		})
		if err != nil {
			return nil, err
		}
	}
	return infos, nil
}

// Copy records files of other repositories in this one. The caller checks that the user can read
// them.
func (s *Store) Copy(ctx context.Context, to upload.Target, from ...files.Located) error {
	files := make([]files.File, len(from))
	for i, f := range from {
		files[i] = f.File
		files[i].NewBytes = 0
	}
	return s.recordFiles(ctx, to, files)
}

// eachOnce drops the repeats of a file. Each would write the same rows again, and
// the catalog's next scan would have to pass every one of their versions.
func eachOnce(fileList []files.File) []files.File {
	seen := make(map[catalog.SHA256]bool, len(fileList))
	return slices.DeleteFunc(fileList, func(f files.File) bool {
		repeat := seen[f.SHA256]
		seen[f.SHA256] = true
		return repeat
	})
}
