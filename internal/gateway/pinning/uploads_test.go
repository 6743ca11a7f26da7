package pinning_test

import (
	"encoding/json"
	"fmt"
	"net/http/cookiejar"
	"net/url"
	"strings"
	"testing"

	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/pinning"
	"granary/internal/must"
)

// uploader is a process of the stock client, which its threads share.
type uploader struct {
	*rig
	jar *cookiejar.Jar
}

func (r *rig) newUploader() uploader { return uploader{r, must.Get(cookiejar.New(nil))} }

var uploadURL = must.Get(url.Parse("http://hub" + hubtest.Model + "/commit/main"))

func (u uploader) cookies() string {
	var all []string
	for _, cookie := range u.jar.Cookies(uploadURL) {
		all = append(all, cookie.String())
	}
	return strings.Join(all, "; ")
}

// post sends a request whose answer the process does not get.
func (u uploader) post(status int, path, body string) hubtest.Answer {
	u.T.Helper()
	return u.Want(status, "ann", "POST "+hubtest.Model+path, body, "User-Agent", "hf_hub/2.9.0", "Cookie", u.cookies())
}

func (u uploader) hear(a hubtest.Answer) hubtest.Answer {
	u.jar.SetCookies(uploadURL, a.Cookies())
	return a
}

func (u uploader) ask(rev string, paths ...string) hubtest.Answer {
	var files []map[string]any
	for _, path := range paths {
		files = append(files, map[string]any{"path": path, "size": 1})
	}
	return u.post(200, "/preupload/"+rev, string(must.Get(json.Marshal(map[string]any{"files": files}))))
}

func (u uploader) begin(paths ...string) { u.hear(u.ask("main", paths...)) }

func writing(content string, paths ...string) (lines string) {
	for _, path := range paths {
		lines += hubtest.File(path, []byte(content))
	}
	return lines
}

func (u uploader) send(status int, content string, paths ...string) hubtest.Answer {
	u.T.Helper()
	return u.post(status, "/commit/main", hubtest.Header+writing(content, paths...))
}

func (u uploader) upload(content string, paths ...string) {
	u.T.Helper()
	u.begin(paths...)
	u.hear(u.send(200, content, paths...))
}

// overtaken uploads A and misses the answer, which it returns. A colleague then writes B at the last path.
func (u uploader) overtaken(paths ...string) hubtest.Answer {
	u.begin(paths...)
	lost := u.send(200, "A", paths...)
	u.CommitLines(writing("B", paths[len(paths)-1]))
	return lost
}

func (u uploader) has(content, path string) {
	u.T.Helper()
	if got := u.Want(200, "ann", "GET /ann/model/resolve/main/"+path, "").Body; got != content {
		u.T.Fatalf("%s has %s, want %s", path, got, content)
	}
}

func numbered(folder string, n int) (paths []string) {
	for i := range n {
		paths = append(paths, fmt.Sprint(folder, "/", i))
	}
	return paths
}

func TestARepeatedCommitUndoesNothingWhateverHappensInBetween(t *testing.T) {
	for name, between := range map[string]func(u uploader){
		"nothing":                      func(uploader) {},
		"a squash":                     func(u uploader) { u.post(200, "/super-squash/main", "{}") },
		"a thread uploads other files": func(u uploader) { u.upload("C", "other") },
		"a thread uploads this file":   func(u uploader) { u.upload("C", "w"); u.CommitLines(writing("B", "w")) },
		"the next batches begin":       func(u uploader) { u.begin(numbered("a", 256)...); u.begin(numbered("b", 256)...) },
		"a pull request begins":        func(u uploader) { u.hear(u.ask("main?create_pr=1", "w")) },
	} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).newUploader()
			lost := u.overtaken("w")
			between(u)
			if again := u.hear(u.send(200, "A", "w")); again.Body != lost.Body {
				t.Errorf("the repeat got %s, and the commit %s", again.Body, lost.Body)
			}
			u.has("B", "w")
			u.upload("A", "w")
			u.has("A", "w")
		})
	}
}

