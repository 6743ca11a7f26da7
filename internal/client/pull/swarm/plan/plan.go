// Package plan decides what one server of a swarm fetches, from whom, and when it turns to the hub. It has no clock,
// socket or lock: its caller tells it what has happened, and Next says what to do. Package peering explains stripes and
// importers.
//
// The tracker names some peers as the server's sources, and each source reports which parts it has. The server keeps a
// few requests under way, for the rarest of the next parts, to the sources that have been quickest. It asks the hub
// only for parts that no source has and that are in the stripes which the tracker gave it, unless it has no source at
// all, can reach none, or has long been given nothing.
//
// A follower need not wait for the tracker: it inherits its first sources and stripes from its fleet. Nor does it wait
// for a source that has gone silent: see silence.go.
package plan

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"granary/internal/format/peering"
)

const (
	// avoidFor is how long a source that failed is not used. One that sent wrong bytes is avoided with no time limit.
	avoidFor = 20 * time.Second
	// A server that lacks parts but has had no request under way for starvedAfter is starved, and tells the tracker so.
	starvedAfter = time.Second
	// If no tracker answers and a server has had no request under way for abandonAfter, it may fetch every stripe from
	// the hub.
	abandonAfter = 10 * time.Second
	// After despairAfter with no part and no request to the hub, it may do so whatever the tracker says, until a peer delivers again. This is
	// longer than the tracker waits for a stripe's holder, so that a slow hub is not stormed before that has been tried.
	despairAfter = 45 * time.Second
	// minAnnounceGap is how soon after one announce a problem may cause the next.
	minAnnounceGap = 400 * time.Millisecond
	// maxAvoided bounds the list of avoided sources. When it is full, the oldest entry is dropped.
	maxAvoided = 24
)

// Source is a peer that this server may fetch from, and whose offers it watches.
type Source struct {
	peering.Source
	RoundTrip time.Duration // of the network between the two, which the caller sets once it knows it

	has         bitset
	since       time.Time // when the tracker named it, or zero if it was inherited
	up          bool      // it has said what it has
	dropped     bool
	underWay    int           // requests to it that have not ended
	late        int           // requests under way that are late
	strikes     int           // requests in a row for parts that it had offered but did not have
	typicalTime time.Duration // a moving average of how long it takes for a part
	heard       time.Time     // when it last sent anything
	probed      time.Time     // when the probe that is under way began, or zero
	silent      bool
}

// Fetch is one request for a part.
type Fetch struct {
	Part int
	From *Source // nil for the hub
	Len  int     // of a part that a peer has sent, which the caller sets before Ended

	started time.Time
	after   int // how many requests to peers had succeeded when this one started
	late    bool
	excused bool // it became late because its source was silent, which may have been a false alarm
	covers  bool // it went to the hub in place of a ward's
}

// Outcome is how a request to a peer ended.
type Outcome int

const (
	Stored  Outcome = iota // the part was right, and has been stored
	Lacking                // the source does not have the part after all
	Failed
	Wrong // the bytes did not have the part's hash
)

// Steps are what to do now.
type Steps struct {
	Watch, Unwatch []*Source
	Probe          []*Source
	Start, Cancel  []*Fetch
	Announce       *peering.Report
}

type avoided struct {
	key       peering.Key
	until     time.Time // zero if there is no time limit
	hasFailed bool      // it is not merely slow
}

