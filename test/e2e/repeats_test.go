package e2e

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/stockmimic"
	"granary/test/cluster"
)

// lossy stands before the gateways. It loses the answers to some commits of a folder, and goes to another gateway after the first.
type lossy struct {
	t        *testing.T
	url      string
	gateways []string
	between  func(*lossy) // runs after the first loss

	mu     sync.Mutex
	server *http.Server
	lose   int // how many answers are still to be lost
	sent   int // how many commits have come
}

func newLossy(t *testing.T, c *cluster.Cluster, lose int, between func(*lossy)) *lossy {
	l := &lossy{t: t, gateways: c.Gateways(), lose: lose, between: between}
	l.listen("127.0.0.1:0")
	return l
}

func (l *lossy) listen(address string) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		l.t.Error(err)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.url == "" { // a restart must not write it, since it is read without the lock
		l.url = "http://" + listener.Addr().String()
	}
	server := &http.Server{Handler: l}
	l.server = server
	go server.Serve(listener)
	l.t.Cleanup(func() { server.Close() })
}

// restart refuses connections for longer than the client waits before its first retry. It is for use in between.
func (l *lossy) restart() {
	l.server.Close()
	address := strings.TrimPrefix(l.url, "http://")
	time.AfterFunc(2500*time.Millisecond, func() { l.listen(address) })
}

func (l *lossy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	l.mu.Lock()
	target, _ := url.Parse(l.gateways[min(l.sent, 1)])
	commit := strings.Contains(r.URL.Path, "/commit/") && !strings.Contains(r.UserAgent(), "thread")
	lost := commit && l.sent < l.lose
	if commit {
		l.sent++
	}
	first := l.sent == 1
	l.mu.Unlock()
	gateway := httputil.NewSingleHostReverseProxy(target)
	gateway.ErrorLog = log.New(io.Discard, "", 0)
	if !lost {
		gateway.ServeHTTP(w, r)
		return
	}
	gateway.ServeHTTP(httptest.NewRecorder(), r)
	if first {
		l.between(l)
	}
	panic(http.ErrAbortHandler)
}

// repeatScript uploads a folder while a thread of the same process uploads other files. It prints the outcome and the file
// that a colleague changes, and then uploads the same folder on purpose and prints that file again.
const repeatScript = `
import sys, threading, huggingface_hub as h
repo, folder, beside = sys.argv[1:]
done = threading.Event()
def other():
    api, n = h.HfApi(user_agent="thread"), 0
    while beside and not done.wait(0.5):
        n += 1
        api.upload_file(repo_id=repo, path_in_repo="log.txt", path_or_fileobj=b"%d" % n)
def show():
    print(open(h.hf_hub_download(repo, "notes.txt")).read())
thread = threading.Thread(target=other)
thread.start()
try:
    h.upload_folder(repo_id=repo, folder_path=folder)
    print("done")
except h.errors.HfHubHTTPError as e:
    print(e.response.status_code)
finally:
    done.set()
    thread.join()
show()
h.upload_folder(repo_id=repo, folder_path=folder)
show()`

const passToDuplicate = `
import sys, huggingface_hub as h
repo = sys.argv[1]
h.move_repo(repo, repo + "-old")
h.duplicate_repo(repo + "-old", repo)`

func TestARepeatedCommitDoesNotUndoAColleagues(t *testing.T) {
	t.Parallel()
	c := cluster.New(t, cluster.Options{Gateways: 3})
	type story struct {
		name, want  string
		files, lose int
		thread      string
		duplicate   bool // the name passes to a duplicate after the colleague's commit
		meanwhile   func(l *lossy)
	}
	tell := func(version string, s story) {
		name := fmt.Sprintf("admin/%s-%s", s.name, version)
		dir := noiseFolder(t, "w.safetensors")
		err := errors.Join(goClient(c).CreateRepo(t.Context(), name, true), os.WriteFile(filepath.Join(dir, "notes.txt"), []byte("mine"), 0o600))
		for i := range s.files {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, fmt.Sprint(i, ".txt")), []byte("text"), 0o600))
		}
		l := newLossy(t, c, s.lose, func(l *lossy) {
			theirs := []hubapi.Added{{Path: "notes.txt", Inline: true, Content: []byte("theirs")}}
			if _, err := goClient(c).Commit(t.Context(), name, stockmimic.Commit{Branch: "main", Summary: "theirs", Add: theirs}); err != nil {
				t.Error(err)
			}
			if s.duplicate {
				if _, err := c.Client(cluster.Current).Python(passToDuplicate, name); err != nil {
					t.Error(err)
				}
			}
			if s.meanwhile != nil {
				s.meanwhile(l)
			}
		})
		client := c.Client(version)
		client.Endpoint = l.url
		out, failure := client.Python(repeatScript, name, dir, s.thread)
		if err = errors.Join(err, failure); err != nil || out != s.want+"\ntheirs\nmine" {
			t.Errorf("%s: got %q, %v", name, out, err)
		}
	}

	var all sync.WaitGroup
	for _, version := range []string{cluster.Current, cluster.V132} {
		for _, s := range []story{
			{name: "threads", want: "done", lose: 1, thread: "yes"},
			// After six failures the client sends the commit in pieces.
			{name: "pieces", want: "done", files: 220, lose: 6},
			// A refused connection makes the client drop its cookies.
			{name: "refused", want: "412", lose: 1, meanwhile: (*lossy).restart},
			{name: "duplicate", want: "done", lose: 1, duplicate: true},
			{name: "duplicate-refused", want: "412", lose: 1, duplicate: true, meanwhile: (*lossy).restart},
		} {
			all.Go(func() { tell(version, s) })
		}
	}
	all.Wait()

	leader := leaderFirst(t, c)[0]
	tell(cluster.Current, story{name: "failover", want: "done", lose: 1, meanwhile: func(*lossy) {
		if err := errors.Join(c.Kill(leader, "gateway-1"), c.Revive("gateway-1")); err != nil {
			t.Error(err)
		}
	}})
}
