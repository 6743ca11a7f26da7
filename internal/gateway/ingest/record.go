package ingest

import (
	"context"
	"fmt"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/upload"
)

// recordRows limits the size of one RecordFiles command. It is compared with an estimate of the rows that the
// files' bundles, terms and samples take. Every other command waits meanwhile, which for this many is about 15 ms.
const recordRows = 1024

// record adds files that have been checked to the repository. A list of terms that is too long for the catalog is
// first stored in bundles.
func (s *Store) record(ctx context.Context, to upload.Target, checked []*files.Located) error {
	fileList := make([]files.File, len(checked))
	for i, d := range checked {
		fileList[i] = d.File
		if len(d.Terms) > files.MaxInlineTerms {
			if !memory.CouldHave(ctx, fileread.DescriptionMemory(len(d.Terms), len(d.Bundles), d.Size)) {
				return fmt.Errorf("%w: file %s is stored in %d pieces, which are too many to describe to a download. Split the file, or have --memory raised",
					memory.ErrTooLarge, d.SHA256, len(d.Terms))
			}
			if err := s.storeTermList(ctx, to, &fileList[i].Recipe); err != nil {
				return err
			}
		}
	}
	return Record(ctx, s.cluster, to, fileList)
}

// Record sends the files to the catalog, in as many commands as their size needs.
func Record(ctx context.Context, c *remote.Client, to upload.Target, fileList []files.File) error {
	ctx = remote.InAnyOrder(ctx)
	for fileList = eachOnce(fileList); len(fileList) > 0; {
		n := 0
		for rows := 0; n < len(fileList) && rows < recordRows; n++ {
			rows += 8 + len(fileList[n].Bundles) + len(fileList[n].Terms)/16 + len(fileList[n].Samples)
		}
		err := remote.InHalves(fileList[:n], func(some []files.File) error {
			_, err := remote.Do(ctx, c, files.RecordFiles{Repo: to.Repo, User: to.User, Files: some})
			return err
		})
		if err != nil {
			return err
		}
		fileList = fileList[n:]
	}
	return nil
}

// storeTermList stores a file's list of terms in bundles, as if it were a file's bytes. It then changes r to give the
// place of that list instead of the terms themselves.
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

// eachOnce removes repeated files from the list. Each repeat would write the same rows again, and the catalog's
// next scan would have to skip over every old version of those rows.
func eachOnce(fileList []files.File) []files.File {
	seen := make(map[catalog.SHA256]bool, len(fileList))
	return slices.DeleteFunc(fileList, func(f files.File) bool {
		repeat := seen[f.SHA256]
		seen[f.SHA256] = true
		return repeat
	})
}