// Plan is one server's state.
type Plan struct {
	// SmallParts says that a part takes the hub less time to send than a request takes to reach it.
	SmallParts bool
	// IsBehind says that the other servers have taken these parts earlier, so no crowd is about to join.
	IsBehind bool

	rng     *rand.Rand
	wanted  bitset
	open    bitset  // the wanted parts that have no request under way, or only late ones
	left    int     // how many parts are wanted
	nearby  []uint8 // for each part, how many sources in the rack have it
	outside []uint8 // the same for sources in other racks

	sources  []*Source
	avoided  []avoided
	failures int // sources that have failed since one last worked
	fetches  []*Fetch
	times    recent
	partLen  int       // a moving average of the parts that peers have sent
	fromHub  int       // how many parts have come from the hub
	lastBusy time.Time // when a request was last under way
	despairs bool      // see despairAfter
	lastPart time.Time // when a part last arrived

	expectsMore bool // see ExpectMore

	duties        *peering.Duties // nil until the tracker has answered, unless they are inherited
	wards         []peering.Ward
	covered       peering.Duties // those of the wards that are missing
	began, looked time.Time      // when parts were last wanted, and when Next last looked for silent sources
	admitted      time.Time      // when the tracker first answered, with the ticket that sources ask for
	inherited     bool           // Inherit was called
	hasJoinedLate bool           // it has fetched nothing yet, and every other server has finished
	trackerSilent bool           // the last announce failed
	announcing    bool           // an announce is under way
	saidDone      bool           // the last announce said that every part is here
	announced     time.Time      // when the last announce began
	due           time.Time      // when the next is to begin
	steps         Steps
}

// New returns the plan for a set of n parts. It wants nothing yet.
func New(n int, seed uint64) *Plan {
	return &Plan{rng: rand.New(rand.NewPCG(seed, 0)), wanted: newBitset(n), open: newBitset(n),
		nearby: make([]uint8, n), outside: make([]uint8, n)}
}

// Want adds parts to fetch.
func (p *Plan) Want(now time.Time, parts []int) {
	if p.left == 0 {
		p.lastBusy, p.lastPart = now, now
	}
	p.began = now
	if p.Done() {
		p.due, p.wards = now, nil
		p.duties = nil // A server that was done has no sources, so it waits for the tracker to name some.
	}
	for _, i := range parts {
		if !p.wanted.has(i) {
			p.wanted.set(i)
			p.open.set(i)
			p.left++
		}
	}
}

// ExpectMore says whether more parts will be wanted. Until then the server is not done, and keeps its duties and sources.
func (p *Plan) ExpectMore(now time.Time, more bool) {
	p.expectsMore = more
	if p.Done() {
		p.due = now
		p.dropAll()
	}
}

// Inherit starts the plan on the orders that the server has in its fleet. It comes after the first Want, and before Next.
func (p *Plan) Inherit(o peering.Orders) {
	p.duties, p.wards, p.inherited = &o.Duties, o.Wards, true
	if !p.Done() {
		p.addSources(time.Time{}, o.Sources)
	}
}

func (p *Plan) addSources(since time.Time, list []peering.Source) {
	for _, named := range list[:min(len(list), peering.MaxListed)] {
		if !slices.ContainsFunc(p.sources, func(s *Source) bool { return s.Key == named.Key }) &&
			!slices.ContainsFunc(p.avoided, func(a avoided) bool { return a.key == named.Key }) {
			s := &Source{Source: named, has: newBitset(len(p.nearby)), since: since}
			p.sources = append(p.sources, s)
			p.steps.Watch = append(p.steps.Watch, s)
		}
	}
}

// Wants reports whether a part is still to be fetched.
func (p *Plan) Wants(part int) bool { return p.wanted.has(part) }

// Done reports whether every wanted part is stored.
func (p *Plan) Done() bool { return p.left == 0 && !p.expectsMore }

