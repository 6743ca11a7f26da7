package shardio

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// forgetting is the time in which a host's score fades towards the usual by a factor of e.
	forgetting = 30 * time.Second
	// maxRelapses is how often that time can double, for a host that fails again each time it is tried.
	maxRelapses = 3
	// rateSample is the fewest bytes that say anything of a host's bandwidth.
	rateSample = 256 << 10
	// failurePenalty is the seconds that a first failure adds to a host's expected time.
	failurePenalty = 1.0
	maxPenalty     = 60.0
)

// scores is what this process has seen of the hosts' speed, in one direction.
//
// A host's score fades towards the fleet's usual speed. A slow host is thus avoided for a while, the longer the
// slower it was. Then it gets a real transfer again, which a spare can overtake if it is still slow. There are no
// probes, because real transfers measure exactly what matters, and an idle hub then sends nothing.
type scores struct {
	mu    sync.Mutex
	hosts map[string]*score
	usual speed // it tracks the median of all samples
	seen  speed // how many samples each field of usual is based on; these are counts, not a speed

	// A host that takes less than alike times the usual time is treated as usual. Such small differences mostly
	// reflect past load, and following them would crowd each burst onto the hosts that the last burst did not use.
	alike float64
}

// score is one host's record.
type score struct {
	speed              // a field is 0 until it has been measured
	penalty  float64   // seconds added to its expected time, for failures
	at       time.Time // when speed and penalty were last faded
	relapses int       // how often it has failed again after being avoided; each success takes one off
	blamed   time.Time // when it last failed
	active   int       // how many transfers this process has under way with it
}

func newScores() *scores {
	return &scores{hosts: map[string]*score{}, usual: speed{latency: 0.05, pace: 1 / 12.5e6}}
}

// current returns the host's record, faded up to now.
func (s *scores) current(host string, now time.Time) *score {
	h := s.hosts[host]
	if h == nil {
		h = &score{at: now}
		s.hosts[host] = h
	}
	if elapsed := now.Sub(h.at); elapsed >= time.Second {
		keep := math.Exp(-elapsed.Seconds() / (forgetting << h.relapses).Seconds())
		h.latency, h.pace = fade(h.latency, s.usual.latency, keep), fade(h.pace, s.usual.pace, keep)
		h.penalty, h.at = h.penalty*keep*keep, now
	}
	return h
}

// fade moves a measured value towards another on a logarithmic scale, keeping that fraction of the distance.
func fade(value, towards, keep float64) float64 {
	if value == 0 {
		return 0
	}
	return towards * math.Pow(value/towards, keep)
}

func (s *scores) speedOf(h *score) speed {
	known := h.speed
	if known.latency == 0 {
		known.latency = s.usual.latency
	}
	if known.pace == 0 {
		known.pace = s.usual.pace
	}
	return known
}

// expect returns the seconds that host should take to move this many bytes, while it also serves this process's
// other transfers.
func (s *scores) expect(host string, bytes int64, now time.Time) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.current(host, now)
	known := s.speedOf(h)
	if known.time(bytes) < s.alike*s.usual.time(bytes) {
		known = s.usual
	}
	return known.time(bytes*int64(1+h.active)) + h.penalty
}

// queued is the seconds that this process's transfers with host should take at the usual speed, if each has that many
// bytes.
func (s *scores) queued(host string, bytes int64, now time.Time) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usual.pace * float64(bytes) * float64(s.current(host, now).active)
}

// active is how many transfers this process has under way with host.
func (s *scores) active(host string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.hosts[host]; h != nil {
		return h.active
	}
	return 0
}

func (s *scores) usualSpeed() speed {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usual
}

// begin counts a new transfer as load on the host, and returns how many the host now has.
func (s *scores) begin(host string, now time.Time) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.current(host, now)
	h.active++
	return h.active
}

// end updates a host's score from a transfer that has ended, whether or not it finished. sharing is what begin
// returned for it.
func (s *scores) end(host string, sharing int, t progress, failed bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.current(host, now)
	shared := float64(sharing+h.active) / 2
	h.active--
	switch {
	case failed:
		if !h.blamed.IsZero() && now.Sub(h.blamed) > forgetting/2 {
			h.relapses = min(h.relapses+1, maxRelapses)
		}
		h.blamed = now
		h.penalty = min(max(2*h.penalty, failurePenalty), maxPenalty)
	case t.finished:
		h.penalty /= 2
		if h.relapses == 0 {
			h.blamed = time.Time{}
		}
		h.relapses = max(h.relapses-1, 0)
	}
	known := s.speedOf(h)
	// An unfinished transfer gives only a lower bound on the host's time, so it counts only if that is worse than
	// the score so far.
	if t.answered || t.latency > known.latency {
		learn(&h.latency, &s.usual.latency, &s.seen.latency, t.latency)
	}
	pace := (t.age - t.latency) / float64(max(t.done, rateSample)) / shared
	if t.answered && (t.done >= rateSample || t.age-t.latency > jitter && pace > known.pace) {
		learn(&h.pace, &s.usual.pace, &s.seen.pace, pace)
	}
}

// learn moves a host's value halfway to the sample, on a logarithmic scale. It moves the usual value by only a
// small step, so that outliers cannot drag it far.
func learn(host, usual, seen *float64, sample float64) {
	sample = max(sample, 1e-12)
	if *host == 0 {
		*host = sample
	}
	*host = math.Sqrt(*host * sample)
	*seen++
	step := 1.02 + 2 / *seen
	*usual = min(max(sample, *usual/step), *usual*step)
}

// report returns the hosts that are far slower than the usual.
func (s *scores) report(now time.Time) (slow []HostScore) {
	const fullShard, notable = 64 << 20 / 10, 3
	s.mu.Lock()
	defer s.mu.Unlock()
	describe := func(name string, v speed, penalty float64) HostScore {
		// A host is failing while its penalty is as large as a fresh one, or outweighs the time that it takes for a
		// shard.
		failing := penalty >= min(failurePenalty, v.time(fullShard))
		return HostScore{name, time.Duration(v.latency * float64(time.Second)), int64(1 / v.pace),
			(v.time(fullShard) + penalty) / s.usual.time(fullShard), failing}
	}
	for name := range s.hosts {
		h := s.current(name, now)
		if d := describe(name, s.speedOf(h), h.penalty); d.Slowness >= notable && s.speedOf(h).time(fullShard)+h.penalty > 4*jitter {
			slow = append(slow, d)
		}
	}
	return slow
}

// ScoresReport is the name under which heartbeats carry Scores.
const ScoresReport = "host-scores"

// Scores is what one process has seen of the hosts lately. To keep heartbeats
// small it names only the hosts that it avoids.
type Scores struct {
	Slow []HostScore // the worst first, and at most 128
}

// HostScore is how a host performs, in its worse direction.
type HostScore struct {
	Name           string
	Latency        time.Duration
	BytesPerSecond int64
	Slowness       float64 // the expected time for a full shard, as a multiple of the usual
	Failing        bool    // requests to it have failed or been given up lately
}

// Scores returns the current scores.
func (f *Fleet) Scores() Scores {
	slow := append(f.puts.report(time.Now()), f.gets.report(time.Now())...)
	slices.SortFunc(slow, func(a, b HostScore) int { return cmp.Compare(b.Slowness, a.Slowness) })
	named := map[string]bool{}
	slow = slices.DeleteFunc(slow, func(h HostScore) bool {
		defer func() { named[h.Name] = true }()
		return named[h.Name] || len(named) >= 128
	})
	return Scores{slow}
}
