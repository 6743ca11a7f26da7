package hub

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
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/must"
)

// The headers of each kind of request from the stock client, as name and value in turn.
var (
	oldClient       = []string{"User-Agent", "hf_hub/0.36.2"}
	reading         = []string{"User-Agent", "hf_hub/1.32.0", "X-Amzn-Trace-Id", "1"}
	downloading     = []string{"User-Agent", "hf_hub/1.32.0", "X-Hf-Download-Counter", "1"}
	withXetOff      = []string{"User-Agent", "hf_hub/2.9.0", "X-Hf-Download-Counter", "1"}
	withXetAccepted = append([]string{"Accept", "application/vnd.xet-fileinfo+json"}, withXetOff...)
)

const weights = " /ann/model/resolve/main/weights"

// process is one of ann's, with its cookies.
type process struct {
	*rig
	jar http.CookieJar
}

func (r *rig) process() process { return process{r, must.Get(cookiejar.New(nil))} }

func (p process) ask(status int, request string, kind []string, headers ...string) answer {
	p.T.Helper()
	target := must.Get(url.Parse(p.url + strings.Fields(request)[1]))
	var cookies []string
	for _, cookie := range p.jar.Cookies(target) {
		cookies = append(cookies, cookie.String())
	}
	a := p.want(status, "ann", request, "", append(append(headers, "Cookie", strings.Join(cookies, "; ")), kind...)...)
	p.jar.SetCookies(target, a.Cookies())
	return a
}

func (p process) isOfferedXet(request string, kind []string) bool {
	p.T.Helper()
	h := p.ask(200, request, kind).Header
	pinned := p.url + strings.Replace(strings.Fields(request)[1], "/main/", "/"+p.head()+"/", 1)
	if (h.Get("X-Xet-Hash") != "") == (h.Get("Location") == pinned) {
		p.T.Errorf("%s needs either Xet headers or the Location %s: %v", request, pinned, h)
	}
	return h.Get("X-Xet-Hash") != ""
}

// setLarge commits one large file under each of the names.
func (r *rig) setLarge(seed byte, names ...string) files.Located {
	f := r.Push(r.ann, ingesttest.Noise(seed, 200_000))
	var lines []string
	for _, name := range names {
		lines = append(lines, line("lfsFile", object{"path": name, "oid": f.SHA256.String(), "algo": "sha256"}))
	}
	r.commit(lines...)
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
	r.commit(file("a/resolve/b c", []byte("small")))
	for _, c := range []struct {
		kind []string
		xet  bool
	}{{nil, true}, {reading, true}, {downloading, true}, {withXetAccepted, true}, {withXetOff, false}, {oldClient, false}} {
		if r.process().isOfferedXet("HEAD"+weights, c.kind) != c.xet {
			t.Errorf("%q should be offered Xet: %t", c.kind, c.xet)
		}
		if h := r.process().ask(200, "HEAD /ann/model/resolve/"+r.head()+"/weights", c.kind).Header; h.Get("X-Xet-Hash") == "" {
			t.Errorf("%q is not offered Xet by commit id", c.kind)
		}
	}
	r.process().isOfferedXet("HEAD /ann/model/resolve/main/a/resolve/b%20c", downloading)
}

func TestADownloadsGetNeedsTheVersionOfItsHead(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	p := r.process()
	p.ask(412, "GET"+weights, downloading)
	p.ask(200, "HEAD"+weights, downloading)
	r.commit(file("other", nil))
	p.ask(206, "GET"+weights, downloading, "Range", "bytes=5-")

	r.setLarge(2, "weights")
	if p.isOfferedXet("HEAD"+weights, downloading) {
		t.Error("a second version was offered while the first one's GET may still come")
	}
	p.ask(412, "GET"+weights, downloading)

	p.ask(200, "GET "+model+"/xet-read-token/main", downloading)
	if !p.isOfferedXet("HEAD"+weights, downloading) {
		t.Error("a process that uses Xet is denied it")
	}
	r.setLarge(1, "weights")
	p.ask(412, "GET"+weights, downloading)
}

func TestRangedReadsStayWithOneVersion(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	p := r.process()
	p.ask(412, "GET"+weights, oldClient, "Range", "bytes=5-")
	p.ask(200, "GET"+weights, reading)
	p.ask(206, "GET"+weights, reading, "Range", "bytes=5-")

	r.commit(file("weights", []byte("x")))
	p.ask(412, "GET"+weights, reading, "Range", "bytes=5-") // a 416 would pass for the end of the file
	p.ask(200, "GET"+weights, reading)
	p.ask(412, "GET"+weights, reading, "Range", "bytes=0-0")
	p.ask(200, "GET "+model+"/tree/main", reading)
	p.ask(206, "GET"+weights, reading, "Range", "bytes=0-0")

	r.setLarge(2, "weights")
	p.ask(206, "GET"+weights, reading, "Range", safetensorsProbe)
	p.ask(206, "GET"+weights, reading, "Range", "bytes=8-150000")
}

