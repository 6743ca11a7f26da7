package pinning_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"sync"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/freshness"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
	"granary/internal/upload"
)

const bucket, release = "/api/buckets/ann/runs", "/api/models/ann/release"

// copier is a process of the stock client that follows redirects. ann has a bucket and a second model for it.
type copier struct {
	*rig
	client *http.Client
	bucket upload.Target
}

func newCopier(t *testing.T) copier {
	r := newRig(t)
	r.Want(200, "ann", "POST "+bucket, "{}")
	r.Want(200, "ann", "POST /api/repos/create", `{"name":"release"}`)
	id := ingesttest.Get(r.Rig, repos.GetRepo{Type: repos.Bucket, Name: "ann/runs"}).ID
	return copier{r, &http.Client{Jar: must.Get(cookiejar.New(nil))}, upload.Target{User: r.Ann.User, Repo: id}}
}

func (c copier) do(status int, method, path, body string, headers ...string) {
	c.T.Helper()
	resp := must.Get(c.client.Do(c.request(method, path, body, headers...)))
	defer resp.Body.Close()
	if resp.StatusCode != status {
		c.T.Fatalf("%s %s: got %d %s, want %d", method, path, resp.StatusCode, resp.Header.Get("X-Error-Message"), status)
	}
}

func (c copier) request(method, path, body string, headers ...string) *http.Request {
	req := must.Get(http.NewRequest(method, c.URL+path, strings.NewReader(body)))
	headers = append([]string{"Authorization", "Bearer ann", "User-Agent", "hf_hub/2.10.0", "X-Amzn-Trace-Id", "1", "Content-Type", "application/json"}, headers...)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	return req
}

func (c copier) lookUp(at string, paths ...string) {
	c.T.Helper()
	c.do(200, "POST", at, string(must.Get(json.Marshal(map[string]any{"paths": paths}))))
}

// adding uploads a file to the bucket, and returns the line of a batch that adds it.
func (c copier) adding(path, content string) string {
	f := must.Get(c.PutBytes(c.T.Context(), c.bucket, []byte(content)))[0]
	return fmt.Sprintf(`{"type":"addFile","path":%q,"xetHash":"%s"}`+"\n", path, f.Hash)
}

func (c copier) save(path, content string) {
	c.Want(200, "ann", "POST "+bucket+"/batch", c.adding(path, content))
}

func TestACopyToARepositoryHasOneCommitOfItsSource(t *testing.T) {
	for _, fromBucket := range []bool{false, true} {
		t.Run(fmt.Sprint("from a bucket: ", fromBucket), func(t *testing.T) {
			c := newCopier(t)
			tree, info, file := hubtest.Model+"/tree/main?recursive=1", hubtest.Model+"/paths-info/main", "/ann/model/resolve/main/"
			save := func(path, content string) { c.CommitLines(writing(content, path)) }
			if fromBucket {
				tree, info, file, save = bucket+"/tree", bucket+"/paths-info", "/buckets/ann/runs/resolve/", c.save
			}
			fetchAndCommit := func(status int, state string) {
				t.Helper()
				c.do(200, "GET", file+"state", "")
				c.do(status, "POST", release+"/commit/main", hubtest.Header+writing(state, "state"))
			}
			save("state", "1")
			save("weights", "1")

			c.lookUp(info, "state", "weights")
			save("log", "this is not copied")
			fetchAndCommit(200, "1")

			c.lookUp(info, "state", "weights")
			save("state", "2")
			fetchAndCommit(412, "2")
			c.lookUp(info, "state", "weights")
			fetchAndCommit(200, "2")

			// The listing has chosen the paths, so their lookup must find the same commit.
			c.do(200, "GET", tree, "")
			save("state", "3")
			c.lookUp(info, "log", "state", "weights")
			fetchAndCommit(412, "3")

			// An upload of what was read after a listing is no copy, and one file is no mix.
			c.do(200, "GET", tree, "")
			save("state", "4")
			c.do(200, "POST", release+"/preupload/main", `{"files":[{"path":"state","size":1}]}`)
			fetchAndCommit(200, "4")
			c.lookUp(info, "state")
			save("state", "5")
			fetchAndCommit(200, "5")
		})
	}
}

