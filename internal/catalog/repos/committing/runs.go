package committing

// This file says what a commit's cookies and summary show of the upload that it belongs to.

import (
	"fmt"
	"math"
	"regexp"
	"strconv"

	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// largeFolderBegan returns a command from before the first announcement of this commit's process, if upload_large_folder has sent it.
// The run's first files may still be on their way. For any other commit it returns a number above every command.
func (c MakeCommit) largeFolderBegan() uint64 {
	began := uint64(math.MaxUint64)
	if !c.mayBeLargeFolder() || c.Sender == nil {
		return began
	}
	for _, u := range c.Sender.Uploads {
		began = min(began, u.Began)
	}
	if c.Sender.Forgot != 0 && len(c.Sender.Heard) == 0 { // A process that has committed before may be far older than this run.
		began = min(began, c.Sender.Forgot)
	}
	return began
}

var datasetPart = regexp.MustCompile(` \(part (\d{5})-of-(\d{5})\)$`)

// IsDatasetPart reports whether the commit is called as the datasets library, Spark and others call each of several.
func (c MakeCommit) IsDatasetPart() bool { return datasetPart.MatchString(c.Summary) }

// MayBeLaterPart reports whether a commit is called as the stock client calls those that continue an upload.
func MayBeLaterPart(summary string) bool {
	return summary != WithoutPart(summary) || summary == LargeFolderSummary || datasetPart.MatchString(summary)
}

// numberedPart is a commit's place among the parts of a dataset's upload. It is zero for any other commit.
type numberedPart struct {
	isFirst, isLast bool
	// end stands among awaited paths for the last part with this user, summary and number of parts. overtaken takes its place once
	// another such upload has begun, since the parts that follow are that one's.
	end, overtaken uint64
}

// numberedPart reads the summary of a dataset's part. They are numbered from zero.
func (c MakeCommit) numberedPart() numberedPart {
	numbers := datasetPart.FindStringSubmatch(c.Summary)
	part, _ := strconv.Atoi(numbers[1]) // Both are five digits.
	parts, _ := strconv.Atoi(numbers[2])
	name := fmt.Sprintf("\x00%d %d %s", c.User, parts, c.datasetTopic()) // No path has a NUL.
	return numberedPart{isFirst: part == 0, isLast: part+1 >= parts, end: hashOfPath(name), overtaken: hashOfPath("\x00" + name)}
}

// leaves returns what an upload still awaits once this part has made its changes. A rerun takes up an overtaken upload again.
func (p numberedPart) leaves(u revisions.Upload, changes []trees.Change) []uint64 {
	if p.end == 0 || len(u.Awaited) != 1 || u.Awaited[0] != p.end && u.Awaited[0] != p.overtaken {
		return u.Awaited
	}
	isOwn := touches(changes, u.Path) || !p.isFirst && u.Awaited[0] == p.end
	switch {
	case !isOwn:
		return []uint64{p.overtaken}
	case p.isLast:
		return nil
	}
	return []uint64{p.end}
}

// datasetTopic returns the summary of a dataset's part without its numbers.
func (c MakeCommit) datasetTopic() string { return datasetPart.ReplaceAllString(c.Summary, "") }

// isFromDatasets reports whether the datasets library has sent a part. If it does not name itself, only its usual summary shows that.
func (c MakeCommit) isFromDatasets() bool {
	return c.Stage == AsAnnouncedByDatasets || c.datasetTopic() == "Upload dataset"
}
