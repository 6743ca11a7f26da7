package api

// This file words refusals for release 1 of the Rust crate hf-hub, which takes some of them for success. It is told of a
// temporary failure of a lookup as the Python client is: see asLookup.

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// IsRust reports whether the request is from that crate. Its earlier releases start their User-Agent otherwise, and check
// what they get. deploy/haproxy.cfg has the same test.
func IsRust(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "hf-hub/") }

func isRustFileRequest(r *http.Request) bool {
	return IsRust(r) && filePath.MatchString(r.URL.EscapedPath())
}

var readTokenPath = regexp.MustCompile(`^/api/(?:models|datasets)/[^/]+/[^/]+/xet-read-token/`)

// isRustLookup reports whether the crate would use its old copy if the request failed for the time being.
func isRustLookup(r *http.Request) bool {
	return r.Method == http.MethodHead && isRustFileRequest(r) || IsRust(r) && readTokenPath.MatchString(r.URL.EscapedPath())
}

// refuseRustFile sends the refusal e of a request for a file, in a form that the crate cannot take for the file or its absence.
func refuseRustFile(w http.ResponseWriter, r *http.Request, e *Error) {
	status, revision := e.Status, filePath.FindStringSubmatch(r.URL.EscapedPath())[1]
	if status == http.StatusNotFound && e.Code != string(trees.EntryNotFound) && gitobj.IsOid(revision) {
		// A snapshot leaves out every file that gets a 404, also if the whole commit has gone since it was listed.
		status = http.StatusGone
	}
	// The crate stores the body of a GET in its cache as the file, whatever the status. Only a body that ends early stops it.
	// The reason is in the header X-Error-Message.
	w.Header().Set("Content-Length", strconv.Itoa(len(e.Message)+1))
	w.WriteHeader(status)
	w.Write([]byte(e.Message))
}
