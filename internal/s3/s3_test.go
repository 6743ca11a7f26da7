package s3

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"granary/internal/must"
)

// Package piece tests a real server. These tests are of services that misbehave.
func fake(t *testing.T, serve http.HandlerFunc) *Folder {
	t.Setenv("AWS_ACCESS_KEY_ID", "name")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		serve(w, r)
	}))
	t.Cleanup(server.Close)
	return must.Get(Open("s3://lab/host?region=r&endpoint=" + server.URL))
}

func TestABadAddressIsRefusedWithoutShowingItsSecrets(t *testing.T) {
	const endpoint = "?endpoint=http://127.0.0.1:1"
	for _, address := range []string{"s3://lab/host", "s3:///host" + endpoint, "s3://me:hunter2@lab" + endpoint,
		"s3://lab" + endpoint + "&secret=hunter2", "s3://lab" + endpoint + "/lab", "s3://lab?endpoint=127.0.0.1"} {
		if _, err := Open(address); err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s gave %v", address, err)
		}
	}
}

func TestAThrottledRequestIsSentAgain(t *testing.T) {
	var requests atomic.Int32
	f := fake(t, func(w http.ResponseWriter, _ *http.Request) {
		if requests.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprint(w, "shard")
	})
	if size, err := f.Size(t.Context(), "key"); size != 5 || err != nil {
		t.Errorf("got %d, %v", size, err)
	}
}

func TestAnAnswerThatIgnoresItsRangeIsAnError(t *testing.T) {
	f := fake(t, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "shard") })
	for _, r := range [][2]int64{{0, 2}, {1, 5}} {
		if _, _, err := f.Get(t.Context(), "key", r[0], r[1]); err == nil || !strings.Contains(err.Error(), "ignores ranges") {
			t.Errorf("%v gave %v", r, err)
		}
	}
}

func TestAnAnswerInChunksHasTheLengthOfItsRange(t *testing.T) {
	f := fake(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Range", "bytes 1-3/5")
		w.Header().Set("Transfer-Encoding", "chunked")
		w.WriteHeader(http.StatusPartialContent)
		fmt.Fprint(w, "har")
	})
	body, length, err := f.Get(t.Context(), "key", 1, 3)
	if err != nil || body.Close() != nil || length != 3 {
		t.Errorf("got %d bytes, %v", length, err)
	}
}

func TestAListingOutOfOrderIsAnError(t *testing.T) {
	f := fake(t, func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "<ListBucketResult><Contents><Key>host/b</Key></Contents><Contents><Key>host/a</Key></Contents></ListBucketResult>")
	})
	if err := f.List(t.Context(), "", "", func(string, int64) bool { return true }); err == nil || !strings.Contains(err.Error(), "in order") {
		t.Errorf("got %v", err)
	}
}

func TestMissingCredentialsAreNotAMissingObject(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	f := must.Get(Open("s3://lab/host?region=r&endpoint=" + server.URL + "&credentials=" + t.TempDir() + "/gone"))
	if _, err := f.Size(t.Context(), "key"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got %v", err)
	}
}
