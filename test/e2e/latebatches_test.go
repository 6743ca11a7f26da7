package e2e

import (
	"bytes"
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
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
	// After this, the process has followed a redirect, so each of its batches gets one before it is judged.
	const otherBatch = "import sys, huggingface_hub as h\nh.batch_bucket_files(sys.argv[1], delete=['other'])"
	for name, trial := range map[string]struct {
		late              bool
		before, oldest    string // what the process runs first, and what the path has by then
		try               int    // the request for the path that breaks
		saves, ends, want string
	}{
		"repeated-deletion":       {false, otherBatch, "", 2, "-", "412", "newer"},
		"repeated-addition":       {false, otherBatch, "", 2, "older", "412", "newer"},
		"meant-again":             {false, otherBatch, "", 2, "older older", "412 200", "older"},
		"late":                    {true, otherBatch, "", 2, "older newer", "200 200", "newer"},
		"late-deletion":           {true, otherBatch, "", 2, "- newer", "200 200", "newer"},
		"repeated-first-try":      {false, "", "", 1, "older", "412", "newer"},
		"late-first-try":          {true, "", "", 1, "older newer", "200 200", "newer"},
		"repeated-after-landing":  {false, "", "", 2, "older", "412", "newer"},
		"repeated-after-the-wait": {false, "", "oldest", 2, "-", "412", "newer"},
		"late-after-the-wait":     {true, "", "oldest", 2, "- newer", "200 200", "newer"},
	} {
		t.Run(name, func(t *testing.T) {
			id, held := "admin/"+name, make(chan *http.Request, 1)
			runHF(t, direct, "buckets", "create", id)
			if trial.oldest != "" {
				_, err := direct.Python(saveInBucket, id, trial.oldest)
				must(t, err)
			}
			var tries atomic.Int32
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(bytes.NewReader(body))
				if strings.HasSuffix(r.URL.Path, "/batch") && bytes.Contains(body, []byte(`"last"`)) && int(tries.Add(1)) == trial.try {
					if trial.late {
						held <- r.Clone(context.WithoutCancel(r.Context()))
					} else {
						proxy.ServeHTTP(httptest.NewRecorder(), r)
						if out, err := direct.Python(saveInBucket, id, "newer"); out != "200" {
							t.Errorf("the colleague got %s, %v", out, err)
						}
					}
					panic(http.ErrAbortHandler)
				}
				proxy.ServeHTTP(w, r)
			}))
			defer front.Close()
			job := c.Client(cluster.Current)
			job.Endpoint = front.URL
			out, err := job.Python(trial.before+saveInBucket, append([]string{id}, strings.Fields(trial.saves)...)...)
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

func TestABatchLandsThoughAClientWithTheHookFollowsNoRedirect(t *testing.T) {
	client := start(t, "--hosts=30").Client(cluster.Current)
	runHF(t, client, "buckets", "create", "admin/runs")
	const ownClient = `import httpx2, huggingface_hub
from huggingface_hub.utils._http import hf_request_event_hook
huggingface_hub.set_client_factory(lambda: httpx2.Client(event_hooks={"request": [hf_request_event_hook]}))`
	// Such a client never shows that it has had an answer, so a batch that it has sent before is refused once.
	for _, run := range [][2]string{{"a", "200"}, {"b c", "200 200"}, {"- d", "200 200"}, {"a a", "412 200"}} {
		texts := strings.Fields(run[0])
		out, err := client.Python(ownClient+saveInBucket, append([]string{"admin/runs"}, texts...)...)
		if got := runHF(t, client, "cp", bucketURL+"/last", "-"); err != nil || strings.Join(strings.Fields(out), " ") != run[1] || got != texts[len(texts)-1] {
			t.Fatalf("saving %s gave %q, %v, and the path has %q", run[0], out, err, got)
		}
	}
}

// Ann deletes a file, and Bob then saves another at its path. A proxy either loses the answer of whichever try has deleted it,
// or keeps her first try and answers it with an error, so that her process gives up.
func TestABatchThatComesTwiceOrLateSparesAnotherUsersFile(t *testing.T) {
	c := start(t, "--hosts=30")
	granary(t, c, "org", "add", "lab")
	ann, bob := member(t, c, "ann", "write"), member(t, c, "bob", "write")
	gateway, err := url.Parse(c.Gateways()[0])
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(gateway)
	for name, ends := range map[string]string{"repeated": "412", "late": "400"} {
		t.Run(name, func(t *testing.T) {
			id, held := "lab/"+name, make(chan *http.Request, 1)
			save := func(text string) {
				if out, err := bob.Python(saveInBucket, id, text); out != "200" {
					t.Errorf("Bob got %s, %v", out, err)
				}
			}
			runHF(t, bob, "buckets", "create", id)
			save("older")
			var broken atomic.Bool
			front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(bytes.NewReader(body))
				if !strings.HasSuffix(r.URL.Path, "/batch") {
					proxy.ServeHTTP(w, r)
					return
				} else if name == "late" {
					held <- r.Clone(context.WithoutCancel(r.Context()))
					w.WriteHeader(http.StatusBadRequest)
					return
				}
				answer := httptest.NewRecorder()
				proxy.ServeHTTP(answer, r)
				if _, err := bob.HF("cp", "hf://buckets/"+id+"/last", "-"); err != nil && !broken.Swap(true) {
					save("newer")
					panic(http.ErrAbortHandler)
				}
				maps.Copy(w.Header(), answer.Header())
				w.WriteHeader(answer.Code)
				_, _ = answer.Body.WriteTo(w)
			}))
			defer front.Close()
			ann.Endpoint = front.URL
			if out, err := ann.Python(saveInBucket, id, "-"); out != ends {
				t.Fatalf("Ann got %s, %v", out, err)
			}
			if name == "late" {
				save("newer")
				proxy.ServeHTTP(httptest.NewRecorder(), <-held)
			}
			if got := runHF(t, bob, "cp", "hf://buckets/"+id+"/last", "-"); got != "newer" {
				t.Errorf("the path has %q", got)
			}
		})
	}
}
