package hub_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/gateway/api"
	"granary/internal/gateway/hub/hubtest"
	"granary/internal/gateway/ingest/ingesttest"
	"granary/internal/gateway/memory"
	"granary/internal/must"
)

// sendSlowly sends ann's request as a gateway gets it, and calls halfway when the route has read the first part.
func (r *rig) sendSlowly(budget *memory.Budget, request, first, rest string, halfway func()) int {
	body, send := io.Pipe()
	go func() {
		must.Get(io.WriteString(send, first))
		must.Get(send.Write(nil)) // it returns at the next read
		halfway()
		must.Get(io.WriteString(send, rest))
		send.Close()
	}()
	method, path, _ := strings.Cut(request, " ")
	w, req := httptest.NewRecorder(), httptest.NewRequest(method, path, body)
	req.Header.Set("Authorization", "Bearer ann")
	api.Accept(budget, r.Server).ServeHTTP(w, req)
	return w.Code
}

func TestABodyHoldsMemoryOnlyForWhatHasArrived(t *testing.T) {
	r, budget := newRig(t), memory.NewBudget(240<<20)
	for request, parts := range map[string][2]string{
		"/commit/main":    {hubtest.Header + hubtest.File("a", ingesttest.Noise(1, 1<<20)), hubtest.File("b", ingesttest.Noise(2, 9<<20))},
		"/preupload/main": {`{"files":[]` + strings.Repeat(" ", 1<<20), "}"},
	} {
		status := r.sendSlowly(budget, "POST "+hubtest.Model+request, parts[0], parts[1], func() {
			if budget.TryAcquire(0, 239<<20) || !budget.TryAcquire(0, 228<<20) {
				t.Errorf("%s holds less than 1 MiB or more than 12 after its first MiB", request)
				return
			}
			budget.Release(0, 228<<20)
		})
		if status != http.StatusOK {
			t.Errorf("%s got %d", request, status)
		}
	}
}

func TestABodyThatEndsAfterItsTokenChangesNothing(t *testing.T) {
	for i, c := range [][3]string{
		{"POST " + hubtest.Model + "/commit/main", hubtest.Header, hubtest.File("late", nil)},
		{"PUT " + hubtest.Model + "/settings", `{"private":`, `false}`},
		{"POST /api/repos/create", `{"name":`, `"late"}`},
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			r := newRig(t)
			var names uint64
			status := r.sendSlowly(memory.NewBudget(240<<20), c[0], c[1], c[2], func() {
				ingesttest.Do(r.Rig, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("ann")}})
				names = must.Get(r.Cluster.Versions(t.Context())).Names
			})
			if now := must.Get(r.Cluster.Versions(t.Context())).Names; status != http.StatusUnauthorized || now != names {
				t.Errorf("%s got %d, and names changed at step %d, after %d", c[0], status, now, names)
			}
		})
	}
}

func TestASmallCommitNeedsNoMemoryThatUploadsCanHold(t *testing.T) {
	r, budget := newRig(t), memory.NewBudget(240<<20)
	must.Do(budget.Acquire(t.Context(), 0, 240<<20))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for request, body := range map[string]string{
		"/preupload/main": `{"files":[]` + strings.Repeat(" ", 100<<10) + "}",
		"/commit/main":    hubtest.Header + hubtest.File("a", ingesttest.Noise(1, 10<<10)) + hubtest.File("b", ingesttest.Noise(2, 300<<10)),
	} {
		w, req := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, hubtest.Model+request, strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer ann")
		api.Accept(budget, r.Server).ServeHTTP(w, req)
		if w.Code != http.StatusOK || ctx.Err() != nil {
			t.Errorf("%s got %d %s", request, w.Code, w.Body)
		}
	}
}