// Ordered records the tracker's answer to the last announce.
func (p *Plan) Ordered(now time.Time, o peering.Orders) {
	p.duties, p.trackerSilent, p.announcing = &o.Duties, false, false
	if p.admitted.IsZero() {
		p.admitted = now
	}
	p.hasJoinedLate = o.Needy == 1 && p.times.n+p.fromHub == 0
	p.due = now.Add(o.Again - time.Duration(p.rng.Int64N(int64(max(o.Again, 0))/4+1)))
	p.avoided = slices.DeleteFunc(p.avoided, func(a avoided) bool { return !a.until.IsZero() && now.After(a.until) })
	if p.saidDone != p.Done() {
		p.due = now
	}
	if p.Done() {
		return
	} else if p.saidDone { // More parts have been wanted since, and this answer names no sources for them.
		p.duties = nil
		return
	} else if o.Gathering && p.inherited && len(p.sources) > 0 { // The tracker will name the same ones once all have come.
		return
	}
	// A source that the tracker no longer names is dropped only when another replaces it. The tracker may have just
	// taken over from one that died, and know few servers yet.
	before := len(p.sources)
	p.wards = o.Wards
	p.addSources(now, o.Sources)
	enough := max(len(o.Sources), min(before, peersAtOnce))
	for _, s := range slices.Clone(p.sources) {
		mayDrop := s.underWay == 0 || len(p.sources) > 2*peering.MaxListed
		neverCame := s.since.IsZero() && !s.up
		if (len(p.sources) > enough && mayDrop || neverCame) && !slices.Contains(o.Sources, s.Source) {
			p.drop(s)
		}
	}
}

// Unanswered says that the last announce failed. Sources that work stay in use.
func (p *Plan) Unanswered(now time.Time) {
	p.trackerSilent, p.announcing = true, false
	p.due = now.Add(time.Second + time.Duration(p.rng.Int64N(int64(time.Second))))
}

// Refused says that the tracker has turned this server away. It then uses only the hub.
func (p *Plan) Refused(now time.Time) {
	p.dropAll()
	p.Unanswered(now)
	p.due = now.Add(avoidFor)
}

func (p *Plan) dropAll() {
	for len(p.sources) > 0 {
		p.drop(p.sources[0])
	}
}

// Offered says that a source has these parts, besides those that it offered before.
func (p *Plan) Offered(now time.Time, s *Source, parts []int) {
	if s.dropped {
		return
	}
	s.up, p.failures = true, 0
	s.heardFrom(now)
	for _, i := range parts {
		if !s.has.has(i) {
			s.has.set(i)
			p.counts(s)[i]++
		}
	}
}

// Lost records that a source has failed, so that it is avoided for a while.
func (p *Plan) Lost(now time.Time, s *Source) {
	if !s.dropped {
		p.failures++
	}
	p.avoid(s, now.Add(avoidFor), true)
}

func (p *Plan) avoidAsSlow(now time.Time, s *Source) { p.avoid(s, now.Add(avoidFor), false) }

// Ended says how a request ended. A request to the hub can fail only if it was cancelled.
func (p *Plan) Ended(now time.Time, f *Fetch, outcome Outcome) {
	current := p.removeFetch(f)
	s := f.From
	if outcome == Stored && p.wanted.has(f.Part) {
		p.wanted.clear(f.Part)
		p.open.clear(f.Part)
		p.left--
		p.cancelDuplicates(now, f.Part)
		if p.Done() {
			p.due = now
			p.dropAll()
		}
	}
	switch {
	case outcome == Wrong:
		p.avoid(s, time.Time{}, true)
	case !current:
	case s == nil:
		p.fromHub++
		p.lastPart = now
	case outcome == Stored:
		took := now.Sub(f.started)
		p.times.add(took)
		p.lastPart, p.despairs = now, false
		p.partLen = (3*cmp.Or(p.partLen, f.Len) + f.Len) / 4
		s.heardFrom(now)
		s.typicalTime, s.strikes = (p.expected(s)+took)/2, 0
	case outcome == Lacking && s.has.has(f.Part):
		s.has.clear(f.Part)
		p.counts(s)[f.Part]--
		p.strike(now, s)
	default:
		p.Lost(now, s)
	}
}

// cancelDuplicates cancels the other requests for a part that has arrived, and avoids the sources of those that were
// late.
func (p *Plan) cancelDuplicates(now time.Time, part int) {
	for _, f := range slices.Clone(p.fetches) {
		if f.Part == part && p.cancel(f) && f.late && !f.excused {
			p.avoidAsSlow(now, f.From)
		}
	}
}

