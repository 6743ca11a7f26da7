package rpc

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// onePipe is a listener with one connection.
type onePipe struct {
	net.Listener
	conn net.Conn
}

func (l *onePipe) Accept() (conn net.Conn, _ error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (*onePipe) Close() error { return nil }

func TestACalleeWaitsForASlowCallerButNotForAFrozenOne(t *testing.T) {
	for name, c := range map[string]struct {
		sent  int
		whole bool
	}{"it stops sending": {3, false}, "it takes no reply": {4, true}} {
		synctest.Test(t, func(t *testing.T) {
			mux, ended, whole := http.NewServeMux(), make(chan struct{}), false
			BulkMethod[int, []byte]("/bulk").Handle(mux, func(ctx context.Context, _ int, bulk io.Reader) ([]byte, error) {
				_, err := io.Copy(io.Discard, bulk)
				time.Sleep(2 * idleLimit)
				whole = err == nil && ctx.Err() == nil
				return make([]byte, 1<<20), err
			})
			caller, callee := net.Pipe()
			defer caller.Close()
			go http.Serve(&onePipe{conn: callee}, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				defer close(ended)
				mux.ServeHTTP(w, r)
			}))
			fmt.Fprint(caller, "POST /bulk?record=1 HTTP/1.1\r\nHost: stager\r\nContent-Length: 4\r\n\r\n")
			for range c.sent {
				time.Sleep(idleLimit / 2)
				caller.Write([]byte{0})
			}
			select {
			case <-ended:
				if whole != c.whole {
					t.Errorf("%s: whole is %v", name, whole)
				}
			case <-time.After(time.Hour):
				t.Errorf("%s: the callee is still waiting", name)
			}
		})
	}
}
