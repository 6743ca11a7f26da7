package hubapi

import (
	"encoding/json"

	"granary/internal/must"
)

// CommitContentType is the media type of what CommitBody returns.
const CommitContentType = "application/x-ndjson"

// Added is a file that a commit adds or replaces. Its content either goes inside the commit, or has been uploaded before.
type Added struct {
	Path    string
	Size    int64
	SHA256  string // names the content, if that was uploaded before
	Inline  bool   // the content goes inside the commit
	Content []byte // set if Inline
}

// Committed is the hub's answer to a commit.
type Committed struct{ CommitOid string }

type object = map[string]any

// CommitBody returns the body of a request to commit. If parent is not empty, the hub refuses the commit with 412
// unless the branch is at that commit. Deletions come first, so that a file can take the place of a folder.
func CommitBody(summary, parent string, deleted []string, added []Added) []byte {
	header := object{"summary": summary, "description": ""}
	if parent != "" {
		header["parentCommit"] = parent
	}
	body := commitLine("header", header)
	for _, path := range deleted {
		body = append(body, commitLine("deletedFile", object{"path": path})...)
	}
	for _, a := range added {
		body = append(body, a.Line()...)
	}
	return body
}

// Line returns the file's line in the body of a commit.
func (a Added) Line() []byte {
	if a.Inline {
		return commitLine("file", object{"path": a.Path, "content": a.Content, "encoding": "base64"})
	}
	return commitLine("lfsFile", object{"path": a.Path, "algo": "sha256", "oid": a.SHA256, "size": a.Size})
}

func commitLine(key string, value object) []byte {
	return append(must.Get(json.Marshal(object{"key": key, "value": value})), '\n')
}