func TestThePiecesOfARepeatedCommitUndoNothing(t *testing.T) {
	u, paths := newRig(t).newUploader(), numbered("d", 300)
	u.CommitLines(writing("old", "gone"))
	u.begin(paths[:256]...)
	u.begin(paths[256:]...)
	first := hubtest.Header + hubtest.Line("deletedFile", map[string]any{"path": "gone"})
	u.post(200, "/commit/main", first+writing("A", paths...))
	head := u.CommitLines(writing("B", paths[0], paths[299]))
	u.hear(u.post(200, "/commit/main", first+writing("A", paths[:200]...)))
	u.hear(u.post(200, "/commit/main", hubtest.Line("header", map[string]any{"summary": "test (part 2)"})+writing("A", paths[200:]...)))
	if u.Head() != head {
		t.Error("a piece made a commit")
	}
}

func TestARepeatIsRefusedWhereTheCookiesCannotTell(t *testing.T) {
	r := newRig(t)
	r.newUploader().overtaken("w")
	dropped := r.newUploader()
	dropped.begin("next")
	dropped.send(412, "A", "w")

	crowded := r.newUploader()
	crowded.overtaken("x")
	for i := range pinning.LongLists + 1 {
		crowded.begin(numbered(fmt.Sprint(i), 256)...)
	}
	crowded.send(412, "A", "x")

	deleting, deletion := r.newUploader(), hubtest.Header+hubtest.Line("deletedFile", map[string]any{"path": "x"})
	deleting.begin("unchanged")
	lost := deleting.post(200, "/commit/main", deletion)
	if again := deleting.post(200, "/commit/main", deletion); again.Body != lost.Body {
		t.Errorf("the repeat got %s, and the commit %s", again.Body, lost.Body)
	}
	r.CommitLines(writing("B", "x"))
	deleting.post(412, "/commit/main", deletion)
	dropped.has("B", "w")
	dropped.has("B", "x")

	// A later commit to other files is no reason to refuse.
	r.newUploader().upload("A", "y")
	head := r.CommitLines(writing("B", "z"))
	r.newUploader().send(200, "A", "y")
	if r.Head() != head {
		t.Error("the repeat made a commit")
	}
}

func TestADeliberateUploadIsNeverTakenForARepeat(t *testing.T) {
	r := newRig(t)
	for _, n := range []int{1, 100, 256} {
		u, paths := r.newUploader(), numbered(fmt.Sprint(n), n)
		for _, content := range []string{"A", "B", "A"} {
			u.upload(content, paths...)
			u.has(content, paths[0])
		}
		u.upload("C", paths...)
		u.overtaken(paths...)
		r.newUploader().upload("A", paths...)
		u.has("A", paths[n-1])

		// The process that has missed the answer is told once, since another of its threads may be repeating that commit.
		u.upload("C", paths...)
		u.begin(paths...)
		u.hear(u.send(412, "A", paths...))
		u.upload("A", paths...)
		u.has("A", paths[n-1])
	}

	// preupload_lfs_files lets a program ask about all its versions before it commits any.
	early := r.newUploader()
	early.begin("w")
	r.newUploader().overtaken("w")
	for _, content := range []string{"A", "B", "A"} {
		early.hear(early.send(200, content, "w"))
		early.has(content, "w")
	}

	// The copy of a small file has no preupload.
	for _, content := range []string{"A", "B", "A"} {
		copying := r.newUploader()
		copying.hear(copying.post(200, "/paths-info/main", "paths=copy"))
		copying.send(200, content, "copy")
		early.has(content, "copy")
	}

	for range 2 {
		early.hear(early.post(200, "/commit/main", hubtest.Header+hubtest.Line("deletedFile", map[string]any{"path": "w"})))
		r.Want(404, "ann", "GET /ann/model/resolve/main/w", "")
		r.CommitLines(writing("B", "w"))
	}
}

func TestUploadCookiesStayWithinAProxysLimit(t *testing.T) {
	const limit = 8 << 10
	u := newRig(t).newUploader()
	var atOnce []hubtest.Answer
	for i := range 64 {
		atOnce = append(atOnce, u.ask("main", numbered(fmt.Sprint(i), 256)...))
	}
	for _, a := range atOnce {
		u.hear(a)
	}
	for i := range 150 {
		if size := len(u.cookies()); size > limit {
			t.Fatalf("after %d uploads the cookies have %d bytes", i, size)
		}
		u.upload(fmt.Sprint(i), numbered("d", pinning.ShortList)...)
	}
}
