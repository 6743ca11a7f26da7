package pinning_test

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"
	"testing"
	"time"

	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
)

// newOldRig is a hub whose commits were all made a day ago.
func newOldRig(t *testing.T) *rig {
	base := ingesttest.New(t)
	base.Control.Behind.Store(int64(24 * time.Hour))
	r := serve(base)
	r.Ann = r.User("ann")
	return r
}

func TestAnyCallerWithCookiesStaysWithOneVersion(t *testing.T) {
	r := newOldRig(t)
	r.setLarge(1, "weights")
	p := r.process()
	p.ask(200, "GET"+weights, nil)
	r.CommitLines(hubtest.File("other", nil))
	p.ask(206, "GET"+weights, nil, "Range", "bytes=100-199")

	tag := `"` + r.setLarge(2, "weights").SHA256.String() + `"`
	for range 2 {
		for _, part := range []string{"bytes=0-99", "bytes=100-199", "bytes=100-", "bytes=-8"} {
			if got := p.ask(412, "GET"+weights, nil, "Range", part).Body; strings.Contains(got, "HfFileSystem") {
				t.Errorf("the advice is for another program: %s", got)
			}
		}
		p.ask(200, "GET"+weights, nil) // another of its connections may still be reading the old version
	}
	p.ask(206, "GET"+weights, nil, "Range", "bytes=100-", "If-Range", tag)
	p.ask(206, "GET /ann/model/resolve/"+r.Head()+"/weights", nil, "Range", "bytes=100-")
}

// curl -C - and wget -c resume a file that an earlier run left, however long ago.
func TestOnlyAFileThatReplacedNoneIsResumedWithoutACookie(t *testing.T) {
	ways := replacements()
	ways["by a shorter file"] = func(r *rig) { r.CommitLines(hubtest.File("weights", []byte("x"))) } // to wget, a 416 means that it has finished
	for name, replace := range ways {
		t.Run(name, func(t *testing.T) {
			r := newOldRig(t)
			r.setLarge(1, "weights")
			r.Want(200, "ann", "POST "+hubtest.Model+"/branch/first", "")
			r.CommitLines(hubtest.File("other", nil))
			for _, kind := range [][]string{nil, hubtest.OldClient} {
				r.process().ask(206, "GET"+weights, kind, "Range", "bytes=100-")
			}
			replace(r)
			for _, kind := range [][]string{nil, hubtest.OldClient} {
				p := r.process()
				p.ask(200, "HEAD"+weights, kind) // wget may ask for the file's name first
				p.ask(412, "GET"+weights, kind, "Range", "bytes=100-")
				p.ask(412, "GET"+weights, kind, "Range", "bytes=100-", "If-Match", "*")
				p.ask(206, "GET"+weights, kind, "Range", "bytes=0-")
				p.ask(206, "GET"+weights, kind, "Range", "bytes=-1")
			}
		})
	}
}

func TestNoCallerGetsAPartOfAJustReplacedFileWithoutACookie(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	r.process().ask(206, "GET"+weights, nil, "Range", "bytes=100-199")
	r.setLarge(2, "weights")
	r.process().ask(412, "GET"+weights, nil, "Range", "bytes=100-199")
	r.process().ask(412, "GET"+weights, nil, "Range", "bytes=0-99")
}

func TestAskingForTheFirstByteLeadsToTheCommit(t *testing.T) {
	r := newRig(t)
	r.setLarge(1, "weights")
	r.setLarge(2, "weights")
	got := r.process().ask(206, "GET"+weights+"?noContentDisposition=1", nil, "Range", "bytes=0-0").Request.URL.RequestURI()
	if want := "/ann/model/resolve/" + r.Head() + "/weights?noContentDisposition=1"; got != want {
		t.Errorf("it ended at %s", got)
	}
}

func TestAPartComesWithTheWholeFilesDigest(t *testing.T) {
	r := newRig(t)
	contents := map[string][]byte{"tiny": ingesttest.Noise(1, 100), "regular": ingesttest.Noise(2, 300_000), "large": ingesttest.Noise(3, 200_000)}
	r.CommitLines(hubtest.File("tiny", contents["tiny"]), hubtest.File("regular", contents["regular"]))
	r.setLarge(3, "large")
	for name, content := range contents {
		sum := sha256.Sum256(content)
		got := r.Want(206, "ann", "GET /ann/model/resolve/main/"+name, "", "Range", "bytes=1-2").Header.Get("Digest")
		if got != "SHA-256="+base64.StdEncoding.EncodeToString(sum[:]) {
			t.Errorf("%s has the digest %q", name, got)
		}
	}
}
