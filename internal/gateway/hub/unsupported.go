package hub

import (
	"net/http"
	"strings"

	"granary/internal/gateway/api"
)

// features maps a part of an unserved API path to the feature that it belongs to.
var features = map[string]string{
	"spaces": "Spaces", "jobs": "Jobs", "scheduled-jobs": "Jobs", "papers": "papers", "daily_papers": "papers",
	"collections": "collections", "events": "a feed of changes: list the bucket again instead", "kernels": "kernels", "webhooks": "setting webhooks by this API: an operator runs `granary webhook add`",
	"like": "likes", "likes": "likes", "likers": "likes", "followers": "followers", "following": "followers",
	"user-access-request": "gated access", "billing": "billing", "resource-group": "resource groups",
	"resource-groups": "resource groups", "parquet": "the dataset viewer", "leaderboard": "leaderboards",
	"safetensors-metadata": "server-side safetensors metadata (get_safetensors_metadata works)",
}

func notImplemented(feature string) error {
	return api.Errorf(http.StatusNotImplemented, "Granary stores models and datasets, and does not support %s", feature)
}

// unsupported refuses a path that the hub does not serve. It makes no catalog call, since the
// stock CLI probes an optional route each time it starts.
func unsupported(_ http.ResponseWriter, r *http.Request) error { return explainAbsence(r, r.URL.Path) }

func (c *call) unsupported() error { return explainAbsence(c.Request, c.Request.PathValue("rest")) }

// explainAbsence names the feature that a path belongs to, or else the path itself.
func explainAbsence(r *http.Request, path string) error {
	for part := range strings.SplitSeq(path, "/") {
		if feature := features[part]; feature != "" {
			return notImplemented(feature)
		}
	}
	return notImplemented(r.Method + " " + r.URL.Path[:min(len(r.URL.Path), 200)])
}
