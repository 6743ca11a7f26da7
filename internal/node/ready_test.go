package node

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestANodeThatBeginsToStopDuringACheckIsNotReady(t *testing.T) {
	for stops, want := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		var stopping atomic.Bool
		routes := opsRoutes(func(context.Context) error { stopping.Store(stops); return nil }, &stopping)
		answer := httptest.NewRecorder()
		routes.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/readyz", nil))
		if answer.Code != want {
			t.Errorf("with stopping=%v the answer is %d %s", stops, answer.Code, answer.Body)
		}
	}
}
