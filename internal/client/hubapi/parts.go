package hubapi

// This file has the bodies of the routes by which `granary push` commits. Package catalog/repos/parts explains the exchange.

// Sender names one process's try at one part of a step.
type Sender struct {
	Step string `json:"step"`
	Part int    `json:"part"`
	ID   []byte `json:"sender"` // 16 random bytes
}

// PartHeader is the first line of a part, whose length is in the parameter `header`. The body of a commit that only adds
// files follows it.
type PartHeader struct {
	Sender
	Parts  int      `json:"parts"`
	Delete []string `json:"delete,omitempty"`
	// Indexes has the names of the shards that each of the part's indexes of weights lists, by the index's path.
	Indexes map[string][]string `json:"indexes,omitempty"`
	// Attempt, if set, is 16 bytes that all ranks of one attempt of a job have in common.
	Attempt []byte `json:"attempt,omitempty"`
	// Head is where the sender has seen the branch. If it is still there, the only part of a step is committed at once.
	Head string `json:"head,omitempty"`
	// Millis is how long the sender has been at this push. Only `granary steps` shows it.
	Millis int64 `json:"millis,omitempty"`
}

// PartWait waits some seconds for news of a step. If Confirm is set, it first answers that roll call.
type PartWait struct {
	Sender
	Confirm []byte `json:"confirm,omitempty"`
}

// PartState is the hub's answer to each request about a part.
type PartState struct {
	Commit string `json:"commit,omitempty"`
	// Repeated says that the commit was made before the sender came.
	Repeated bool `json:"repeated,omitempty"`
	// Gap tells the one sender that has made the commit why its weights are no whole checkpoint.
	Gap string `json:"gap,omitempty"`
	// Call is set once every part has come, and is then to be confirmed.
	Call []byte `json:"call,omitempty"`
	// These list the parts that the step waits for.
	Missing     []int `json:"missing,omitempty"`
	Withdrawn   []int `json:"withdrawn,omitempty"`
	Unconfirmed []int `json:"unconfirmed,omitempty"`
}

// ReuseQuestion asks what goes on under a step's name. If Uploading is set, it first says that this part is on its way.
type ReuseQuestion struct {
	Step      string `json:"step"`
	Uploading *int   `json:"uploading,omitempty"`
}

// Reuse is the answer, as in parts.Reuse.
type Reuse struct {
	Committed     bool `json:"committed"`
	Uploading     bool `json:"uploading"`
	Announcements int  `json:"announcements"`
}

// ExistsAsPublic is in the message of the 400 that refuses to create a private repository where there is a public one.
const ExistsAsPublic = "exists and this repository is public"
