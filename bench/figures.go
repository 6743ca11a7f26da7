package main

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"granary/internal/client/stockmimic"
)

// figures collects the name=value pairs that a run prints as its last line.
type figures struct{ fields []string }

func (f *figures) set(name string, value any) {
	if x, ok := value.(float64); ok {
		value = fmt.Sprintf("%.3f", x)
	}
	f.fields = append(f.fields, fmt.Sprintf("%s=%v", name, value))
}

func (f *figures) String() string { return strings.Join(f.fields, " ") }

func gb(bytes int64) float64 { return float64(bytes) / 1e9 }
func mb(bytes int64) float64 { return float64(bytes) / 1e6 }

// samples collects measurements by name. Its zero value is ready for concurrent use.
type samples struct {
	mu     sync.Mutex
	byName map[string][]float64
}

func (s *samples) add(name string, x float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName = map[string][]float64{}
	}
	s.byName[name] = append(s.byName[name], x)
}

func (s *samples) count(name string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.byName[name])
}

// quantile goes by nearest rank, so that with fewer than 100 samples p99 is the worst.
func (s *samples) quantile(name string, q float64) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	xs := s.byName[name]
	if len(xs) == 0 {
		return math.NaN()
	}
	slices.Sort(xs)
	return xs[nearestRank(q, len(xs))]
}

func nearestRank(q float64, n int) int { return max(int(math.Ceil(q*float64(n)))-1, 0) }

func (s *samples) median(name string) float64 { return s.quantile(name, 0.5) }

func (s *samples) mean(name string) (sum float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, x := range s.byName[name] {
		sum += x
	}
	return sum / float64(len(s.byName[name]))
}

// print writes a table of every series. Nothing may be added meanwhile.
func (s *samples) print() {
	fmt.Printf("%-34s %7s %9s %9s %9s %9s\n", "", "n", "min", "p50", "p99", "max")
	for _, name := range slices.Sorted(maps.Keys(s.byName)) {
		fmt.Printf("%-34s %7d %9.3f %9.3f %9.3f %9.3f\n", name, s.count(name),
			s.quantile(name, 0), s.median(name), s.quantile(name, 0.99), s.quantile(name, 1))
	}
}

// meter records the requests of Go clients: the seconds of each step, the bytes, and the failed tries.
type meter struct {
	samples
	sent, received int64
	failedTries    int
}

func (m *meter) observe(try stockmimic.Try) {
	m.add(string(try.Step)+"_s", try.Took.Seconds())
	switch try.Step {
	case stockmimic.StepRevision, stockmimic.StepTree, stockmimic.StepToken, stockmimic.StepReconstruction:
		m.add("metadata_s", try.Took.Seconds())
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sent += try.Sent
	m.received += try.Received
	if try.Err != nil && stockmimic.Retryable(try.Err) {
		m.failedTries++
		if m.failedTries <= 10 {
			fmt.Printf("a %s request failed: %v\n", try.Step, try.Err)
		}
	}
}

func (m *meter) bytes() (sent, received int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.sent, m.received
}

func timed(job func() error) (seconds float64, err error) {
	start := time.Now()
	err = job()
	return time.Since(start).Seconds(), err
}
