package pinning_test

import (
	"slices"
	"testing"
	"time"

	"granary/internal/catalog/repos/freshness"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/pinning"
	"granary/internal/must"
)

var (
	rustOne    = []string{"User-Agent", "hf-hub/1.0.0"}
	rustBefore = []string{"User-Agent", "unknown/None; hf-hub/0.5.0; rust/unknown"}

	javaScriptFetch = []string{"User-Agent", "node", "Accept", "application/vnd.xet-fileinfo+json, */*"}
)

func (r *rig) describeToJavaScript() {
	r.Want(200, "ann", "POST "+hubtest.Model+"/paths-info/main", `{"paths":["weights"],"expand":true}`, "User-Agent", "node", "Content-Type", "application/json")
}

// alone sends a request about the weights with no cookies. part may be empty.
func (r *rig) alone(status int, method, part string, headers ...string) {
	r.T.Helper()
	if part != "" {
		headers = append(slices.Clip(headers), "Range", part)
	}
	r.Want(status, "ann", method+weights, "", headers...)
}

func TestARangeWithNoCookiesNeedsAnOpeningOfItsVersion(t *testing.T) {
	r := newOldRig(t)
	other := serve(r.Gateway("other"))
	r.resize(1000)
	r.alone(206, "GET", "bytes=100-199")
	for i, opening := range []string{"", pinning.SizeProbe, "bytes=0-7", pinning.SafetensorsProbe, "bytes=0-99", "bytes=-8"} {
		r.resize(2000 + i)
		r.alone(412, "GET", "bytes=100-199")
		if opening == "" {
			r.alone(200, "HEAD", "")
		} else {
			r.alone(206, "GET", opening)
		}
		other.alone(206, "GET", "bytes=100-199", "X-Forwarded-For", "10.0.0.2")
		r.alone(412, "GET", "bytes=100-199", "User-Agent", "another")
		r.alone(412, "GET", "bytes=100-")
	}
}

func TestALookAtAPointerDoesNotOpenItsFile(t *testing.T) {
	r := newOldRig(t)
	r.setLarge(1, "weights")
	r.setLarge(2, "weights")
	r.Want(200, "ann", "HEAD /ann/model/raw/main/weights", "")
	r.alone(412, "GET", "bytes=100-199")
	r.alone(200, "HEAD", "")
	r.alone(206, "GET", "bytes=100-199")
}

func TestAnEarlierRustCrateDownloadsAFileThatWasJustReplaced(t *testing.T) {
	r, elsewhere := newRig(t), append([]string{"X-Forwarded-For", "10.0.0.2"}, rustBefore...)
	r.setLarge(1, "weights")
	r.alone(206, "GET", pinning.SizeProbe, elsewhere...)
	r.setLarge(2, "weights")
	parts := []string{"bytes=0-", "bytes=0-99", "bytes=100-199", "bytes=100-"}
	for _, part := range parts {
		r.alone(412, "GET", part, rustBefore...)
	}
	r.alone(206, "GET", pinning.SizeProbe, rustBefore...)
	for _, part := range parts {
		r.alone(206, "GET", part, rustBefore...)
	}
	r.alone(412, "GET", "bytes=100-199", elsewhere...) // that machine is still on the first version
}

func TestTheRustCratesGetNeedsTheVersionOfItsHead(t *testing.T) {
	r := newRig(t)
	refused := func() bool {
		a, _ := r.Send("ann", "GET"+weights, "", rustOne...) // the body of its refusal ends early
		return a.StatusCode == 412
	}
	for size := range 2 {
		r.resize(1000 + size)
		r.alone(200, "HEAD", "", rustOne...)
		r.alone(200, "GET", "", rustOne...)
		replaced := time.Now().Truncate(time.Second)
		r.resize(2000)
		if !refused() {
			t.Error("the next version was served after a HEAD of the one before")
		}
		r.alone(200, "HEAD", "", rustOne...)
		if time.Since(replaced) < freshness.Settling {
			t.Error("a HEAD of the next version left another process no time to be refused")
		}
	}
}

func TestTheJavaScriptClientFetchesTheVersionThatWasDescribedToIt(t *testing.T) {
	r := newRig(t)
	describe := r.describeToJavaScript
	fetch := func(status int) {
		t.Helper()
		r.alone(status, "GET", pinning.SizeProbe, javaScriptFetch...)
	}
	r.resize(1000)
	describe()
	describe() // a second process
	fetch(206)
	r.resize(2000)
	time.Sleep(freshness.Settling)
	fetch(412)
	fetch(206) // both have had their answer, so this is a download with no cache

	began := time.Now()
	describe() // the file is in its cache, or its fetch is on the way
	r.resize(3000)
	describe()
	if time.Since(began) < freshness.Settling {
		t.Error("the next version was described before another process had time to be refused")
	}
	fetch(206)
}

// Its caller takes the answer for the version that its next request will fetch, and another may have opened a newer one by then.
func TestAnOpeningThatWaitedIsOfTheVersionAtTheEndOfItsWait(t *testing.T) {
	r := newRig(t)
	r.Control.Behind.Store(int64(-time.Minute)) // so that every version counts as unsettled, however slowly this runs
	r.resize(1000, 2000)
	began, answer := time.Now(), make(chan hubtest.Answer)
	go func() { answer <- must.Get(r.Send("ann", "HEAD"+weights, "")) }()
	time.Sleep(freshness.Settling / 10)
	r.resize(3000)
	inTime := time.Since(began) < freshness.Settling
	if got := <-answer; got.StatusCode != 200 || inTime && got.ContentLength != 3000 {
		t.Errorf("status %d, and a file of %d bytes", got.StatusCode, got.ContentLength)
	}
	r.alone(200, "HEAD", "") // a clock that is ahead costs only the wait
	r.alone(206, "GET", "bytes=100-199")
}
