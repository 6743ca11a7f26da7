package cleanup

import (
	"context"
	"time"

	"granary/internal/bundleread"
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/parallel"
)

// describeOpaqueFiles tells the catalog which chunks some files have, so that their bundles can be compacted. These are
// the files with a long list of terms that the first release recorded, for which the catalog does not know that. A file
// whose list cannot be read keeps its bundles whole until a later pass.
func (c *compactor) describeOpaqueFiles(ctx context.Context) error {
	const atOnce = 16
	reader := bundleread.New(c.tenure.Cluster, c.disks.Shards())
	var batch []files.Located
	flush := func() error {
		defer func() { batch = batch[:0] }()
		return parallel.For(ctx, len(batch), atOnce, func(ctx context.Context, i int) error {
			c.tenure.LogFailure("reading a file's term list", c.describeFile(ctx, reader, batch[i]))
			return ctx.Err()
		})
	}
	return c.tenure.View(func(v *catalog.View) error {
		for f := range files.Opaque(v) {
			batch = append(batch, f)
			if len(batch) == 4*atOnce {
				if err := flush(); err != nil {
					return err
				}
			}
		}
		return flush()
	})
}

// describeFile reads one file's list of terms, which is itself stored in bundles, and tells the catalog what it says.
func (c *compactor) describeFile(ctx context.Context, reader *bundleread.Reader, f files.Located) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	terms, err := bundleread.RealTerms(f.Recipe, func(t files.Term) (frames [][]byte, _ error) {
		ref := f.Refs[t.Bundle]
		table, err := reader.Table(ctx, ref)
		if err != nil {
			return nil, err
		}
		for i := int(t.Start); i < int(t.End); i++ {
			frames = append(frames, make([]byte, table.Entry(i).FrameLen))
		}
		return frames, reader.Read(ctx, ref, table, table.Offset(int(t.Start)), frames, nil)
	})
	if err != nil {
		return err
	}
	if listed := files.ListedChunks(len(f.Bundles), terms); listed != nil {
		_, err = remote.Do(ctx, c.tenure.Cluster, files.DescribeFile{Repo: f.Repo, SHA256: f.SHA256, Bundles: f.Bundles, Terms: f.Terms, Listed: listed})
	}
	return err
}
