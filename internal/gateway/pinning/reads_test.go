package pinning_test

import (
	"fmt"
	"maps"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/files"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/pinning"
	"granary/internal/must"
)

const weights = " /ann/model/resolve/main/weights"

// process is one of ann's, with its cookies.
type process struct {
	*rig
	jar http.CookieJar
}

func (r *rig) process() process { return process{r, must.Get(cookiejar.New(nil))} }

func (p process) ask(status int, request string, kind []string, headers ...string) hubtest.Answer {
	p.T.Helper()
	target := must.Get(url.Parse(p.URL + strings.Fields(request)[1]))
	var cookies []string
	for _, cookie := range p.jar.Cookies(target) {
		cookies = append(cookies, cookie.String())
	}
	a := p.Want(status, "ann", request, "", append(append(headers, "Cookie", strings.Join(cookies, "; ")), kind...)...)
	p.jar.SetCookies(target, a.Cookies())
	return a
}

func (p process) isOfferedXet(request string, kind []string) bool {
	p.T.Helper()
	h := p.ask(200, request, kind).Header
	pinned := p.URL + strings.Replace(strings.Fields(request)[1], "/main/", "/"+p.Head()+"/", 1)
	if (h.Get("X-Xet-Hash") != "") == (h.Get("Location") == pinned) {
		p.T.Errorf("%s needs either Xet headers or the Location %s: %v", request, pinned, h)
	}
	return h.Get("X-Xet-Hash") != ""
}

// setLarge commits one large file under each of the names.
func (r *rig) setLarge(seed byte, names ...string) files.Located {
	f := r.Push(r.Ann, ingesttest.Noise(seed, 200_000))
	var lines []string
	for _, name := range names {
		lines = append(lines, hubtest.Line("lfsFile", map[string]any{"path": name, "oid": f.SHA256.String(), "algo": "sha256"}))
	}
	r.CommitLines(lines...)
	return f
}

func manyNames(n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint("weights", i))
	}
	return names
}

func TestXetIsOfferedOnABranchWhereThatIsSafe(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	r.CommitLines(hubtest.File("a/resolve/b c", []byte("small")))
	for _, c := range []struct {
		kind []string
		xet  bool
	}{{nil, true}, {hubtest.Reading, true}, {hubtest.Downloading, true}, {hubtest.WithXetAccepted, true}, {hubtest.WithXetOff, false}, {hubtest.OldClient, false}} {
		if r.process().isOfferedXet("HEAD"+weights, c.kind) != c.xet {
			t.Errorf("%q should be offered Xet: %t", c.kind, c.xet)
		}
		if h := r.process().ask(200, "HEAD /ann/model/resolve/"+r.Head()+"/weights", c.kind).Header; h.Get("X-Xet-Hash") == "" {
			t.Errorf("%q is not offered Xet by commit id", c.kind)
		}
	}
	r.process().isOfferedXet("HEAD /ann/model/resolve/main/a/resolve/b%20c", hubtest.Downloading)
}

func TestADownloadsGetNeedsTheVersionOfItsHead(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	p := r.process()
	p.ask(412, "GET"+weights, hubtest.Downloading)
	p.ask(200, "HEAD"+weights, hubtest.Downloading)
	r.CommitLines(hubtest.File("other", nil))
	p.ask(206, "GET"+weights, hubtest.Downloading, "Range", "bytes=5-")

	r.setLarge(2, "weights")
	if p.isOfferedXet("HEAD"+weights, hubtest.Downloading) {
		t.Error("a second version was offered while the first one's GET may still come")
	}
	p.ask(412, "GET"+weights, hubtest.Downloading)

	p.ask(200, "GET "+hubtest.Model+"/xet-read-token/main", hubtest.Downloading)
	if !p.isOfferedXet("HEAD"+weights, hubtest.Downloading) {
		t.Error("a process that uses Xet is denied it")
	}
	r.setLarge(1, "weights")
	p.ask(412, "GET"+weights, hubtest.Downloading)
}

