package pinning_test

import (
	"net/http"
	"net/http/cookiejar"
	"testing"

	"granary/internal/must"
)

const deleteLast, lastURL = `{"type":"deleteFile","path":"last"}`, "GET /buckets/ann/runs/resolve/last"

func (c copier) newProcess() copier {
	c.client = &http.Client{Jar: must.Get(cookiejar.New(nil))}
	return c
}

// The library takes a redirect that it does not follow for success, and repeats a 429.
func TestABatchHasLandedWhenAProcessThatFollowsNoRedirectGetsOne(t *testing.T) {
	c := newCopier(t)
	c.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for _, content := range []string{"first", "second"} {
		c.do(307, "POST", bucket+"/batch", c.adding("last", content))
		if got := c.Want(200, "ann", lastURL, "").Body; got != content {
			t.Fatalf("the path has %q, not %q", got, content)
		}
	}
	c.do(429, "POST", bucket+"/batch", deleteLast)
	c.Want(200, "ann", lastURL, "")
	c.do(307, "POST", bucket+"/batch", deleteLast)
	c.Want(404, "ann", lastURL, "")
}

func TestAFirstBatchWaitsOnlyIfItMayBeOlderThanItsPaths(t *testing.T) {
	c := newCopier(t)
	late := c.adding("last", "late")
	c.save("last", "newer")
	c.newProcess().do(429, "POST", bucket+"/batch", late)
	c.newProcess().do(204, "POST", bucket+"/batch", c.adding("last", "uploaded since"))
	c.do(200, "GET", bucket+"/tree", "")
	c.do(204, "POST", bucket+"/batch", deleteLast)
}
