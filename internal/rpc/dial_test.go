package rpc

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"

	"golang.org/x/sys/unix"

	"granary/internal/linux"
	"granary/internal/must"
)

func TestOnlyAStagersCallsToHostsGiveWayAndNoneSendsAfterItsClose(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	for call, want := range map[[2]string]int{{"stager-0", "host-0"}: linux.BulkPriority, {"stager-0", "stager-1"}: linux.UsualPriority,
		{"stager-0", "control-0"}: linux.UsualPriority, {"gateway-0", "stager-0"}: linux.UsualPriority, {"control-0", "host-0"}: linux.UsualPriority} {
		priority, linger := -1, &unix.Linger{}
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
			must.Do(must.Get(got.Conn.(*net.TCPConn).SyscallConn()).Control(func(socket uintptr) {
				priority = must.Get(unix.GetsockoptInt(int(socket), unix.SOL_SOCKET, linux.SocketPriority))
				linger = must.Get(unix.GetsockoptLinger(int(socket), unix.SOL_SOCKET, unix.SO_LINGER))
			}))
		}})
		req := must.Get(http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil))
		must.Get(NewClient(NewSecret(), call[0]).Do(Peer{Name: call[1], URL: server.URL}, req)).Body.Close()
		if priority != want || *linger != (unix.Linger{Onoff: 1}) {
			t.Errorf("%s calls %s with priority %d, and %+v", call[0], call[1], priority, linger)
		}
	}
}