func TestRangedReadsStayWithOneVersion(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	p := r.process()
	p.ask(200, "GET"+weights, hubtest.Reading)
	p.ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=5-")

	r.CommitLines(hubtest.File("weights", []byte("x")))
	r.process().ask(412, "GET"+weights, hubtest.OldClient, "Range", "bytes=5-")
	p.ask(412, "GET"+weights, hubtest.Reading, "Range", "bytes=5-") // a 416 would look like the end of the file
	p.ask(200, "GET"+weights, hubtest.Reading)
	p.ask(412, "GET"+weights, hubtest.Reading, "Range", "bytes=0-0")
	p.ask(200, "GET "+hubtest.Model+"/tree/main", hubtest.Reading)
	p.ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=0-0")

	r.setLarge(2, "weights")
	p.ask(206, "GET"+weights, hubtest.Reading, "Range", pinning.SafetensorsProbe)
	p.ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=8-150000")
}

func TestCookiesStayFew(t *testing.T) {
	r := newRig(t)
	names := manyNames(2 * pinning.MaxRead)
	r.setLarge(1, names...)
	p := r.process()
	for _, name := range names {
		p.isOfferedXet("HEAD /ann/model/resolve/main/"+name, hubtest.Downloading)
		p.ask(206, "GET /ann/model/resolve/main/"+name, hubtest.Reading, "Range", "bytes=0-1")
	}
	if n := len(p.jar.Cookies(must.Get(url.Parse(r.URL + weights[1:])))); n != pinning.MaxOffered+pinning.MaxRead+1 {
		t.Errorf("the client has %d cookies", n)
	}
	p.ask(200, "GET /ann/model/resolve/main/"+names[0], hubtest.Downloading)
	p.ask(206, "GET /ann/model/resolve/main/"+names[len(names)-1], hubtest.Reading, "Range", "bytes=2-")
}

// Threads that read at once each add a cookie, and all drop the same old one.
func TestAnswersToManyThreadsFitThroughAProxy(t *testing.T) {
	const threads, rounds, mostHeaders = 128, 3, 100 // HAProxy and Python's http.client refuse more
	r := newRig(t)
	var names []string
	for _, folder := range manyNames(threads * rounds) {
		names = append(names, folder+"/w")
	}
	r.setLarge(1, names...)
	p, hub := r.process(), must.Get(url.Parse(r.URL))
	atOnce := func(status int, names []string, request func(name string) string) {
		before := p.jar.Cookies(hub)
		for _, name := range names {
			thread := r.process()
			thread.jar.SetCookies(hub, before)
			a := thread.ask(status, request(name), hubtest.Reading, "Range", "bytes=1-2")
			if n := len(slices.Concat(slices.Collect(maps.Values(a.Header))...)); n > mostHeaders {
				t.Fatalf("the answer to %s has %d headers", request(name), n)
			}
			p.jar.SetCookies(hub, a.Cookies())
		}
	}
	for some := range slices.Chunk(names, threads) {
		atOnce(200, some, func(name string) string { return "GET " + hubtest.Model + "/tree/main/" + path.Dir(name) })
		atOnce(206, some, func(name string) string { return "GET /ann/model/resolve/main/" + name })
	}
	if n := len(p.jar.Cookies(hub)); n > 2*pinning.MaxListed+pinning.MaxRead+threads {
		t.Errorf("the client has %d cookies", n)
	}

	r.setLarge(2, names...)
	p.ask(412, "GET /ann/model/resolve/main/"+names[0], hubtest.Reading, "Range", "bytes=1-2")
	p.ask(200, "GET "+hubtest.Model, hubtest.Reading)
	p.ask(200, "GET "+hubtest.Model+"/tree/main?recursive=true", hubtest.Reading)
	atOnce(206, names, func(name string) string { return "GET /ann/model/resolve/main/" + name })
}

