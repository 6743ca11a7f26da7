package e2e

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"granary/test/cluster"
)

// saveInBucket puts each argument in turn at one path of a bucket, or deletes the path for "-". It prints how each call ended.
const saveInBucket = `
import sys, huggingface_hub as h
for text in sys.argv[2:]:
    try:
        h.batch_bucket_files(sys.argv[1], **{"delete": ["last"]} if text == "-" else {"add": [(text.encode(), "last")]})
        print(200)
    except h.errors.HfHubHTTPError as e:
        print(e.response.status_code)`

// A proxy breaks a client's connection at one try of its batch. It either loses the answer while a colleague saves a newer file,
// or keeps the request until the client has saved one.
func TestABatchThatComesTwiceOrLateUndoesNothing(t *testing.T) {
	c := start(t, "--hosts=30")
	gateway, err := url.Parse(c.Gateways()[0])
	must(t, err)
	proxy, direct := httputil.NewSingleHostReverseProxy(gateway), c.Client(cluster.Current)
	for name, trial := range map[string]struct {
		late        bool
		saves, ends string
		want        string
	}{
		"repeated-deletion": {false, "-", "412", "newer"},
		"repeated-addition": {false, "older", "412", "newer"},
		"meant-again":       {false, "older older", "412 200", "older"},
		"late":              {true, "older newer", "200 200", "newer"},
		"late-deletion":     {true, "- newer", "200 200", "newer"},
	} {
		t.Run(name, func(t *testing.T) {
			id, held := "admin/"+name, make(chan *http.Request, 1)
			runHF(t, direct, "buckets", "create", id)
			var first sync.Once
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/batch") && r.URL.Query().Has("seen") {
					first.Do(func() {
						if trial.late {
							body, _ := io.ReadAll(r.Body)
							kept := r.Clone(context.WithoutCancel(r.Context()))
							kept.Body = io.NopCloser(bytes.NewReader(body))
							held <- kept
						} else {
							proxy.ServeHTTP(httptest.NewRecorder(), r)
							if out, err := direct.Python(saveInBucket, id, "newer"); out != "200" {
								t.Errorf("the colleague got %s, %v", out, err)
							}
						}
						panic(http.ErrAbortHandler)
					})
				}
				proxy.ServeHTTP(w, r)
			}))
			defer front.Close()
			job := c.Client(cluster.Current)
			job.Endpoint = front.URL
			out, err := job.Python(saveInBucket, append([]string{id}, strings.Fields(trial.saves)...)...)
			if ends := strings.Join(strings.Fields(out), " "); err != nil || ends != trial.ends || trial.late != (len(held) == 1) {
				t.Fatalf("the calls ended with %s, %v, and %d requests are held", ends, err, len(held))
			}
			if trial.late {
				proxy.ServeHTTP(httptest.NewRecorder(), <-held)
			}
			if got := runHF(t, direct, "cp", "hf://buckets/"+id+"/last", "-"); got != trial.want {
				t.Errorf("the path has %q", got)
			}
		})
	}
}

func TestEqualBatchesThatAreMeantAllLand(t *testing.T) {
	client := start(t, "--hosts=30").Client(cluster.Current)
	runHF(t, client, "buckets", "create", "admin/runs")
	for _, saves := range []string{"a b a - a - b", "a", "b", "- a", "- b", "a"} {
		texts := strings.Fields(saves)
		out, err := client.Python(saveInBucket, append([]string{"admin/runs"}, texts...)...)
		if got := runHF(t, client, "cp", bucketURL+"/last", "-"); err != nil || strings.Count(out, "200") != len(texts) || got != texts[len(texts)-1] {
			t.Fatalf("saving %s gave %q, %v, and the path has %q", saves, out, err, got)
		}
	}
}

func TestABatchLandsThoughItsClientFollowsNoRedirect(t *testing.T) {
	client := start(t, "--hosts=30").Client(cluster.Current)
	runHF(t, client, "buckets", "create", "admin/runs")
	const ownClient = "import httpx2, huggingface_hub\nhuggingface_hub.set_client_factory(httpx2.Client)"
	for _, text := range []string{"a", "b", "a"} {
		out, err := client.Python(ownClient+saveInBucket, "admin/runs", text)
		if got := runHF(t, client, "cp", bucketURL+"/last", "-"); err != nil || out != "200" || got != text {
			t.Fatalf("saving %s gave %q, %v, and the path has %q", text, out, err, got)
		}
	}
}
