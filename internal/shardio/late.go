package shardio

import (
	"math"
	"slices"

	"granary/internal/hedge"
)

// This file decides which transfers are late. It has no clock and does no I/O.
// All times are in seconds.

// progress is one transfer as its sender or reader sees it.
type progress struct {
	age      float64 // the time since it began, which stops growing once it has finished
	answered bool    // the host has shown a sign of life
	latency  float64 // the time until that sign, or age if there has been none
	silence  float64 // the time since bytes last moved
	done     int64
	total    int64
	finished bool

	readingBack bool // it is a put that the host has confirmed, and its last block is being read back
}

// pace is the seconds that each byte has taken so far, or +Inf if none has moved.
func (p progress) pace() float64 {
	if !p.answered || p.done == 0 {
		return math.Inf(1)
	}
	return (p.age - p.latency) / float64(p.done)
}

// gap is how long the transfer can be silent merely because its link is slow. Bytes arrive in bursts, such as TLS
// records, so this is the time that one burst takes at the transfer's pace so far.
func (p progress) gap() float64 {
	const burst, longest = 16 << 10, 30
	if p.done == 0 {
		return 0
	}
	return min((p.age-p.silence-p.latency)*burst/float64(p.done), longest)
}

// speed is how a host performs, or is expected to.
type speed struct {
	latency float64
	pace    float64 // seconds for a byte
}

func (s speed) time(bytes int64) float64 { return s.latency + s.pace*float64(bytes) }

// pack describes how the better transfers of one bundle are doing right now, like the leading pack in a race.
//
// A transfer is judged against its pack, and not against a timeout. When one host is slow, it falls behind the pack
// early in its transfer and gets a spare. When all the hosts, the network or this process are slow, the pack is
// slow too. No transfer is then late, so spares add nothing to the overload.
type pack struct {
	speed
	silence float64
}

const (
	// jitter is the delay that scheduling alone can cause.
	jitter = 0.05
	// gain is how many times sooner than a transfer its spare must be expected to finish. If it were below 2, a
	// host would be replaced merely for serving two transfers at once.
	gain = 2.0
	// smallestPack is the fewest transfers that are a fair sample of the fleet.
	smallestPack = 20
)

// packOf works out the pack of some transfers. For each measure it ranks them from best to worst, and takes the
// value a third of the way down. So the pack is sound even if two thirds of the transfers are bad. Until enough of
// them have moved bytes, it takes the pace from usual.
func packOf(transfers []progress, usual speed) pack {
	third := func(otherwise float64, value func(progress) float64) float64 {
		values := make([]float64, 0, 64)
		for _, t := range transfers {
			values = append(values, value(t))
		}
		slices.Sort(values)
		if len(values) == 0 || math.IsInf(values[(len(values)-1)/3], 1) {
			return otherwise
		}
		return values[(len(values)-1)/3]
	}
	return pack{
		speed{third(0, func(t progress) float64 { return t.latency }), third(usual.pace, progress.pace)},
		third(0, func(t progress) float64 { return t.silence }),
	}
}

// capped returns the pack, but no more than a few times slower than the usual speed. It is for a pack so small that
// all its hosts may be slow by chance, as in a read or a repair.
func (p pack) capped(usual speed) pack {
	const times = 3
	return pack{speed{min(p.latency, times*usual.latency), min(p.pace, times*usual.pace)}, min(p.silence, usual.latency+jitter)}
}

// late reports whether t should get a spare, which would have to move redo bytes.
func (p pack) late(t progress, redo int64) bool {
	whole := p.time(t.total)
	evidence := jitter + whole/8 // a transfer must lag for this long before that is taken for more than noise
	farAway := t.silence > evidence+2*max(p.latency, p.silence)
	switch {
	case t.finished:
		return false
	case t.readingBack:
		return farAway
	case t.answered && t.silence > jitter+whole/16+2*p.silence:
		return true // it has stalled
	case farAway:
		return true // it has been silent for much longer than the pack took to answer
	case t.age > (gain+2)*whole+4*jitter+2*p.silence:
		return true // it keeps claiming progress, and never ends
	case t.answered && t.age-t.latency > evidence+p.silence:
		return t.pace()*float64(t.total-t.done) > gain*p.time(redo)+jitter
	}
	return false
}

// hopeless reports whether t is so far behind that noise cannot explain it. A spare for such a transfer replaces it
// and so adds no load. It is therefore not charged to the budget.
func (p pack) hopeless(t progress) bool {
	return t.age > 1+4*p.silence && p.late(t, t.total) && (t.silence > 1+4*p.silence || t.done > 0 && t.pace() > 4*gain*p.pace)
}

func newBudget() *hedge.Budget {
	return &hedge.Budget{Spares: budgetShare * 10, Per: 10, Burst: budgetBurst}
}

const (
	// budgetShare is how many spares each ordinary transfer earns. It is enough when a fifth of the hosts turn slow
	// at once.
	budgetShare = 0.3
	budgetBurst = 60
	// budgetFine is how many more spares the budget is charged when a spare turns out not to have been needed. When
	// delays are only noise, most spares are not, and the fines soon stop the waste.
	budgetFine = 4
)
