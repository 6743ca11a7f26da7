package mirror

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"granary/internal/client/hubapi"
	"granary/internal/client/hubcall"
	"granary/internal/client/importer"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

// fakeUpstream gives the status and the body of each answer.
type fakeUpstream func(ctx context.Context) (int, io.Reader)

func (u fakeUpstream) RoundTrip(r *http.Request) (*http.Response, error) {
	status, body := u(r.Context())
	return &http.Response{StatusCode: status, Body: io.NopCloser(body), Request: r}, r.Context().Err()
}

func down(context.Context) (int, io.Reader) {
	return http.StatusServiceUnavailable, strings.NewReader("down")
}

// begin returns a fetch that does only this work.
func (u fakeUpstream) begin(work func(*hubcall.Client) error) *fetch {
	from := &hubcall.Client{Endpoint: "http://upstream.invalid", HTTP: &http.Client{Transport: u}, Type: "model", Repo: model.name, Token: func() string { return "" }}
	f := &fetch{done: make(chan struct{}), job: &importer.Job{From: from}}
	go func() {
		defer close(f.done)
		f.err = work(from)
	}()
	return f
}

func asking(from *hubcall.Client) error {
	_, err := ask(context.Background(), from, model)
	return err
}

func downloading(from *hubcall.Client) error {
	if _, err := from.ReadRange(context.Background(), "main", hubapi.File{Path: "w", Size: 100}, 0, 100); err != nil {
		return failure(model, err)
	}
	return nil
}

func waiter(query string) (http.ResponseWriter, *http.Request) {
	r := httptest.NewRequest(http.MethodGet, "/api/models/acme/model/revision/refs%2Fheads%2Fv1?"+query, nil)
	r.Header.Set("User-Agent", hubapi.OwnAgent)
	return statusCounter{sent: map[int]int{}}, r
}

func TestAFirstReaderOutwaitsAStallOfTheUpstream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fakeUpstream(func(ctx context.Context) (int, io.Reader) {
			_ = clock.Sleep(ctx, time.Minute)
			return http.StatusOK, strings.NewReader(`{"sha":"` + strings.Repeat("a", 40) + `"}`)
		}).begin(asking)
		if err := f.awaitFirst(waiter("")); err != nil {
			t.Fatal(err)
		}
	})
}

func TestAnOutageOfTheUpstreamIsFinalOnlyForAPullsQuestionAboutARef(t *testing.T) {
	for _, work := range []func(*hubcall.Client) error{asking, downloading} {
		synctest.Test(t, func(t *testing.T) {
			began, f := time.Now(), fakeUpstream(down).begin(work)
			if err := f.awaitFirst(waiter(hubapi.RefProbe)); api.Explain(err).Status != http.StatusFailedDependency || time.Since(began) > stuckAfter+2*beat {
				t.Errorf("after %v the question got %v", time.Since(began), err)
			}
			if err := f.awaitFirst(waiter("")); api.Explain(err).Status != http.StatusBadGateway {
				t.Errorf("a download got %d: %v", api.Explain(err).Status, err)
			}
		})
	}
}

// trickle gives one byte every few seconds.
type trickle struct{}

func (trickle) Read([]byte) (int, error) {
	time.Sleep(stuckAfter / 2)
	return 1, nil
}

func TestAPullWaitsForARefreshOnlyWhileThatComesFurther(t *testing.T) {
	for name, c := range map[string]struct {
		upstream fakeUpstream
		want     error
	}{
		"slow":       {func(context.Context) (int, io.Reader) { return http.StatusOK, trickle{} }, nil},
		"failing":    {down, errNoAnswer},
		"broken off": {func(context.Context) (int, io.Reader) { return http.StatusOK, strings.NewReader("half") }, errNoAnswer},
		"silent":     {func(ctx context.Context) (int, io.Reader) { <-ctx.Done(); return down(ctx) }, errNoAnswer},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, f := time.Now(), c.upstream.begin(downloading)
			w, r := waiter(hubapi.AwaitMirror)
			if err := f.awaitUnless(w, r, f.isStuck); !errors.Is(err, c.want) || err != nil && time.Since(began) > stuckAfter+2*beat {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
			<-f.done
		})
	}
}
