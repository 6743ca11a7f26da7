package sim

import (
	"sync"
	"time"
)

// link limits the bandwidth of one direction. Transfers book short slices of its time in turn, so they share it fairly.
type link struct {
	mu        sync.Mutex
	bandwidth int64
	free      time.Time // when all the bytes that are booked will have been sent
}

const (
	slice = 20 * time.Millisecond
	// catchUp is how much time a link may make up after a timer has fired late.
	catchUp = slice
)

// book reserves the link for n more bytes, and returns the time at which they will have been sent.
func (l *link) book(n, bandwidth int64) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if earliest := time.Now().Add(-catchUp); l.free.Before(earliest) || l.bandwidth != bandwidth {
		l.free, l.bandwidth = earliest, bandwidth
	}
	l.free = l.free.Add(time.Duration(n * int64(time.Second) / bandwidth))
	return l.free
}

// step returns the most bytes that a transfer moves before it looks at the conditions again.
func (f Faults) step() int64 {
	const most = 1 << 20
	if f.Bandwidth == 0 {
		return most
	}
	return min(max(f.Bandwidth/int64(time.Second/slice), 256), most)
}
