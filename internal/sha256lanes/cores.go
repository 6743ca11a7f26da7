package sha256lanes

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"granary/internal/linux"
)

// measureEvery is a few of the ticks in which the kernel gives idle time.
const measureEvery = 30 * time.Millisecond

// coreGauge tells how many cores this process can have now: those that it uses, and those that are idle. That is fewer than
// GOMAXPROCS when other programs keep them busy.
type coreGauge struct {
	cores atomic.Int64 // zero until it has been measured

	mu       sync.Mutex
	measured time.Time
	total    time.Duration // this process's processor time and the cores' idle time, as they were then
}

func (g *coreGauge) usable() int {
	if cores := g.cores.Load(); cores > 0 {
		return int(cores)
	}
	return runtime.GOMAXPROCS(0)
}

// update measures again, if that is due.
func (g *coreGauge) update() {
	if !g.mu.TryLock() {
		return
	}
	defer g.mu.Unlock()
	elapsed := time.Since(g.measured)
	if elapsed < measureEvery {
		return
	}
	g.measured = time.Now()
	var own syscall.Rusage
	idle, err := linux.IdleTime()
	if err != nil || syscall.Getrusage(syscall.RUSAGE_SELF, &own) != nil {
		return
	}
	total := idle + time.Duration(own.Utime.Nano()+own.Stime.Nano())
	// A long pause says less about the next burst of work than the last burst does.
	if elapsed < 10*measureEvery {
		g.cores.Store(min(max(int64((total-g.total)/elapsed), 1), int64(runtime.GOMAXPROCS(0))))
	}
	g.total = total
}