func TestCookiesStayFew(t *testing.T) {
	r := newRig(t)
	names := manyNames(2 * maxRead)
	r.setLarge(1, names...)
	p := r.process()
	for _, name := range names {
		p.isOfferedXet("HEAD /ann/model/resolve/main/"+name, downloading)
		p.ask(206, "GET /ann/model/resolve/main/"+name, reading, "Range", "bytes=0-1")
	}
	if n := len(p.jar.Cookies(must.Get(url.Parse(r.url + weights[1:])))); n != maxOffered+maxRead {
		t.Errorf("the client has %d cookies", n)
	}
	p.ask(200, "GET /ann/model/resolve/main/"+names[0], downloading)
	p.ask(206, "GET /ann/model/resolve/main/"+names[len(names)-1], reading, "Range", "bytes=2-")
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
	p, hub := r.process(), must.Get(url.Parse(r.url))
	atOnce := func(status int, names []string, request func(name string) string) {
		before := p.jar.Cookies(hub)
		for _, name := range names {
			thread := r.process()
			thread.jar.SetCookies(hub, before)
			a := thread.ask(status, request(name), reading, "Range", "bytes=1-2")
			if n := len(slices.Concat(slices.Collect(maps.Values(a.Header))...)); n > mostHeaders {
				t.Fatalf("the answer to %s has %d headers", request(name), n)
			}
			p.jar.SetCookies(hub, a.Cookies())
		}
	}
	for some := range slices.Chunk(names, threads) {
		atOnce(200, some, func(name string) string { return "GET " + model + "/tree/main/" + path.Dir(name) })
		atOnce(206, some, func(name string) string { return "GET /ann/model/resolve/main/" + name })
	}
	if n := len(p.jar.Cookies(hub)); n > 2*maxListed+maxRead+threads {
		t.Errorf("the client has %d cookies", n)
	}

	r.setLarge(2, names...)
	p.ask(412, "GET /ann/model/resolve/main/"+names[0], reading, "Range", "bytes=1-2")
	p.ask(200, "GET "+model, reading)
	p.ask(200, "GET "+model+"/tree/main?recursive=true", reading)
	atOnce(206, names, func(name string) string { return "GET /ann/model/resolve/main/" + name })
}

