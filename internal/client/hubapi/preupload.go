package hubapi

// The stock client asks about PreuploadBatch files at a time, and shows the hub the first SampleLen bytes of each.
const (
	PreuploadBatch = 256
	SampleLen      = 512
)

// Announced is a file that a client means to commit.
type Announced struct {
	Path   string `json:"path"`
	Size   int64  `json:"size"`
	Sample []byte `json:"sample"`
}

// Advice is how the hub wants an announced file to be sent.
type Advice struct {
	Path, UploadMode string
	ShouldIgnore     bool // .gitignore leaves it out
}

// Inline reports whether the file's content goes inside the commit.
func (a Advice) Inline() bool { return a.UploadMode == "regular" }
