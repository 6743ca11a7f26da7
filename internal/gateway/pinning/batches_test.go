package pinning_test

import (
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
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

// sendFullBatch adds as many files as the client puts in one batch.
func (c copier) sendFullBatch() {
	var lines strings.Builder
	line := c.adding("NAME", "one of many")
	for i := range 1000 {
		lines.WriteString(strings.Replace(line, "NAME", fmt.Sprint(i), 1))
	}
	c.do(204, "POST", bucket+"/batch", lines.String())
}

func TestALastBatchOfOneFileHasTheCommitOfTheOthers(t *testing.T) {
	c := newCopier(t)
	listAndFetch := func(newer string) {
		c.do(200, "GET", hubtest.Model+"/tree/main?recursive=1", "")
		c.CommitLines(writing(newer, "state"))
		c.do(200, "HEAD", "/ann/model/resolve/main/state", "", hubtest.Downloading...)
	}
	c.CommitLines(writing("1", "state"))
	listAndFetch("2")
	c.sendFullBatch()
	c.do(412, "POST", bucket+"/batch", c.adding("state", "2"))

	// Once a shorter batch has landed, one file is no mix again.
	c.do(204, "POST", bucket+"/batch", c.adding("log", "done"))
	listAndFetch("3")
	c.do(204, "POST", bucket+"/batch", c.adding("state", "3"))
}

// The client sends all of a copy's large files first, so the last batch of those need not be full.
func TestALastBatchOfOneFileIsCheckedAfterAShortBatchOfCopies(t *testing.T) {
	c := newCopier(t)
	large := c.adding("large", "weights")
	c.Want(200, "ann", "POST "+bucket+"/batch", large)
	copying := strings.Replace(large, `"addFile","path":"large"`, `"copyFile","sourceRepoType":"bucket","sourceRepoId":"ann/runs","path":"copy"`, 1)
	c.CommitLines(writing("1", "state"))
	c.do(200, "GET", hubtest.Model+"/tree/main?recursive=1", "")
	c.CommitLines(writing("2", "state"))
	c.do(200, "HEAD", "/ann/model/resolve/main/state", "", hubtest.Downloading...)
	c.sendFullBatch()
	c.do(204, "POST", bucket+"/batch", copying)
	c.do(412, "POST", bucket+"/batch", c.adding("state", "2"))
}

func TestALastBatchOfOneFileDoesNotEndACopyOfHalfAnUpload(t *testing.T) {
	c := newCopier(t)
	c.CommitLines(writing("earlier", "log"))
	c.do(200, "POST", hubtest.Model+"/preupload/main", `{"files":[{"path":"a","size":1},{"path":"b","size":1}]}`)
	c.do(200, "POST", hubtest.Model+"/commit/main", hubtest.Header+writing("A", "a"))
	c.do(200, "GET", hubtest.Model+"/tree/main?recursive=1", "")
	c.sendFullBatch()
	c.do(412, "POST", bucket+"/batch", c.adding("a", "A"))
}
