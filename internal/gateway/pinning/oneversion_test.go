package pinning_test

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/branching"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/pinning"
	"granary/internal/must"
)

func (r *rig) squash() {
	r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/main", `{"message":"squash"}`)
}

// HfFileSystem keeps the size from a listing, whatever else its process has seen since.
func TestNoBlockEndsAtASizeThatTheProcessMayHaveListed(t *testing.T) {
	for name, meanwhile := range map[string]func(process){
		"it reads the file whole":  func(p process) { p.ask(200, "GET"+weights, hubtest.Reading) },
		"it reads the header":      func(p process) { p.ask(206, "GET"+weights, hubtest.Reading, "Range", pinning.SafetensorsProbe) },
		"it lists the folder":      func(p process) { p.open() },
		"it reads the first block": func(p process) { p.open().readRange(206, 0, 300) },
		"the history is squashed":  func(p process) { p.squash(); p.open() },
		"it goes to many other branches": func(p process) {
			for _, branch := range manyNames(pinning.MaxFirst) {
				p.Want(200, "ann", "POST "+hubtest.Model+"/branch/"+branch, "")
				p.ask(200, "GET "+hubtest.Model+"/tree/"+branch, hubtest.Reading)
			}
			p.open().readRange(206, 0, 300)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newOldRig(t)
			r.resize(500, 1000)
			p := r.process().open()
			r.Control.Behind.Store(0)
			r.resize(2000, 3000)
			meanwhile(p)
			p.readRange(412, 300, 1000)
			p.open().readRange(206, 300, 1000)
			p.readRange(206, 300, 500)
		})
	}
}

func TestAStreamIsNotResumedOnceItsProcessHasStreamedAnotherVersion(t *testing.T) {
	for name, look := range map[string]func(process){
		"a block":    func(p process) { p.open().readPart(206) },
		"its header": func(p process) { p.ask(206, "GET"+weights, hubtest.Reading, "Range", pinning.SafetensorsProbe) },
		"all of it":  func(p process) { p.ask(200, "GET"+weights, hubtest.Reading) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.setLarge(1, "weights")
			r.setLarge(2, "weights")
			p := r.process()
			p.ask(200, "GET"+weights, hubtest.Reading)
			p.ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=5-")
			r.setLarge(3, "weights")
			look(p)
			for range 2 {
				p.ask(412, "GET"+weights, hubtest.Reading, "Range", "bytes=5-")
				p.open().readPart(206)
			}
		})
	}
}

func TestAnOpenFileIsNotForgottenAmongManyOthers(t *testing.T) {
	r, others := newRig(t), manyNames(4*pinning.MaxRead)
	r.setLarge(1, append(others, "weights")...)
	p := r.process().open()
	p.readPart(206)
	for _, name := range others {
		p.ask(206, "GET /ann/model/resolve/main/"+name, hubtest.Reading, "Range", "bytes=1-2")
	}
	r.setLarge(2, "weights", "new")
	p.open().ask(206, "GET /ann/model/resolve/main/new", hubtest.Reading, "Range", "bytes=1-2")
	p.readPart(412)
	p.open().readPart(206)
}

func TestAnyNumberOfThreadsLeaveFewCookies(t *testing.T) {
	r, names := newRig(t), manyNames(4*pinning.MaxRead)
	r.setLarge(1, names...)
	p, hub := r.process(), must.Get(url.Parse(r.URL))
	for _, name := range names { // each is sent before any answer has come
		p.jar.SetCookies(hub, r.process().ask(206, "GET /ann/model/resolve/main/"+name, hubtest.Reading, "Range", "bytes=1-2").Cookies())
	}
	if n := len(p.jar.Cookies(hub)); n > pinning.MaxRead+1 {
		t.Errorf("the client has %d cookies", n)
	}
}

func TestAnAnswerForANewVersionDoesNotOverwriteOneThatIsOnItsWay(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	p := r.process()
	slow := r.process().ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=1-2")
	r.setLarge(2, "weights")
	fast := r.process().open().ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=1-2")
	p.open().jar.SetCookies(must.Get(url.Parse(r.URL)), append(slow.Cookies(), fast.Cookies()...))
	p.readPart(412)
}

func TestABrowserGetsNoCookieForAnImage(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	if got := r.Want(200, "", "GET"+weights, "", "Cookie", api.SessionCookie+"=ann").Cookies(); len(got) > 0 {
		t.Errorf("it got %v", got)
	}
}

