package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"granary/internal/gateway/api"
)

func TestLogsAndMetricsHoldNoSecret(t *testing.T) {
	var seen bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&seen, &slog.HandlerOptions{Level: slog.LevelDebug})))
	fail := api.Handler(func(_ http.ResponseWriter, r *http.Request) error {
		return fmt.Errorf("%s: %w", r.URL, errors.ErrUnsupported)
	})
	mux := http.NewServeMux()
	mux.Handle("GET /api/xet/data/{bundle}", fail)
	mux.Handle("GET /{owner}/{name}/resolve/{rev}/{path...}", fail)
	mux.Handle("/", fail)

	signed, token := strings.Repeat("s1-_", 40), api.NewToken()
	for _, target := range []string{
		"/api/xet/data/" + signed, "//api/xet//data/" + signed, "/hub/api/xet/data/" + signed + "/", "/api/xet/data/abc?pass=" + signed,
		"/api/lfs/upload?ticket=" + signed + "&part=1", "/api/users/" + token, "/ann/model/resolve/" + token, "/api/xet/v1/" + signed,
	} {
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			observe(mux).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(method, target, nil))
		}
	}
	metrics := httptest.NewRecorder()
	promhttp.Handler().ServeHTTP(metrics, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	all := seen.String() + metrics.Body.String()
	for line := range strings.Lines(all) {
		if strings.Contains(line, signed[:8]) || strings.Contains(line, token[:11]) {
			t.Errorf("a secret is in %.250s", line)
		}
	}
	if !strings.Contains(all, "request failed") || !strings.Contains(all, `route="GET /api/xet/data/{bundle}"`) {
		t.Errorf("the requests were not observed:\n%s", &seen)
	}
}