func TestACopyToABucketHasOneCommitOfItsSource(t *testing.T) {
	c := newCopier(t)
	weights := fmt.Sprintf(`{"type":"copyFile","path":"w","xetHash":"%s","sourceRepoType":"model","sourceRepoId":"ann/model"}`, c.setLarge(1, "w").Hash)
	for i, try := range []struct {
		moves  bool
		copies string
		status int
	}{{true, weights, 412}, {false, weights, 204}, {true, "", 204}, {true, c.adding("small", "file"), 412}, {false, c.adding("small", "file"), 204}} {
		state := fmt.Sprint(i)
		c.CommitLines(writing(state, "state"))
		c.do(200, "GET", hubtest.Model+"/tree/main?recursive=1", "")
		if try.moves {
			state += " and later"
			c.CommitLines(writing(state, "state"))
		}
		c.do(200, "HEAD", "/ann/model/resolve/main/state", "", hubtest.Downloading...)
		c.do(try.status, "POST", bucket+"/batch", c.adding("state", state)+try.copies)
	}
}

func TestHalfAnUploadIsNotCopiedToABucket(t *testing.T) {
	c := newCopier(t)
	c.do(200, "POST", hubtest.Model+"/preupload/main", `{"files":[{"path":"a","size":1},{"path":"b","size":1},{"path":"c","size":1}]}`)
	for _, part := range []struct {
		lines  string
		status int
	}{{writing("A", "a") + writing("B", "b"), 412}, {writing("C", "c"), 204}} {
		c.do(200, "POST", hubtest.Model+"/commit/main", hubtest.Header+part.lines)
		c.do(200, "GET", hubtest.Model+"/tree/main?recursive=1", "")
		c.do(part.status, "POST", bucket+"/batch", c.adding("a", "A")+c.adding("b", "B"))
	}
}

func TestACommitDoesNotLackACopyThatWasEqual(t *testing.T) {
	for name, between := range map[string]struct {
		lines  string
		status int
	}{
		"the target is replaced":   {writing("other", "best/base"), 412},
		"the target is deleted":    {deletion("best/base"), 412},
		"an equal file is deleted": {deletion("step/base"), 200},
		"another file changes":     {writing("other", "log"), 200},
		"the other target changes": {writing("other", "best/adapter"), 200},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCopier(t)
			c.CommitLines(writing("base", "step/base", "best/base"), writing("new", "step/adapter"), writing("old", "best/adapter"))
			c.lookUp(hubtest.Model+"/paths-info/main", "best/base", "best/adapter")
			c.lookUp(hubtest.Model+"/paths-info/main", "step/base", "step/adapter")
			c.CommitLines(between.lines)
			c.do(between.status, "POST", hubtest.Model+"/commit/main", hubtest.Header+writing("new", "best/adapter"))
			c.do(200, "POST", hubtest.Model+"/commit/main", hubtest.Header+writing("next", "log"))
		})
	}
}

func TestLookupsThatAreNoCopyRefuseNoCommit(t *testing.T) {
	for _, second := range [][]string{{"a", "b"}, {"c", "d"}} {
		t.Run(second[0], func(t *testing.T) {
			c := newCopier(t)
			c.CommitLines(writing("equal", "a", "c"), writing("b", "b"), writing("d", "d", "old"))
			c.lookUp(hubtest.Model+"/paths-info/main", "a", "b")
			c.lookUp(hubtest.Model+"/paths-info/main", second...)
			c.CommitLines(writing("other", "a"))
			c.do(200, "POST", hubtest.Model+"/commit/main", hubtest.Header+deletion("old"))
		})
	}
}

