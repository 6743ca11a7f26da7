package dispatch

import (
	"math"
	"time"

	"granary/internal/catalog/storage"
)

// margin is how many shards a bundle can lose.
const margin = storage.Shards - storage.ShardsNeeded

// outcome is what a run of the model saw. Bytes are scaled up to the whole hub.
type outcome struct {
	seconds                 float64
	repairBytes, auditBytes float64
	oldestUnaudited         time.Duration
	losses                  int
	yearsAt                 [margin + 1]float64 // bundle-years, by the shards that are gone
	mended                  [margin + 1]float64 // repairs, by the shards that were gone
}

func (o *outcome) add(other outcome) {
	o.seconds, o.losses = o.seconds+other.seconds, o.losses+other.losses
	o.repairBytes, o.auditBytes = o.repairBytes+other.repairBytes, o.auditBytes+other.auditBytes
	o.oldestUnaudited = max(o.oldestUnaudited, other.oldestUnaudited)
	for k := range o.yearsAt {
		o.yearsAt[k] += other.yearsAt[k]
		o.mended[k] += other.mended[k]
	}
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// shareWithin is the share of the time for which a bundle lacked at most this many shards.
func (o *outcome) shareWithin(gone int) float64 { return sum(o.yearsAt[:gone+1]) / sum(o.yearsAt[:]) }

func (o *outcome) counted() float64 { return float64(o.losses) / sum(o.yearsAt[:]) }

// deepest is the most shards gone at which enough repairs were seen to tell their rate.
func (o *outcome) deepest() (gone int) {
	for k := range o.mended {
		if o.mended[k] >= 100 {
			gone = k
		}
	}
	return gone
}

// estimate is a bundle's yearly chance of loss, judged only from what was seen with up to the given shards gone.
//
// Up to there, the share of time at each level is as observed. Each deeper level is entered by faults at their known
// rates. It is left by a further fault, or by a repair, which is taken to come no sooner than at the last level seen.
// Loss is the flow past the last level. This treats faults as independent, except within one provider.
func (o *outcome) estimate(c climate, seen int) (loss float64) {
	var inflow [margin + 1]float64
	repairs := o.mended[seen] / o.yearsAt[seen]
	for k := range inflow {
		faults := c.faults(storage.Shards - k)
		share := o.yearsAt[k] / sum(o.yearsAt[:])
		if k > seen {
			share = inflow[k] / (repairs + sum(faults[1:]))
		}
		for n := 1; n < len(faults); n++ {
			if k+n > margin {
				loss += share * faults[n]
			} else {
				inflow[k+n] += share * faults[n]
			}
		}
	}
	return loss
}

// faults gives the yearly rate of events that take n of the shards that are left, for each n. Those shards are taken
// to lie with one provider fewer than there are, since a bundle that lacks many has usually lost one.
func (c climate) faults(left int) []float64 {
	rates, p := make([]float64, c.domainCap()+1), 1/float64(c.providers-1)
	rates[1] = float64(left) * (c.leaves + c.rots)
	for n, binomial := 0, math.Pow(1-p, float64(left)); n <= left; n++ {
		rates[min(n, c.domainCap())] += c.vanishes * binomial
		binomial *= float64(left-n) / float64(n+1) * p / (1 - p)
	}
	return rates
}
