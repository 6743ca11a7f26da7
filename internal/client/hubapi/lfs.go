package hubapi

import "fmt"

// LFSBatch asks how to upload or download one large file by git's LFS protocol.
type LFSBatch struct {
	Operation string   // "upload" or "download"
	Transfers []string // the ways that the client knows: "basic", and perhaps "multipart"
	Branch    string   // optional
	SHA256    string
	Size      int64
}

// Body returns the value to send as JSON.
func (b LFSBatch) Body() any {
	body := object{
		"operation": b.Operation,
		"transfers": b.Transfers,
		"hash_algo": "sha256",
		"objects":   []object{{"oid": b.SHA256, "size": b.Size}},
	}
	if b.Branch != "" {
		body["ref"] = object{"name": b.Branch}
	}
	return body
}

// LFSAnswer is the hub's answer to an LFSBatch.
type LFSAnswer struct{ Objects []LFSObject }

// LFSObject is the answer about one file. A file that the hub has already gets no "upload" action.
type LFSObject struct {
	Actions map[string]LFSAction // by operation
	Error   *struct {
		Code    int
		Message string
	}
}

// LFSAction says where to send or fetch a file.
type LFSAction struct {
	Href string
	// Header is set for a multipart upload. It has "chunk_size", and the URL of each part under its number, counted from 1.
	Header map[string]string
}

// Object returns the answer about the one file that was asked about. If the hub refuses that file, the error is an *Error.
func (a LFSAnswer) Object() (LFSObject, error) {
	if len(a.Objects) != 1 {
		return LFSObject{}, fmt.Errorf("the LFS batch has %d answers for one file", len(a.Objects))
	}
	if refusal := a.Objects[0].Error; refusal != nil {
		return LFSObject{}, &Error{Status: refusal.Code, Message: refusal.Message}
	}
	return a.Objects[0], nil
}