func TestACopyWithAnEqualTargetLandsOnABusyBranch(t *testing.T) {
	c := newCopier(t)
	c.CommitLines(writing("base", "step/base", "best/base"), writing("new", "step/adapter"))
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for writer := range 8 {
		writers.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				_, _ = c.Send("ann", "POST "+hubtest.Model+"/commit/main", hubtest.Header+writing(fmt.Sprint(i), fmt.Sprint("log", writer)))
			}
		})
	}
	for i := range 10 {
		c.lookUp(hubtest.Model+"/paths-info/main", "best/base", fmt.Sprint("best/", i))
		c.lookUp(hubtest.Model+"/paths-info/main", "step/base", "step/adapter")
		c.do(200, "POST", hubtest.Model+"/commit/main", hubtest.Header+writing("new", fmt.Sprint("best/", i)))
	}
}

func TestARepeatedBatchUndoesNothingHoweverManyCameBetween(t *testing.T) {
	c := newCopier(t)
	const removal = `{"type":"deleteFile","path":"best"}`
	c.save("best", "old")

	c.do(204, "POST", bucket+"/batch", `{"type":"deleteFile","path":"other"}`) // This shows that the process follows redirects.

	// The process hears the redirect, and misses the answer.
	first := must.Get((&http.Client{Jar: c.client.Jar, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}).
		Do(c.request("POST", bucket+"/batch", removal)))
	first.Body.Close()
	second := c.request("POST", bucket+"/batch"+first.Header.Get("Location"), removal)
	for _, cookie := range c.client.Jar.Cookies(must.Get(url.Parse(c.URL + bucket))) {
		second.AddCookie(cookie)
	}
	must.Get(http.DefaultClient.Do(second)).Body.Close()
	c.Want(404, "ann", "GET /buckets/ann/runs/resolve/best", "")

	others := func() {
		for i := range 80 {
			c.do(204, "POST", bucket+"/batch", fmt.Sprintf(`{"type":"deleteFile","path":"%d"}`, i))
		}
	}
	others()
	c.save("best", "new")
	c.do(412, "POST", bucket+"/batch", removal)
	others()
	c.do(204, "POST", bucket+"/batch", removal) // It has been told, so this one is meant.
}

func TestBatchesPushOutNoStepOfAnUpload(t *testing.T) {
	c := newCopier(t)
	c.do(200, "POST", hubtest.Model+"/preupload/main", `{"files":[{"path":"w","size":1}]}`)
	cookies := func() string { return fmt.Sprint(c.client.Jar.Cookies(must.Get(url.Parse(c.URL + hubtest.Model)))) }
	before := cookies()
	for i := range 100 {
		c.do(204, "POST", bucket+"/batch", fmt.Sprintf(`{"type":"deleteFile","path":"%d"}`, i))
	}
	if after := cookies(); after != before || !strings.Contains(before, "gr_up_") {
		t.Errorf("the upload's commit had the cookies %s, and now has %s", before, after)
	}
}

func TestNoReadGoesOnAcrossALoss(t *testing.T) {
	c := newCopier(t)
	c.setLarge(1, "weights")
	c.save("weights", "the only version that the catalog knows")
	for i, file := range []string{"/ann/model/resolve/main/weights", "/buckets/ann/runs/resolve/weights"} {
		if i == 0 {
			c.Want(206, "ann", "GET "+file, "", "Range", "bytes=5-")
			ingesttest.Do(c.Rig, freshness.NoteLoss{})
		}
		c.Want(412, "ann", "GET "+file, "", "Range", "bytes=5-")
		c.Want(412, "ann", "GET "+file, "", "Range", "bytes=5-9")
		c.Want(200, "ann", "HEAD "+file, "")
		c.Want(206, "ann", "GET "+file, "", "Range", "bytes=5-9")
	}
}

