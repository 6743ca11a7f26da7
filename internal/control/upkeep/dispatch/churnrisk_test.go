package dispatch

import (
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
	levels                  // of the plain bundles
	carriers                levels
	// These count the losses of a burst by their weights: plain bundles, carriers, and runs that lost any.
	weighedPlain, weighedCarriers, weighedEvents float64
}

// levels is how near to loss some bundles have been.
type levels struct {
	yearsAt [margin + 1]float64         // bundle-years, by the shards that are gone
	mended  [margin + 1]float64         // repairs, by the shards that were gone
	shares  [storage.Shards + 1]float64 // samples, by the shards that one provider had of one bundle
}

func (o *outcome) add(other outcome) {
	o.seconds, o.losses = o.seconds+other.seconds, o.losses+other.losses
	o.repairBytes, o.auditBytes = o.repairBytes+other.repairBytes, o.auditBytes+other.auditBytes
	o.oldestUnaudited = max(o.oldestUnaudited, other.oldestUnaudited)
	o.weighedPlain, o.weighedCarriers = o.weighedPlain+other.weighedPlain, o.weighedCarriers+other.weighedCarriers
	o.weighedEvents += other.weighedEvents
	o.levels.add(other.levels)
	o.carriers.add(other.carriers)
}

func (o *levels) add(other levels) {
	for n := range o.shares {
		o.shares[n] += other.shares[n]
	}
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
func (o *levels) shareWithin(gone int) float64 { return sum(o.yearsAt[:gone+1]) / sum(o.yearsAt[:]) }

func (o *outcome) counted() float64 { return float64(o.losses) / sum(o.yearsAt[:]) }

// deepest is the most shards gone at which enough repairs were seen to tell their rate.
func (o *levels) deepest() (gone int) {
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
func (o *levels) estimate(c climate, seen int) (loss float64) {
	var inflow [margin + 1]float64
	repairs := o.mended[seen] / o.yearsAt[seen]
	for k := range inflow {
		faults := o.faults(c, storage.Shards-k)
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

// faults gives the yearly rate of events that take n of the shards that are left, for each n. A provider that vanishes
// takes as many as providers were seen to have, or none: the fewer shards are left, the fewer providers still have any.
// That counts one provider fewer than there are, since a bundle that lacks many has usually lost one.
func (o *levels) faults(c climate, left int) []float64 {
	rates, mean := make([]float64, len(o.shares)), 0.0
	for n, seen := range o.shares {
		rates[n] = seen / sum(o.shares[:])
		mean += float64(n) * rates[n]
	}
	for n := range rates {
		rates[n] *= c.vanishes * min(float64(left)/mean/float64(c.providers-1), 1)
	}
	rates[1] += float64(left) * (c.leaves + c.rots)
	return rates
}
