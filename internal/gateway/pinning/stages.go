package pinning

// This file tells whether a commit of the stock client is the end of its upload, until the cluster has reached
// catalog.UploadsAreAnnounced. It can go once that is the floor.
//
// upload_folder asks about 256 paths at a time, and commits its files in the same order, in batches of other sizes. It does
// not say which commit is its last. But the lists in its cookies (see uploads.go) show whether it has asked about a file
// that comes after those of the commit.

import (
	"encoding/base64"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/trees"
)

// The client ends a batch at one of batchSizes files, or at batchBytes of regular files. It cuts one that has failed into
// pieces of at least leastBatch files.
const leastBatch, batchBytes = 20, 100 << 20

var batchSizes = []int{250, 400, 600, 1000}

// Stage returns the command's field of that name.
func (p Process) Stage(cmd committing.MakeCommit) committing.Stage {
	if p.Cluster.Has(catalog.UploadsAreAnnounced) {
		return cmd.Stage
	} else if !p.Cluster.Has(catalog.UploadsEndVisibly) || !p.mayResend() || cmd.NewPull || hasOtherSummary(cmd) {
		return 0
	}
	written, regularBytes := cmd.WrittenPaths(), int64(0)
	for _, c := range cmd.Changes {
		if c.Kind != trees.Large {
			regularBytes += c.Size
		}
	}
	before, after := p.askedAround(written)
	continues := before || cmd.Summary != committing.WithoutPart(cmd.Summary)
	switch goesOn := after && !cmd.Compared && (len(written) >= leastBatch || regularBytes >= batchBytes); {
	case goesOn && continues:
		return committing.MoreFollows
	case goesOn:
		return committing.FirstOfSeveral
	case continues:
		return committing.LastOfSeveral
	}
	return 0
}

// askedAround reports whether the process has asked about other files before and after the written ones, in the same upload.
func (p Process) askedAround(written []string) (before, after bool) {
	if len(written) == 0 {
		return false, false
	}
	accountedFor := map[string]bool{string(hashPaths("")): true}
	for _, path := range written {
		accountedFor[string(hashPaths(path))] = true
	}
	last, lists := written[len(written)-1], p.longLists()
	isFullBatch, hasAskedSince := slices.Contains(batchSizes, len(written)), false
	for s, has := range p.uploads(last) {
		if has != committing.Yes {
			hasAskedSince = true
			continue
		}
		_, encoded := s.branchAndList(lists)
		list, _ := base64.RawURLEncoding.DecodeString(encoded)
		passed, lastHash := false, hashPaths(last)
		for hash := range slices.Chunk(list, pathHash) {
			if !accountedFor[string(hash)] {
				before, after = before || !passed, passed
			}
			passed = passed || slices.Equal(hash, lastHash)
		}
		return before, after || len(list) == longList*pathHash && isFullBatch && hasAskedSince
	}
	return false, isFullBatch && hasAskedSince // The client is so far ahead that later lists have replaced this one.
}
