package pinning_test

import (
	"net/url"
	"testing"
	"time"

	"granary/internal/catalog/repos/freshness"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/pinning"
	"granary/internal/must"
)

func TestAPartOfARawFileIsJudgedAsAnyOther(t *testing.T) {
	const raw = " /ann/model/raw/main/weights"
	r := newOldRig(t)
	r.resize(1000)
	r.Want(206, "ann", "GET"+raw, "", "Range", "bytes=100-")
	r.resize(2000)
	r.Want(412, "ann", "GET"+raw, "", "Range", "bytes=1000-")
	r.Want(412, "ann", "GET"+raw, "", "Range", "bytes=100-199")
	r.Want(200, "ann", "GET"+raw, "")
	r.Want(200, "ann", "HEAD"+raw, "")
	r.Want(206, "ann", "GET"+raw, "", "Range", "bytes=100-199")
	r.setLarge(1, "weights")
	r.Want(412, "ann", "GET"+raw, "", "Range", "bytes=100-")
}

func TestTheRustCratesGetIsRefusedIfItsFileHasTurnedLarge(t *testing.T) {
	r := newOldRig(t)
	r.resize(1000)
	r.alone(200, "HEAD", "", rustOne...)
	r.setLarge(1, "weights")
	r.alone(200, "HEAD", "", rustOne...) // another process, which will use Xet
	if a, _ := r.Send("ann", "GET"+weights, "", rustOne...); a.StatusCode != 412 {
		t.Errorf("status %d", a.StatusCode)
	}
}

func TestTheRustCrateIsToldTheCommitOfAFileThatItHas(t *testing.T) {
	r := newRig(t)
	r.resize(1000)
	tag := r.Want(200, "ann", "HEAD"+weights, "").Header.Get("ETag")
	r.alone(200, "HEAD", "", append([]string{"If-None-Match", tag}, rustOne...)...)
	r.alone(304, "HEAD", "", "If-None-Match", tag)
}

func TestTheRustCrateReadsARangeOfAFileThatWasJustReplaced(t *testing.T) {
	r := newRig(t)
	r.resize(1000, 2000)
	r.alone(200, "HEAD", "", rustOne...)
	r.alone(206, "GET", "bytes=100-199", rustOne...)
}

func TestAnotherJavaScriptDownloadDoesNotStandInForAFetchThatIsDue(t *testing.T) {
	r := newRig(t)
	r.resize(1000)
	began := time.Now().Truncate(time.Second)
	r.describeToJavaScript()
	r.alone(206, "GET", pinning.SizeProbe, javaScriptFetch...)
	r.resize(2000)
	a := must.Get(r.Send("ann", "GET"+weights, "", append([]string{"Range", pinning.SizeProbe}, javaScriptFetch...)...))
	if time.Since(began) < freshness.Settling && a.StatusCode != 412 {
		t.Errorf("status %d", a.StatusCode)
	}
	r.describeToJavaScript()
	if time.Since(began) < freshness.Settling {
		t.Error("the next version was described before the fetch had time to be refused")
	}
}

func TestASquashDoesNotHideFromAForkedWorkerThatItsFileWasJustReplaced(t *testing.T) {
	remove := hubtest.Line("deletedFile", map[string]any{"path": "weights"})
	for name, replace := range map[string]func(*rig){
		"replace, squash":     func(r *rig) { r.resize(2000); r.squash() },
		"go back, squash":     func(r *rig) { r.setLarge(1, "weights"); r.squash() },
		"delete, squash, add": func(r *rig) { r.CommitLines(remove); r.squash(); r.setLarge(3, "weights") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newOldRig(t)
			r.setLarge(1, "weights")
			r.setLarge(2, "weights")
			r.process().open().readPart(206)
			r.Control.Behind.Store(0)
			replace(r)
			r.process().open().readPart(206)
			r.process().readPart(412)
		})
	}
}

func TestALaterListingOfEverythingIsAsNewAsTheFileSystemsFirst(t *testing.T) {
	r := newRig(t)
	p := r.process()
	read := func(status int) {
		t.Helper()
		p.ask(status, "GET /ann/model/resolve/main/a/shard", hubtest.Reading, "Range", "bytes=100-199")
	}
	r.setLarge(1, "a/shard")
	r.setLarge(2, "a/shard")
	p.open().listRepoFiles()
	read(206)
	r.setLarge(3, "a/shard")
	p.listRepoFiles()
	read(412)
	p.open().listRepoFiles()
	read(206)
}

func TestALongHeaderIsServedAfterOtherFilesHaveTakenItsCookies(t *testing.T) {
	r, others := newRig(t), manyNames(8*pinning.MaxRead)
	r.setLarge(1, "weights")
	r.setLarge(2, append(others, "weights")...)
	p, hub := r.process(), must.Get(url.Parse(r.URL))
	p.ask(206, "GET"+weights, hubtest.Reading, "Range", pinning.SafetensorsProbe)
	for _, name := range others {
		p.ask(206, "GET /ann/model/resolve/main/"+name, hubtest.Reading, "Range", "bytes=1-2")
	}
	late := r.process()
	late.jar.SetCookies(hub, p.jar.Cookies(hub))
	p.ask(206, "GET"+weights, hubtest.Reading, "Range", "bytes=8-150000")
	r.setLarge(3, "weights")
	late.ask(412, "GET"+weights, hubtest.Reading, "Range", "bytes=8-150000")
}

func TestAnyPartIsServedByAShortCommitID(t *testing.T) {
	r := newRig(t)
	r.resize(1000, 2000)
	for digits, status := range map[int]int{6: 412, 7: 206} {
		r.Want(status, "ann", "GET /ann/model/resolve/"+r.Head()[:digits]+"/weights", "", "Range", "bytes=100-")
	}
}
