package download

import (
	"net/http"
	"path"
	"strings"

	"granary/internal/gateway/api"
)

// RefuseAliases keeps other routes from answering at a path that a cache would take for a signed URL's.
//
// nginx decodes a path and resolves its dots to find the location and the cache's key, but passes it on as it came. A revision may
// have any text, such as ..%2F..%2Fxet%2Fdata%2FNAME. Such a route's success would then pass for the right to read NAME, and its answer
// would be cached as those bytes, which the stock client does not check.
func RefuseAliases(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cleaned := path.Clean(r.URL.Path); strings.Contains(r.URL.Path, "/../") && strings.Contains(cleaned, dataPath) {
			api.WriteError(w, r, api.Invalid("a path must not lead to %s through two dots", dataPath))
			return
		}
		next.ServeHTTP(w, r)
	})
}
