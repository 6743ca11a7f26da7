package plan

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"granary/internal/client/pull/parts"
	"granary/internal/format/peering"
)

// SamePartAtOnce is how many callers a server sends one part to at a time. At the start everyone
// wants the same few parts, which spread faster if two callers get one soon than if twelve get it late.
const SamePartAtOnce = 2

const (
	// peersAtOnce is enough requests to fill a link to peers that are near. More would make every hop slower.
	peersAtOnce = 10
	// Peers that are far get as many more as carry fullRate bytes a second. However, the requests stay within peersWindow bytes,
	// unless that leaves fewer than fewestAtOnce.
	fullRate     = 400e6
	peersWindow  = 40 << 20
	fewestAtOnce = 6
	// MostAtOnce bounds the requests to peers that are under way and on time.
	MostAtOnce = 64
	// smallPartsAtOnce is how many small parts a server asks of the hub at a time, however few stripes it has.
	smallPartsAtOnce = parts.MostPatchesAtOnce
	// window is how many of the next parts that a source has are compared to find the rarest. It is small so that parts
	// arrive roughly in order, and a file can be hashed while it is still in memory.
	window = 64
	// A request is late once it has taken lateFactor times the median, but no sooner than soonestLate. Its part may
	// then be asked of another source as well. Once it has taken hopelessFactor times that limit, its source counts as
	// failed.
	lateFactor     = 3
	hopelessFactor = 4
	soonestLate    = 250 * time.Millisecond
	firstGuess     = time.Second // stands in for the median until a few requests have been timed
	// introductionTime is how long a server waits for a new source to say what it has, before it fetches from the hub.
	// It waits longer for sources that have finished, since they would spare the hub everything.
	introductionTime     = 500 * time.Millisecond
	longIntroductionTime = 4 * time.Second
	// If cutOffAfter sources fail in a row and none is working, the server concludes that it cannot reach its peers.
	cutOffAfter = 6
)

// recent keeps the times of the last few requests to peers.
type recent struct {
	last   [15]time.Duration
	n      int
	median time.Duration
}

func (r *recent) add(d time.Duration) {
	r.last[r.n%len(r.last)] = d
	r.n++
	sorted := r.last
	n := min(r.n, len(sorted))
	slices.Sort(sorted[:n])
	r.median = sorted[n/2]
}

// expected returns how long a source is likely to take for a part. A source that has not been tried is assumed to be
// quick, so that it gets a chance.
func (p *Plan) expected(s *Source) time.Duration { return cmp.Or(s.typicalTime, p.times.median/2) }

// findLate finds the requests to peers that have become late, and gives up on sources whose late requests still have
// not ended.
func (p *Plan) findLate(now time.Time) {
	limit := max(lateFactor*p.times.median, soonestLate)
	if p.times.n < 5 {
		limit = max(limit, lateFactor*firstGuess)
	}
	for _, f := range slices.Clone(p.fetches) {
		switch took := now.Sub(f.started); {
		case f.From == nil || f.From.dropped || f.From.silent || took < limit:
		case !f.late:
			p.makeLate(f)
		// Many other requests have succeeded since this one began, so it is the source that is slow and not this
		// server's link.
		case p.times.n-f.after > 4*max(p.atOnce(), peersAtOnce):
			p.avoidAsSlow(now, f.From)
		case took > hopelessFactor*max(limit, firstGuess):
			p.Lost(now, f.From)
		}
	}
}

// makeLate lets a request's part be asked for elsewhere.
func (p *Plan) makeLate(f *Fetch) {
	f.late = true
	f.From.late++
	p.open.set(f.Part)
}

// onTime counts the requests under way that are not late.
func (p *Plan) onTime() (peers, hub int) {
	for _, f := range p.fetches {
		if f.From == nil {
			hub++
		} else if !f.late {
			peers++
		}
	}
	return peers, hub
}

func (p *Plan) start(now time.Time, part int, from *Source) {
	f := &Fetch{Part: part, From: from, started: now, after: p.times.n}
	f.covers = from == nil && p.covered.Hub&peering.StripeOf(part) != 0
	p.open.clear(part)
	p.fetches = append(p.fetches, f)
	p.steps.Start = append(p.steps.Start, f)
	if from != nil {
		from.underWay++
	}
}

// atOnce returns how many requests to peers should be under way.
func (p *Plan) atOnce() int {
	if p.partLen == 0 {
		return peersAtOnce
	}
	inTheAir := int(fullRate * p.meanRoundTrip().Seconds())
	return max(min(peersAtOnce+inTheAir/p.partLen, peersWindow/p.partLen, MostAtOnce), fewestAtOnce)
}

func (p *Plan) meanRoundTrip() (mean time.Duration) {
	for _, s := range p.sources {
		mean += s.RoundTrip / time.Duration(len(p.sources))
	}
	return mean
}

