package api

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"

	"granary/internal/catalog/repos"
)

// StockClient describes the release of huggingface_hub, the Python client, that
// sent a request. It decides only how an answer is worded, never what is allowed.
type StockClient struct {
	major, minor int
	// Downloading is set if the client labelled the request as part of hf_hub_download or
	// snapshot_download.
	Downloading bool
	// LabelsDownloads is set if this client labels all such requests. Otherwise a download's requests
	// look like those of file_exists and HfFileSystem.
	LabelsDownloads bool
	// OwnHTTPClient is set if the program has given the library an HTTP client without its hook. By default that follows no redirects.
	OwnHTTPClient bool
}

// Stock reports whether the request is from the stock client.
func Stock(r *http.Request) (c StockClient, ok bool) {
	_, version, ok := strings.Cut(r.UserAgent(), "hf_hub/")
	if !ok {
		return c, false
	}
	_, _ = fmt.Sscanf(version, "%d.%d", &c.major, &c.minor) // an unreadable version counts as the oldest
	c.Downloading = r.Header.Get("X-Hf-Download-Counter") != ""
	// One hook in the client adds both headers, and a program can remove that hook.
	c.OwnHTTPClient = !hasRequestID(r)
	c.LabelsDownloads = c.Downloading || c.AtLeast(1, 32) && !c.OwnHTTPClient
	return c, true
}

// hasRequestID reports whether the client's hook has put its id into the trace header. Load balancers and tracing libraries
// add fields to that header, or make it. Theirs have the form NAME=VALUE, and the hook's id stands alone.
func hasRequestID(r *http.Request) bool {
	for field := range strings.SplitSeq(r.Header.Get("X-Amzn-Trace-Id"), ";") {
		if strings.TrimSpace(field) != "" && !strings.Contains(field, "=") {
			return true
		}
	}
	return false
}

// AtLeast reports whether the client is this release or a later one.
func (c StockClient) AtLeast(major, minor int) bool {
	return cmp.Or(cmp.Compare(c.major, major), cmp.Compare(c.minor, minor)) >= 0
}

// MayBeDownloading is false only if the request is known to be no part of a download.
func (c StockClient) MayBeDownloading() bool { return c.Downloading || !c.LabelsDownloads }

// IsDatasets reports whether a request says that it is from the datasets library.
func IsDatasets(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "datasets/") }

// PushesDataset reports whether a lookup is from push_to_hub of the datasets library, in a release that is known to work as
// hub/datasetpush.go describes. The library names pyarrow in the lookups by which it loads a dataset.
func PushesDataset(r *http.Request, t repos.RepoType) bool {
	agent := r.UserAgent()
	return (t == repos.Dataset || t == repos.Bucket) && strings.HasPrefix(agent, "datasets/5.") && !strings.Contains(agent, "pyarrow/")
}
