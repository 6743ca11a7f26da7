package piece

import "net/http"

// IsDelete reports whether a request orders a store to delete pieces.
func IsDelete(r *http.Request) bool { return r.URL.Path == string(deleteMethod) }