func TestConditionalRequests(t *testing.T) {
	r := newRig(t)
	tag := `"` + r.setLarge(1, "weights").SHA256.String() + `"`
	r.Want(206, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Range", tag)
	r.Want(206, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Match", `"other", `+tag)
	r.Want(200, "ann", "GET"+weights, "", "If-Match", "*")
	r.Want(412, "ann", "GET"+weights, "", "If-Match", "W/"+tag)
	r.Want(304, "ann", "GET"+weights, "", "If-None-Match", `"other", W/`+tag)
	r.setLarge(2, "weights")
	r.Want(200, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Range", tag)
	r.Want(412, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Match", tag)
}

func TestAPartOfAJustReplacedFileNeedsAListingOfIt(t *testing.T) {
	r := newRig(t)
	read := func(p process, status int, name string) {
		t.Helper()
		p.ask(status, "GET /ann/model/resolve/main/"+name, hubtest.Reading, "Range", "bytes=100-199")
	}
	r.setLarge(1, "a/replaced", "a/same", "a/returned", "b/other")
	early := r.process()
	early.ask(200, "GET "+hubtest.Model+"/tree/main/a", hubtest.Reading)
	r.CommitLines(hubtest.Line("deletedFile", map[string]any{"path": "a/returned"}))
	r.setLarge(2, "a/replaced", "a/returned", "a/new")

	for name, status := range map[string]int{"a/replaced": 412, "a/returned": 412, "a/same": 206, "a/new": 206} {
		read(r.process(), status, name)
		read(early, status, name)
	}
	for listing, status := range map[string]int{"/a": 206, "?recursive=true": 206, "/b": 412, "": 412} {
		p := r.process()
		p.ask(200, "GET "+hubtest.Model, hubtest.Reading)
		p.ask(200, "GET "+hubtest.Model+"/tree/main"+listing, hubtest.Reading)
		read(p, status, "a/replaced")
	}
	unrelated := r.process()
	unrelated.listRepoFiles()
	read(unrelated, 412, "a/replaced")
	r.process().ask(200, "GET /ann/model/resolve/main/a/replaced", hubtest.Reading)
	r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", `{"message":"squash"}`)
	read(r.process(), 412, "a/replaced")
}

func TestAWalkOverManyFoldersCanReadThemAll(t *testing.T) {
	r := newRig(t)
	folders := manyNames(3 * pinning.MaxListed)
	var names []string
	for _, folder := range folders {
		names = append(names, folder+"/w")
	}
	r.setLarge(1, names...)
	r.setLarge(2, names...)
	p := r.process()
	for _, folder := range folders {
		p.ask(200, "GET "+hubtest.Model+"/tree/main/"+folder, hubtest.Reading)
	}
	if n := len(p.jar.Cookies(must.Get(url.Parse(r.URL)))); n > pinning.MaxListed+1 {
		t.Errorf("the client has %d cookies", n)
	}
	for _, name := range names {
		p.ask(206, "GET /ann/model/resolve/main/"+name, hubtest.Reading, "Range", "bytes=1-2")
	}
}

func TestAPartNeedsAListingSinceItsNamesWereReassigned(t *testing.T) {
	for name, requests := range map[string][][2]string{
		"a branch that is overwritten": {{"POST " + hubtest.Model + "/branch/b", `{"startingPoint":"main","overwrite":true}`}},
		"a tag in a branch's place":    {{"DELETE " + hubtest.Model + "/branch/b"}, {"POST " + hubtest.Model + "/tag/main", `{"tag":"b"}`}},
		"a repository in another's place": {
			{"POST /api/repos/move", `{"fromRepo":"ann/model","toRepo":"ann/old"}`},
			{"POST /api/models/ann/old/duplicate", `{"repository":"ann/model"}`},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, part := newRig(t), "GET /ann/model/resolve/b/weights"
			r.setLarge(1, "weights")
			r.Want(200, "ann", "POST "+hubtest.Model+"/branch/b", "")
			r.process().ask(206, part, hubtest.Reading, "Range", "bytes=1-2")
			p := r.process()
			p.ask(200, "GET "+hubtest.Model+"/tree/b", hubtest.Reading)
			for _, request := range requests {
				r.Want(200, "ann", request[0], request[1])
			}
			p.ask(412, part, hubtest.Reading, "Range", "bytes=1-2")
			p.ask(200, "GET "+hubtest.Model+"/tree/b", hubtest.Reading)
			p.ask(206, part, hubtest.Reading, "Range", "bytes=1-2")
		})
	}
}

func TestAFileThatWasReplacedAWhileAgoNeedsOnlyTheTokensListing(t *testing.T) {
	base := ingesttest.New(t)
	base.Control.Behind.Store(int64(pinning.JustReplaced + time.Minute))
	r := serve(base)
	r.Ann = r.User("ann")
	r.setLarge(1, "weights")
	r.setLarge(2, "weights")
	r.Want(200, "ann", "POST "+hubtest.Model+"/branch/main", `{"startingPoint":"main","overwrite":true}`)
	base.Control.Behind.Store(0)
	r.CommitLines(hubtest.File("other", nil))
	r.process().ask(412, "GET"+weights, hubtest.Reading, "Range", "bytes=1-2")
	r.process().open()
	r.process().ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=1-2")
}

// open sends what a new HfFileSystem does before it reads a file of the root folder.
func (p process) open() process {
	p.ask(200, "GET "+hubtest.Model, hubtest.Reading)
	p.ask(200, "GET "+hubtest.Model+"/tree/main", hubtest.Reading)
	return p
}

func (p process) listRepoFiles() {
	p.ask(200, "GET "+hubtest.Model+"/tree/main?recursive=True", hubtest.Reading)
}

func (p process) readPart(status int) {
	p.T.Helper()
	p.ask(status, "GET"+weights, hubtest.Reading, "Range", "bytes=100-199")
}

func TestAFileThatWasReadInPartGoesOnOnlyAfterARefusal(t *testing.T) {
	r := newRig(t)
	r.setLarge(0, "weights")
	for i, meanwhile := range []func(process){
		process.listRepoFiles,
		func(p process) { p.open() },
		func(p process) { p.open().ask(200, "GET"+weights, hubtest.Reading) },
		func(p process) { p.ask(206, "GET"+weights, hubtest.Reading, "Range", pinning.SafetensorsProbe) },
	} {
		p := r.process().open()
		for turn := range 2 { // a refusal counts only for the change that caused it
			p.readPart(206)
			p.ask(200, "GET"+weights, hubtest.Reading)
			r.setLarge(byte(1+2*i+turn), "weights")
			meanwhile(p)
			p.readPart(412)
			p.listRepoFiles()
			p.readPart(412)
			p.open()
		}
	}
}

func TestAFileThatWasReadWholeOrOnlyForItsHeaderCanBeReadAgain(t *testing.T) {
	r := newRig(t)
	p := r.process()
	for seed := range byte(2) {
		r.setLarge(seed, "weights")
		p.open().ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=0-199999")
	}
	for seed := range byte(2) {
		r.setLarge(2+seed, "weights")
		p.ask(206, "GET"+weights, hubtest.Reading, "Range", pinning.SafetensorsProbe)
		p.ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=8-150000")
	}
}

// replacements lists the ways in which main comes to have other weights. The branch "first" must exist.
func replacements() map[string]func(*rig) {
	return map[string]func(*rig){
		"by a commit": func(r *rig) { r.setLarge(3, "weights", "new") },
		"before a squash": func(r *rig) {
			r.CommitLines(hubtest.File("weights", make([]byte, 1000)))
			r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", `{"message":"squash"}`)
		},
		"with its branch": func(r *rig) {
			r.Want(200, "ann", "POST "+hubtest.Model+"/branch/main", `{"startingPoint":"first","overwrite":true}`)
		},
	}
}

func TestAForkedWorkerIsRefusedForAsLongAsItsParentIsOutOfDate(t *testing.T) {
	for name, replace := range replacements() {
		t.Run(name, func(t *testing.T) {
			r := newOldRig(t)
			r.setLarge(1, "weights")
			r.Want(200, "ann", "POST "+hubtest.Model+"/branch/first", "")
			r.setLarge(2, "weights")
			parent, idle := r.process().open(), r.process().open()
			r.process().readPart(206)

			replace(r)
			parent.listRepoFiles()
			parent.ask(200, "GET "+hubtest.Model+"/tree/main", hubtest.Reading)
			elsewhere := serve(r.Gateway("other"))
			worker := elsewhere.process()
			worker.readPart(412)
			worker.listRepoFiles()
			worker.readPart(412)
			elsewhere.process().ask(206, "GET"+weights, nil, "Range", "bytes=0-99")
			elsewhere.process().ask(206, "GET"+weights, hubtest.Reading, "Range", pinning.SafetensorsProbe)
			if name == "by a commit" {
				elsewhere.process().ask(206, "GET /ann/model/resolve/main/new", hubtest.Reading, "Range", "bytes=100-199")
			}

			parent.open()
			elsewhere.process().readPart(206)
			idle.readPart(412) // its own cookie is older than the token's listing
		})
	}
}
