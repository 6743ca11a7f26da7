package rightofway

import (
	"errors"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// sampleEvery is ten of the ticks in which the kernel counts.
	sampleEvery = 100 * time.Millisecond
	// The cores become full when less than an eighth of their time is free, and stop being so when over half is. With one
	// threshold, the time that paused work leaves free would start it again at once.
	fullBelow, freeAbove = 0.125, 0.5
)

// usage is processor time so far, in seconds.
type usage struct {
	idle float64 // of the cores that this process may run on
	own  float64 // that this process has taken
}

// cores tells whether this process would have to share a core for any more work.
type cores struct {
	read    func() (usage, error)
	last    usage
	sampled time.Time
	full    bool
}

// areFull says yes until it has two recent samples, and no if it can take none.
func (c *cores) areFull() bool {
	passed := time.Since(c.sampled)
	if passed < sampleEvery {
		return c.full
	}
	now, err := c.read()
	// GOMAXPROCS follows a container's quota, which can be used up while the machine has idle cores.
	allowed := passed.Seconds() * float64(runtime.GOMAXPROCS(0))
	free := min(now.idle-c.last.idle, allowed-(now.own-c.last.own)) / allowed
	c.full = err == nil && (passed > lull || free < fullBelow || c.full && free <= freeAbove)
	c.last, c.sampled = now, time.Now()
	return c.full
}

func readUsage() (u usage, _ error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return u, err
	}
	self, err := fs.Self()
	if err != nil {
		return u, err
	}
	machine, machineErr := fs.Stat()
	status, statusErr := self.NewStatus()
	stat, statErr := self.Stat()
	for _, number := range status.CpusAllowedList {
		core := machine.CPU[int64(number)]
		u.idle += core.Idle + core.Iowait
	}
	u.own = stat.CPUTime()
	return u, errors.Join(machineErr, statusErr, statErr)
}