// A program that has part of a lost version may send a GET only to learn the size.
func TestNoGetLetsADownloadResumeAcrossALoss(t *testing.T) {
	c := newCopier(t)
	ingesttest.Do(c.Rig, freshness.NoteLoss{})
	for version := range 2 {
		c.setLarge(byte(version), "weights")
		c.save("weights", fmt.Sprint("the version ", version))
		for _, file := range []string{"/ann/model/resolve/main/weights", "/buckets/ann/runs/resolve/weights"} {
			c.Want(200, "ann", "HEAD "+file, "")
			c.Want(412, "ann", "GET "+file, "", "Range", "bytes=5-")
			tag := c.Want(200, "ann", "GET "+file, "").Header.Get("ETag")
			c.Want(206, "ann", "GET "+file, "", "Range", "bytes=0-")
			c.Want(412, "ann", "GET "+file, "", "Range", "bytes=5-")
			c.Want(206, "ann", "GET "+file, "", "Range", "bytes=5-", "If-Range", tag)
		}
	}
}

func TestAProbeOfABucketsFileLeadsToOneVersion(t *testing.T) {
	c := newCopier(t)
	const file = "/buckets/ann/runs/resolve/latest"
	c.save("latest", "first")
	c.save("latest", "second")
	probe := c.Want(206, "ann", "GET "+file, "", "Range", "bytes=0-0", "Accept", "application/vnd.xet-fileinfo+json, */*")
	pinned := "GET " + probe.Request.URL.RequestURI()
	for _, change := range []string{c.adding("latest", "the third"), `{"type":"deleteFile","path":"latest"}`} {
		c.Want(200, "ann", "POST "+bucket+"/batch", change)
		if got := c.Want(206, "ann", pinned, "", "Range", "bytes=3-5").Body; got != "ond" {
			t.Errorf("the rest is %q", got)
		}
	}
	c.Want(400, "ann", "GET "+file+"?version=1", "")
	c.Want(412, "ann", "GET "+file+"?version="+catalog.SHA256{1}.String(), "")
	c.Want(200, "ann", "PUT "+bucket+"/settings", `{"private":false}`)
	c.Want(412, "ann", pinned, "")
}

func TestUploadsToABucketAreNoCopyAfterACommitOrAListingOfTheBucket(t *testing.T) {
	for name, between := range map[string]func(c copier){
		"a commit":  func(c copier) { c.do(200, "POST", release+"/commit/main", hubtest.Header+writing("own", "log")) },
		"a listing": func(c copier) { c.do(200, "GET", bucket+"/tree", "") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCopier(t)
			weights := fmt.Sprintf(`{"type":"copyFile","path":"w","xetHash":"%s","sourceRepoType":"model","sourceRepoId":"ann/model"}`, c.setLarge(1, "w").Hash)
			c.do(200, "GET", hubtest.Model+"/tree/main?recursive=1", "")
			c.CommitLines(writing("newer", "state"))
			c.do(200, "HEAD", "/ann/model/resolve/main/state", "", hubtest.Downloading...)
			between(c)
			c.do(204, "POST", bucket+"/batch", c.adding("state", "newer")+c.adding("other", "file"))
			c.do(412, "POST", bucket+"/batch", c.adding("state", "newer")+weights) // That request may have been another thread's.
		})
	}
}

func TestALookupGoesOnWithAFullOneOnlyUntilTheProcessCommits(t *testing.T) {
	c := newCopier(t)
	full := []string{"state"}
	for i := range 499 {
		full = append(full, fmt.Sprint(i))
	}
	copyNewer := func(status int, state string) {
		t.Helper()
		c.CommitLines(writing(state, "state"))
		c.lookUp(hubtest.Model+"/paths-info/main", full...)
		c.do(status, "POST", release+"/commit/main", hubtest.Header+writing(state, "state"))
	}
	copyNewer(200, "1")
	copyNewer(200, "2")
	c.lookUp(hubtest.Model+"/paths-info/main", full...)
	copyNewer(412, "3")
}
