package e2e

import (
	"net/http"
	"strings"
	"testing"
)

// A cache in front of the hub would take a success for the right to read a signed URL's bytes, or for those bytes.
func TestNoOtherRouteAnswersAtAPathThatACacheTakesForASignedURL(t *testing.T) {
	c := start(t)
	contents{"api/xet/data/a b": []byte("one")}.publish(t, c, repo)
	token, up := "/api/models/"+repo+"/xet-read-token/", strings.Repeat("..%2F", 4)
	for path, want := range map[string]int{
		token + "main": http.StatusOK,
		"/" + repo + "/resolve/main/api/xet/data/a%20b":                                http.StatusOK,
		token + up + "xet%2Fdata%2F0123":                                               http.StatusBadRequest,
		token + strings.Repeat("%2e%2E/", 4) + "xet/%2e/data/0123":                     http.StatusBadRequest,
		token + up + "..%2F..%2Fhub%2Fapi%2Fxet%2F%2Fdata%2F0123":                      http.StatusBadRequest,
		"/api/models/" + repo + "/xet-write-token/main%2F..%2F" + up + "xet/data/0123": http.StatusBadRequest,
	} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodHead, c.Endpoint+path, nil)
		must(t, err)
		req.Header.Set("Authorization", "Bearer "+c.Token)
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		resp.Body.Close()
		if resp.StatusCode != want {
			t.Errorf("%s gave %s, want %d", path, resp.Status, want)
		}
	}
}
