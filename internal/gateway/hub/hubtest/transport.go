package hubtest

import "net/http"

// Closing any httptest.Server closes the default transport's idle connections, which can fail the request of a test that
// runs in parallel. The wrapper hides the method by which it does so.
func init() { http.DefaultTransport = struct{ http.RoundTripper }{http.DefaultTransport} }
