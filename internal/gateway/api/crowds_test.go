package api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyALargeStepWaitsForTheBeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var crowds Crowds
		r := httptest.NewRequest(http.MethodPost, "/", nil)
		prompt := func(crowd string, requests int, every time.Duration) (n int) {
			for range requests {
				if crowds.Join(r, crowd) == r {
					n++
				}
				time.Sleep(every)
			}
			return n
		}
		if n := prompt("large", 350, 10*time.Millisecond); n > 30 {
			t.Errorf("%d of a gateway's 350 bundles had their own confirmation", n)
		}
		if n := prompt("small", 16, 0); n != 16 {
			t.Errorf("only %d of a small step's 16 bundles were prompt", n)
		}
		time.Sleep(time.Second / 4)
		if n := prompt("large", 10, time.Second/4); n != 10 {
			t.Errorf("only %d of the slowest rank's last 10 bundles were prompt", n)
		}
	})
}