// askPeers starts requests until enough are under way. It spreads them evenly over the sources, and favours the
// quickest.
func (p *Plan) askPeers(now time.Time) {
	underWay, _ := p.onTime()
	atOnce := p.atOnce()
	if underWay >= atOnce || len(p.sources) == 0 {
		return
	}
	// The sources in other racks come first, since the whole rack waits for what they have.
	slices.SortStableFunc(p.sources, func(a, b *Source) int {
		switch {
		case a.Outside && !b.Outside:
			return -1
		case b.Outside && !a.Outside:
			return 1
		}
		return cmp.Compare(p.expected(a), p.expected(b))
	})
	for each := 1; each <= (atOnce+len(p.sources)-1)/len(p.sources); each++ {
		for _, s := range p.sources {
			if underWay == atOnce || s.underWay >= each || s.isBehind() {
				continue
			}
			if part, ok := p.rarest(s); ok {
				p.start(now, part, s)
				underWay++
			}
		}
	}
}

// rarest picks the part to ask a source for: of the next few that it has, the one that the fewest sources have. A
// source in another rack is asked only for parts that this server imports and that no source in this rack has.
func (p *Plan) rarest(s *Source) (best int, ok bool) {
	allowed, counts := wordOf(peering.AllStripes), p.counts(s)
	if s.Outside {
		allowed = wordOf(p.imports())
	}
	seen, ties := 0, 0
	for w := 0; w < len(p.open) && seen < window; w++ {
		for word := p.open[w] & s.has[w] & allowed; word != 0 && seen < window; word &= word - 1 {
			i := w*64 + bits.TrailingZeros64(word)
			if s.Outside && p.nearby[i] > 0 && p.isInRack(i) {
				continue
			}
			seen++
			if ties == 0 || counts[i] < counts[best] {
				best, ties = i, 1
			} else if counts[i] == counts[best] {
				ties++
				if p.rng.IntN(ties) == 0 {
					best = i
				}
			}
		}
	}
	return best, ties > 0
}

// hubStripes returns the stripes whose parts may be fetched from the hub now, if no source has them.
func (p *Plan) hubStripes(now time.Time) peering.Stripes {
	if p.duties == nil && !p.trackerSilent {
		return 0
	}
	if _, toHub := p.onTime(); toHub == 0 && now.Sub(p.lastPart) > despairAfter {
		p.despairs = true
	}
	if p.despairs {
		return peering.AllStripes
	}
	if p.trackerSilent && now.Sub(p.lastBusy) > abandonAfter {
		p.duties = &peering.Duties{Import: peering.AllStripes, Hub: peering.AllStripes}
	}
	working := slices.ContainsFunc(p.sources, func(s *Source) bool { return s.up })
	if len(p.sources) == 0 || !working && p.failures >= cutOffAfter {
		return peering.AllStripes
	}
	patience := introductionTime
	if p.hasJoinedLate {
		patience = longIntroductionTime
	} else if now.Sub(p.lastBusy) > starvedAfter {
		return p.duties.Hub | p.covered.Hub
	}
	if !working && slices.ContainsFunc(p.sources, func(s *Source) bool { return now.Sub(s.since) < patience }) {
		return 0
	}
	return p.duties.Hub | p.covered.Hub
}

func (p *Plan) askHub(now time.Time) {
	stripes := p.hubStripes(now)
	if stripes == 0 {
		return
	}
	_, underWay := p.onTime()
	room := p.hubAtOnce(stripes) - underWay
	for w := 0; w < len(p.open) && room > 0; w++ {
		for word := p.open[w] & wordOf(stripes); word != 0 && room > 0; word &= word - 1 {
			if i := w*64 + bits.TrailingZeros64(word); p.despairs || !p.availableFromPeer(i) {
				p.start(now, i, nil)
				room--
			}
		}
	}
}

// hubAtOnce returns how many requests to the hub may be under way. It starts with few, so that the first parts come soon
// and can be served to peers, and since servers that are about to join will take over some of the stripes.
func (p *Plan) hubAtOnce(stripes peering.Stripes) int {
	switch {
	case !p.SmallParts:
		return max(min(2+p.fromHub, bits.OnesCount16(uint16(stripes))), 2)
	case p.inherited || p.IsBehind:
		return smallPartsAtOnce
	}
	return min(2+p.fromHub, smallPartsAtOnce)
}

// availableFromPeer reports whether some source has the part, may be asked for it, and is not behind.
func (p *Plan) availableFromPeer(part int) bool {
	return slices.ContainsFunc(p.sources, func(s *Source) bool {
		return s.has.has(part) && !s.isBehind() && (!s.Outside || p.imports()&peering.StripeOf(part) != 0)
	})
}

// isInRack reports whether a source of this rack that is not silent has the part.
func (p *Plan) isInRack(part int) bool {
	return slices.ContainsFunc(p.sources, func(s *Source) bool { return !s.Outside && !s.silent && s.has.has(part) })
}

// isBehind reports whether a source is late with a request or a probe, and so is asked for nothing more.
func (s *Source) isBehind() bool { return s.late > 0 || s.silent }
