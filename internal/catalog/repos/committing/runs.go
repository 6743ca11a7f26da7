package committing

// This file says what a commit's cookies and summary show of the upload that it belongs to.

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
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

// isLastPart reports whether the summary of a dataset's part says that no other follows. They are numbered from zero.
func (c MakeCommit) isLastPart() bool {
	numbers := datasetPart.FindStringSubmatch(c.Summary)
	part, _ := strconv.Atoi(numbers[1]) // Both are five digits.
	parts, _ := strconv.Atoi(numbers[2])
	return part+1 >= parts
}

// lastPart stands among awaited paths for the last part of this commit's upload, or of a rerun. No path has a NUL.
func (c MakeCommit) lastPart() uint64 {
	return hashOfPath(fmt.Sprintf("\x00%d %s", c.User, c.datasetTopic()))
}

// datasetTopic returns the summary of a dataset's part without its numbers.
func (c MakeCommit) datasetTopic() string { return datasetPart.ReplaceAllString(c.Summary, "") }

// isFromDatasets reports whether the datasets library has sent a part. If it does not name itself, only its usual summary shows that.
func (c MakeCommit) isFromDatasets() bool {
	return c.Stage == AsAnnouncedByDatasets || c.datasetTopic() == "Upload dataset"
}
