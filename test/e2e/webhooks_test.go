package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"granary/internal/catalog/repos/webhooks"
	"granary/test/cluster"
)

// receiver takes a webhook's events as the manual says to. So it would miss one that was overtaken.
type receiver struct {
	*httptest.Server
	hangs  atomic.Bool // it takes events, and never answers
	mu     sync.Mutex
	events []string // for each, the ref and its commits
	copies int
	newest int // the highest number so far
}

func newReceiver(t *testing.T, secret string) *receiver {
	r := &receiver{}
	r.Server = httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
		var event struct {
			UpdatedRefs []struct{ Ref, OldSha, NewSha string }
		}
		body, _ := io.ReadAll(req.Body)
		number, _ := strconv.Atoi(req.Header.Get("X-Granary-Event"))
		hangs := r.hangs.Load()
		r.mu.Lock()
		if err := json.Unmarshal(body, &event); err != nil || req.Header.Get("X-Webhook-Secret") != secret {
			t.Errorf("after %d events came %v with %s", len(r.events), req.Header, body)
		} else if number > r.newest {
			r.newest, r.events = number, append(r.events, fmt.Sprint(event.UpdatedRefs))
		}
		r.copies++
		r.mu.Unlock()
		if hangs {
			<-req.Context().Done()
		}
	}))
	t.Cleanup(r.Close)
	return r
}

func (r *receiver) await(t *testing.T, want ...string) (copies int) {
	t.Helper()
	var got []string
	eventually(t, "the events have come", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		got, copies = slices.Clone(r.events), r.copies
		return len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
	return copies
}

func TestWebhooksDeliverInOrderAcrossLeadersAndWaitForNoReceiver(t *testing.T) {
	well, stuck := newReceiver(t, "one"), newReceiver(t, "two")
	c := start(t, "--hosts=30")
	run := func(script string) []string {
		t.Helper()
		out, err := c.Client(cluster.Current).Python("from huggingface_hub import HfApi\napi = HfApi()\n" + releaseScript + script)
		must(t, err)
		return strings.Fields(out)
	}
	first := run("push()")[0]
	granary(t, c, "webhook", "add", "admin", well.URL, "--secret=one")
	granary(t, c, "webhook", "add", "admin/model", stuck.URL+"/hook?key=hidden", "--secret=two")
	stuck.hangs.Store(true)

	made := run("push()\npush()\napi.create_tag(repo, tag='v1')")
	granary(t, c, "release", "admin/model", "prod", made[0])
	event := func(ref, from, to string) string { return fmt.Sprintf("[{refs/%s %s %s}]", ref, from, to) }
	want := []string{event("heads/main", first, made[0]), event("heads/main", made[0], made[1]), event("tags/v1", "", made[1]), event("tags/prod", "", made[0])}
	well.await(t, want...)
	stuck.await(t, want[0])
	st := awaitWarning(t, c, "cannot deliver to "+stuck.Listener.Addr().String(), "waiting: 4")

	// The leader dies without an answer to the first event.
	must(t, c.Kill(st.Leader))
	stuck.hangs.Store(false)
	granary(t, c, "release", "admin/model", "prod", made[1])
	want = append(want, event("tags/prod", made[0], made[1]))
	well.await(t, want...)
	if copies := stuck.await(t, want...); copies == len(want) {
		t.Error("the event that got no answer was not sent again")
	}
	var hooks []webhooks.Listed
	eventually(t, "nothing waits", func() bool {
		hooks = listAs[webhooks.Listed](t, c, c.Token, "webhook", "list")
		return hooks[0].Waiting+hooks[1].Waiting == 0
	})

	granary(t, c, "webhook", "remove", fmt.Sprint(hooks[1].ID))
	shown := granary(t, c, "webhook", "list") + granary(t, c, "audit") + granary(t, c, "status")
	mentions(t, shown, "webhook.remove")
	shown += fmt.Sprint(st.Warnings)
	if strings.Contains(shown, "hidden") {
		t.Errorf("a secret shows:\n%s", shown)
	}
	eventually(t, "the warning has gone", func() bool { return !strings.Contains(granary(t, c, "status"), "cannot deliver") })
}

func TestOnlyAnOperatorsOwnAddressIsCalled(t *testing.T) {
	elsewhere := newReceiver(t, "never sent")
	moved := httptest.NewServer(http.RedirectHandler(elsewhere.URL, http.StatusTemporaryRedirect))
	t.Cleanup(moved.Close)
	c := start(t, "--hosts=30")
	granary(t, c, "org", "add", "lab")
	ann := member(t, c, "ann", "admin")
	_, err := c.GranaryAs(ann.Token, "webhook", "add", "lab", moved.URL)
	refused(t, err, "operator")
	_, err = c.Granary("webhook", "add", "lab", "receiver/hook")
	refused(t, err, "must be a URL")
	mentions(t, granary(t, c, "webhook", "add", "lab", moved.URL), "Its secret")
	must(t, tryHub(ann, `api.create_repo("lab/model"); api.create_tag("lab/model", tag="v1")`))
	awaitWarning(t, c, "it answers 307")
}