func TestConditionalRequests(t *testing.T) {
	r := newRig(t)
	tag := `"` + r.setLarge(1, "weights").SHA256.String() + `"`
	r.want(206, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Range", tag)
	r.want(206, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Match", `"other", `+tag)
	r.want(200, "ann", "GET"+weights, "", "If-Match", "*")
	r.want(412, "ann", "GET"+weights, "", "If-Match", "W/"+tag)
	r.want(304, "ann", "GET"+weights, "", "If-None-Match", `"other", W/`+tag)
	r.setLarge(2, "weights")
	r.want(200, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Range", tag)
	r.want(412, "ann", "GET"+weights, "", "Range", "bytes=1-", "If-Match", tag)
}

func TestAPartOfAJustReplacedFileNeedsAListingOfIt(t *testing.T) {
	r := newRig(t)
	read := func(p process, status int, name string) {
		t.Helper()
		p.ask(status, "GET /ann/model/resolve/main/"+name, reading, "Range", "bytes=100-199")
	}
	r.setLarge(1, "a/replaced", "a/same", "a/returned", "b/other")
	early := r.process()
	early.ask(200, "GET "+model+"/tree/main/a", reading)
	r.commit(line("deletedFile", object{"path": "a/returned"}))
	r.setLarge(2, "a/replaced", "a/returned", "a/new")

	for name, status := range map[string]int{"a/replaced": 412, "a/returned": 412, "a/same": 206, "a/new": 206} {
		read(r.process(), status, name)
		read(early, status, name)
	}
	for listing, status := range map[string]int{"/a": 206, "?recursive=true": 206, "/b": 412, "": 412} {
		p := r.process()
		p.ask(200, "GET "+model, reading)
		p.ask(200, "GET "+model+"/tree/main"+listing, reading)
		read(p, status, "a/replaced")
	}
	unrelated := r.process()
	unrelated.listRepoFiles()
	read(unrelated, 412, "a/replaced")
	r.process().ask(200, "GET /ann/model/resolve/main/a/replaced", reading)
	r.want(200, "ann", "POST "+model+"/super-squash/main", `{"message":"squash"}`)
	read(r.process(), 412, "a/replaced")
}

func TestAWalkOverManyFoldersCanReadThemAll(t *testing.T) {
	r := newRig(t)
	folders := manyNames(3 * maxListed)
	var names []string
	for _, folder := range folders {
		names = append(names, folder+"/w")
	}
	r.setLarge(1, names...)
	r.setLarge(2, names...)
	p := r.process()
	for _, folder := range folders {
		p.ask(200, "GET "+model+"/tree/main/"+folder, reading)
	}
	if n := len(p.jar.Cookies(must.Get(url.Parse(r.url)))); n > maxListed {
		t.Errorf("the client has %d cookies", n)
	}
	for _, name := range names {
		p.ask(206, "GET /ann/model/resolve/main/"+name, reading, "Range", "bytes=1-2")
	}
}

func TestAPartNeedsAListingSinceItsNamesWereReassigned(t *testing.T) {
	for name, requests := range map[string][][2]string{
		"a branch that is overwritten": {{"POST " + model + "/branch/b", `{"startingPoint":"main","overwrite":true}`}},
		"a tag in a branch's place":    {{"DELETE " + model + "/branch/b"}, {"POST " + model + "/tag/main", `{"tag":"b"}`}},
		"a repository in another's place": {
			{"POST /api/repos/move", `{"fromRepo":"ann/model","toRepo":"ann/old"}`},
			{"POST /api/models/ann/old/duplicate", `{"repository":"ann/model"}`},
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, part := newRig(t), "GET /ann/model/resolve/b/weights"
			r.setLarge(1, "weights")
			r.want(200, "ann", "POST "+model+"/branch/b", "")
			r.process().ask(206, part, reading, "Range", "bytes=1-2")
			p := r.process()
			p.ask(200, "GET "+model+"/tree/b", reading)
			for _, request := range requests {
				r.want(200, "ann", request[0], request[1])
			}
			p.ask(412, part, reading, "Range", "bytes=1-2")
			p.ask(200, "GET "+model+"/tree/b", reading)
			p.ask(206, part, reading, "Range", "bytes=1-2")
		})
	}
}

func TestAFileThatWasReplacedAWhileAgoNeedsNoCookie(t *testing.T) {
	base := ingesttest.New(t)
	base.Control.Behind.Store(int64(justReplaced + time.Minute))
	r := serve(base)
	r.ann = r.User("ann")
	r.setLarge(1, "weights")
	r.setLarge(2, "weights")
	r.want(200, "ann", "POST "+model+"/branch/main", `{"startingPoint":"main","overwrite":true}`)
	base.Control.Behind.Store(0)
	r.commit(file("other", nil))
	r.process().ask(206, "GET"+weights, reading, "Range", "bytes=1-2")
}

// open sends what a new HfFileSystem does before it reads a file of the root folder.
func (p process) open() process {
	p.ask(200, "GET "+model, reading)
	p.ask(200, "GET "+model+"/tree/main", reading)
	return p
}

func (p process) listRepoFiles() { p.ask(200, "GET "+model+"/tree/main?recursive=True", reading) }

func (p process) readPart(status int) {
	p.T.Helper()
	p.ask(status, "GET"+weights, reading, "Range", "bytes=100-199")
}

func TestAFileThatWasReadInPartGoesOnOnlyAfterARefusal(t *testing.T) {
	r := newRig(t)
	r.setLarge(0, "weights")
	for i, meanwhile := range []func(process){
		process.listRepoFiles,
		func(p process) { p.open() },
		func(p process) { p.open().ask(200, "GET"+weights, reading) },
		func(p process) { p.ask(206, "GET"+weights, reading, "Range", safetensorsProbe) },
	} {
		p := r.process().open()
		for turn := range 2 { // a refusal counts only for the change that caused it
			p.readPart(206)
			p.ask(200, "GET"+weights, reading)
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
		p.open().ask(206, "GET"+weights, reading, "Range", "bytes=0-199999")
	}
	for seed := range byte(2) {
		r.setLarge(2+seed, "weights")
		p.ask(206, "GET"+weights, reading, "Range", safetensorsProbe)
		p.ask(206, "GET"+weights, reading, "Range", "bytes=8-150000")
	}
}

func TestAForkedWorkerIsRefusedForAsLongAsItsParentIsOutOfDate(t *testing.T) {
	for name, replace := range map[string]func(*rig){
		"by a commit": func(r *rig) { r.setLarge(3, "weights", "new") },
		"before a squash": func(r *rig) {
			r.commit(file("weights", make([]byte, 1000)))
			r.want(200, "ann", "POST "+model+"/super-squash/main", `{"message":"squash"}`)
		},
		"with its branch": func(r *rig) {
			r.want(200, "ann", "POST "+model+"/branch/main", `{"startingPoint":"first","overwrite":true}`)
		},
	} {
		t.Run(name, func(t *testing.T) {
			base := ingesttest.New(t)
			base.Control.Behind.Store(int64(24 * time.Hour))
			r := serve(base)
			r.ann = r.User("ann")
			r.setLarge(1, "weights")
			r.want(200, "ann", "POST "+model+"/branch/first", "")
			r.setLarge(2, "weights")
			parent, idle := r.process().open(), r.process().open()
			r.process().readPart(206)

			replace(r)
			parent.listRepoFiles()
			parent.ask(200, "GET "+model+"/tree/main", reading)
			elsewhere := serve(base.Gateway("other"))
			worker := elsewhere.process()
			worker.readPart(412)
			worker.listRepoFiles()
			worker.readPart(412)
			elsewhere.process().ask(206, "GET"+weights, nil, "Range", "bytes=100-199")
			elsewhere.process().ask(206, "GET"+weights, reading, "Range", safetensorsProbe)
			if name == "by a commit" {
				elsewhere.process().ask(206, "GET /ann/model/resolve/main/new", reading, "Range", "bytes=100-199")
			}

			parent.open()
			elsewhere.process().readPart(206)
			idle.readPart(412) // its own cookie is older than the token's listing
		})
	}
}