func TestAPartIsRefusedWhereTheHistoryCannotShowThatTheFileReplacedNone(t *testing.T) {
	remove := hubtest.Line("deletedFile", map[string]any{"path": "weights"})
	for name, replace := range map[string]func(*rig){
		"replace, squash":     func(r *rig) { r.resize(2000); r.squash() },
		"delete, squash, add": func(r *rig) { r.CommitLines(remove); r.squash(); r.resize(2000) },
		"a long absence": func(r *rig) {
			r.CommitLines(remove)
			for i := range 110 {
				r.CommitLines(hubtest.File("other", fmt.Append(nil, i)))
			}
			r.resize(2000)
		},
	} {
		for _, age := range []time.Duration{0, 24 * time.Hour} {
			t.Run(fmt.Sprint(name, " ", age), func(t *testing.T) {
				r := newOldRig(t)
				r.resize(1000)
				listed := r.process().open()
				r.Control.Behind.Store(int64(age))
				replace(r)
				r.process().ask(412, "GET"+weights, nil, "Range", "bytes=100-")
				r.process().ask(412, "GET"+weights, nil, "Range", "bytes=100-199")
				listed.readRange(412, 0, 1000)
				r.process().ask(200, "GET"+weights, nil)
			})
		}
	}
}

func TestSquashingAPullRequestDoesNotHideAReplacement(t *testing.T) {
	r := newOldRig(t)
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1", hubtest.Header+hubtest.File("weights", make([]byte, 1000)))
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/refs%2Fpr%2F1", hubtest.Header+hubtest.File("weights", make([]byte, 2000)))
	r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/refs%2Fpr%2F1", `{"message":"squash"}`)
	r.process().ask(412, "GET /ann/model/resolve/refs%2Fpr%2F1/weights", nil, "Range", "bytes=100-")
}

func TestSquashingAPullRequestDoesNotHideAChangeThatWasTakenBack(t *testing.T) {
	r := newOldRig(t)
	r.resize(1000)
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1", hubtest.Header+hubtest.File("weights", make([]byte, 2000)))
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/refs%2Fpr%2F1", hubtest.Header+hubtest.File("weights", make([]byte, 1000)))
	r.Want(200, "ann", "POST "+hubtest.Model+"/super-squash/refs%2Fpr%2F1", `{"message":"squash"}`)
	r.process().ask(412, "GET /ann/model/resolve/refs%2Fpr%2F1/weights", nil, "Range", "bytes=100-")
	r.process().ask(206, "GET"+weights, nil, "Range", "bytes=100-")
}

func TestSquashingAPullRequestBeforeVersion5HidesNoChange(t *testing.T) {
	const pull = "refs%2Fpr%2F1"
	for name, test := range map[string]struct {
		sizes []int // of the file in main, where zero is none, and then in each commit of the pull request
		then  string
	}{
		"replaced":              {[]int{0, 1000, 2000}, "squash"},
		"replaced and added to": {[]int{0, 1000, 2000}, "squash commit comment"},
		"taken back":            {[]int{2000, 1000, 2000}, "squash"},
		"not squashed":          {[]int{0, 2000}, "comment commit comment"},
	} {
		t.Run(name, func(t *testing.T) {
			base := ingesttest.NewAt(t, catalog.V4)
			base.Control.Behind.Store(int64(24 * time.Hour))
			r := serve(base)
			r.Ann = r.User("ann")
			commit := func(to, path string, size int) {
				r.Want(200, "ann", "POST "+hubtest.Model+"/commit/"+to, hubtest.Header+hubtest.File(path, make([]byte, size)))
			}
			list := func() process {
				p := r.process()
				p.ask(200, "GET "+hubtest.Model+"/tree/"+pull, hubtest.Reading)
				return p
			}
			if test.sizes[0] != 0 {
				commit("main", "weights", test.sizes[0])
			}
			commit("main?create_pr=1", "weights", test.sizes[1])
			listed := list()
			for _, size := range test.sizes[2:] {
				commit(pull, "weights", size)
			}
			want := 206
			for step := range strings.FieldsSeq(test.then) {
				switch step {
				case "squash":
					ingesttest.Do(r.Rig, branching.Squash{User: r.Ann.User, Repo: r.Ann.Repo, Branch: "refs/pr/1", Summary: "squash"})
					want = 412
				case "commit":
					commit(pull, "other", 10)
				case "comment":
					r.Want(200, "ann", "POST "+hubtest.Model+"/discussions/1/comment", `{"comment":"Good."}`)
				}
			}
			const get = "GET /ann/model/resolve/" + pull + "/weights"
			ingesttest.Do(r.Rig, catalog.RaiseVersion{To: catalog.V5})
			r.process().ask(want, get, nil, "Range", "bytes=100-")
			r.process().ask(200, get, nil)
			list().ask(206, get, hubtest.Reading, "Range", "bytes=0-999")
			listed.ask(want, get, hubtest.Reading, "Range", "bytes=0-999")
		})
	}
}

func TestAFileThatAPullRequestAddsHasReplacedNone(t *testing.T) {
	r := newRig(t)
	r.Want(200, "ann", "POST "+hubtest.Model+"/commit/main?create_pr=1", hubtest.Header+hubtest.File("weights", make([]byte, 1000)))
	for _, part := range []string{"bytes=100-", "bytes=-8", "bytes=100-199"} {
		r.process().ask(206, "GET /ann/model/resolve/refs%2Fpr%2F1/weights", nil, "Range", part)
	}
}