func (p *Plan) strike(now time.Time, s *Source) {
	s.strikes++
	if s.strikes == 2 {
		p.Lost(now, s)
	}
}

func (p *Plan) counts(s *Source) []uint8 {
	if s.Outside {
		return p.outside
	}
	return p.nearby
}

func (p *Plan) avoid(s *Source, until time.Time, hasFailed bool) {
	if s.dropped && !until.IsZero() {
		return
	}
	p.drop(s)
	p.avoided = append(p.avoided[max(len(p.avoided)+1-maxAvoided, 0):], avoided{s.Key, until, hasFailed})
	p.announceSoon()
}

// announceSoon brings the next announce forward, unless the tracker is not answering.
func (p *Plan) announceSoon() {
	if soon := p.announced.Add(minAnnounceGap); !p.trackerSilent && soon.Before(p.due) {
		p.due = soon
	}
}

func (p *Plan) drop(s *Source) {
	if s.dropped {
		return
	}
	s.dropped = true
	p.sources = slices.DeleteFunc(p.sources, func(other *Source) bool { return other == s })
	p.steps.Unwatch = append(p.steps.Unwatch, s)
	for i := range p.nearby {
		if s.has.has(i) {
			p.counts(s)[i]--
		}
	}
	for _, f := range slices.Clone(p.fetches) {
		if f.From == s {
			p.cancel(f)
		}
	}
}

func (p *Plan) cancel(f *Fetch) bool {
	if !p.removeFetch(f) {
		return false
	}
	p.steps.Cancel = append(p.steps.Cancel, f)
	return true
}

// removeFetch takes a request off the list, and reports whether it was on it.
func (p *Plan) removeFetch(f *Fetch) bool {
	i := slices.Index(p.fetches, f)
	if i < 0 {
		return false
	}
	p.fetches = slices.Delete(p.fetches, i, i+1)
	if f.From != nil {
		f.From.underWay--
	}
	if f.late {
		f.From.late--
	} else if p.wanted.has(f.Part) {
		p.open.set(f.Part)
	}
	return true
}

// Next returns what to do. Call it after every event, and at each Tick. Carry out Watch, Probe and Start before
// Unwatch and Cancel, because the same source or request may be in both.
func (p *Plan) Next(now time.Time) Steps {
	if p.left > 0 {
		p.findSilent(now)
		p.findLate(now)
		p.cover(now)
		p.askPeers(now)
		p.askHub(now)
		if slices.ContainsFunc(p.fetches, func(f *Fetch) bool { return f.From == nil || !f.From.silent }) {
			p.lastBusy = now
		} else if now.Sub(p.lastBusy) > starvedAfter && now.Sub(p.announced) > starvedAfter {
			p.announceSoon()
		}
	}
	if !p.announcing && !now.Before(p.due) {
		p.announcing = true
		p.steps.Announce = p.report(now)
		p.announced, p.saidDone = now, p.Done()
	}
	steps := p.steps
	p.steps = Steps{}
	return steps
}

func (p *Plan) report(now time.Time) *peering.Report {
	r := &peering.Report{Duties: p.duties, Done: p.Done(), Inherited: p.inherited && p.announced.IsZero()}
	if r.Done {
		return r
	}
	for _, s := range p.sources {
		if s.up && !s.silent && len(r.Using) < peering.MaxListed {
			r.Using = append(r.Using, s.Key)
		}
	}
	for _, f := range p.fetches {
		if f.From == nil {
			r.Waiting |= peering.StripeOf(f.Part)
		}
	}
	for _, a := range p.avoided {
		r.Avoid = append(r.Avoid, a.key)
	}
	if now.Sub(p.lastBusy) > starvedAfter {
		for _, word := range p.open {
			r.Starved |= stripesOf(word)
		}
	}
	return r
}
