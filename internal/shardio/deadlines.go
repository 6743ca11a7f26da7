package shardio

import (
	"slices"
	"sync"
	"time"
)

// Deadlines on work with hosts are set for links of at least slowestUsual bytes a second. When most links are slower, all
// of them stretch alike, since work that is cut off and begun again would never end. A few slow hosts stretch nothing.
const (
	slowestUsual = 100 << 10
	// mostStretch covers links of under 1 kB a second.
	mostStretch = 256
	// longestSilence ends a check's read, or a host's last try at any read, that brings no byte, and does not stretch: hosts that stall look like slow links.
	longestSilence = time.Minute
	// The stretch follows the median of the hosts that were used last: at most pacesKept, and at least pacesNeeded.
	pacesKept, pacesNeeded = 30, 10
)

// paces has the pace of each recent host's last transfer in one direction. Unlike a score, that is the pace as it was
// met, however many transfers shared the link, and it changes at once.
type paces struct {
	mu     sync.Mutex
	recent []hostPace // the oldest first
}

type hostPace struct {
	host string
	pace float64 // seconds for a byte
}

// note records that a transfer moved some bytes, whether or not it finished. One that was both small and short says
// nothing of the link.
func (p *paces) note(host string, bytes int64, seconds float64) {
	if bytes == 0 || bytes < rateSample && seconds < timeToProve {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recent = append(slices.DeleteFunc(p.recent, func(h hostPace) bool { return h.host == host }), hostPace{host, seconds / float64(bytes)})
	p.recent = p.recent[max(len(p.recent)-pacesKept, 0):]
}

// stretch is how many times longer a deadline must be. It allows for half the median speed.
func (p *paces) stretch() float64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.recent) < pacesNeeded {
		return 1
	}
	all := make([]float64, len(p.recent))
	for i, h := range p.recent {
		all[i] = h.pace
	}
	slices.Sort(all)
	return min(max(2*all[len(all)/2]*slowestUsual, 1), mostStretch)
}

// Stretch lengthens a limit on work with hosts, if most of their links have lately been very slow.
func (f *Fleet) Stretch(limit time.Duration) time.Duration {
	return time.Duration(float64(limit) * f.stretch())
}

func (f *Fleet) stretch() float64 { return max(f.puts.paces.stretch(), f.gets.paces.stretch()) }

// timeToRead is how long one host may take to send this many bytes.
func (f *Fleet) timeToRead(size int64) time.Duration { return f.Stretch(usualTimeToRead(size)) }

func usualTimeToRead(size int64) time.Duration {
	return 15*time.Second + time.Duration(size/slowestUsual)*time.Second
}

// LeastRate is the rate, in bytes a second, below which a read of this size would miss even the longest deadline. Such a read is given
// up at once. Hosts that trickle would otherwise stretch the deadline by themselves, and count as safe for the hours until it.
func LeastRate(size int64) float64 {
	return float64(size) / (mostStretch * usualTimeToRead(size).Seconds())
}
