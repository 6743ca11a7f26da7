package committing

// This file says what a commit's cookies and summary show of the upload that it belongs to.

import (
	"math"
	"regexp"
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

var datasetPart = regexp.MustCompile(` \(part \d{5}-of-\d{5}\)$`)

// IsDatasetPart reports whether the commit is called as the datasets library calls each of several.
func (c MakeCommit) IsDatasetPart() bool { return datasetPart.MatchString(c.Summary) }
