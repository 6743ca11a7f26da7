package rpc

import (
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

// closed lists the routes that need the cluster's key on purpose.
var closed = []string{
	"/v1/list", "/v1/digests", "/v1/delete", "/v1/stamp", "/v7/doubts", "/v1/backup", "/v1/backup/renew", "/v1/keeper/gc-without-backup",
	"/v1/raft/messages", "/v1/raft/snapshot", "/v1/raft/report", "/v1/raft/join", "/v1/raft/reconfigure", "/v1/raft/skip",
	"/v1/raft/compare", "/v1/raft/digest", "/v1/raft/mend", "/v1/raft/state", "/v1/control/reach",
	"/v1/node/refresh", "/v2/node/key", "/v1/gateway/drop-cache", "/v1/kept-drop", "/v2/cache/page", "/v7/cache/ranges", "/v7/gateway/examine",
}

// declaredRoutes finds the routes between nodes in the source. Package dev serves only holders of the cluster's key.
func declaredRoutes() (routes []string) {
	declaration := regexp.MustCompile(`(?m)(?:Method\[.*\] += "(/[^"]*)"|= "(/v\d+/[^"]*)")`)
	must.Do(filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") && !strings.HasSuffix(path, "_test.go") && !strings.HasPrefix(path, "../dev/") {
			for _, m := range declaration.FindAllStringSubmatch(string(must.Get(os.ReadFile(path))), -1) {
				routes = append(routes, m[1]+m[2])
			}
		}
		return err
	}))
	return routes
}

func TestEveryRouteStatesItsRoles(t *testing.T) {
	stated, declared := slices.Clone(closed), declaredRoutes()
	for _, p := range permits {
		for _, route := range p.routes {
			path := route[strings.Index(route, "/"):]
			stated = append(stated, path)
			if slices.Contains(closed, path) {
				t.Errorf("%s is both open and closed", path)
			}
		}
	}
	for _, route := range declared {
		if !slices.Contains(stated, route) {
			t.Errorf("who may call %s? Add it to permits in routes.go, or to closed here", route)
		}
	}
	for _, route := range stated {
		if !slices.Contains(declared, route) {
			t.Errorf("nothing serves %s", route)
		}
	}
}

func TestAProofOpensOneNodeToOneRole(t *testing.T) {
	secret := NewSecret()
	gateway, stager := secret.Member("gateway-0"), secret.Member("stager-0")
	host := secret.Identity("host-0")
	host.Authority, host.Grant = gateway.Authority, gateway.Grant
	guard := secret.Identity("host-0").Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, c := range []struct {
		why, caller, header, request string
		want                         int
	}{
		{"a read", "gateway-0", gateway.proof("host-0"), "GET /v1/pieces/x", 200},
		{"a stager's write", "stager-0", stager.proof("host-0"), "PUT /v1/pieces/x", 200},
		{"the cluster's key", "gateway-0", tokenScheme + secret.token("host-0"), "POST /v1/delete", 200},
		{"a gateway's write", "gateway-0", gateway.proof("host-0"), "PUT /v1/pieces/x", 403},
		{"a delete", "stager-0", stager.proof("host-0"), "POST /v1/delete", 403},
		{"an unknown route", "stager-0", stager.proof("host-0"), "POST /v9/new", 403},
		{"another's name", "stager-0", gateway.proof("host-0"), "PUT /v1/pieces/x", 401},
		{"a control node's name", "control-0", gateway.proof("host-0"), "POST /v1/delete", 401},
		{"a proof that another host was shown", "gateway-0", gateway.proof("host-1"), "GET /v1/pieces/x", 401},
		{"another cluster", "gateway-0", NewSecret().Member("gateway-0").proof("host-0"), "GET /v1/pieces/x", 401},
		{"a host with a grant that it was shown", "gateway-0", host.proof("host-0"), "GET /v1/pieces/x", 401},
		{"a short proof", "gateway-0", proofScheme + "AAAA", "GET /v1/pieces/x", 401},
		{"an empty token", "gateway-0", tokenScheme, "GET /v1/pieces/x", 401},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, nil)
		r.Header.Set("Authorization", c.header)
		r.Header.Set(callerHeader, c.caller)
		guard.ServeHTTP(w, r)
		if w.Code != c.want {
			t.Errorf("%s: got %d, want %d", c.why, w.Code, c.want)
		}
	}
}
