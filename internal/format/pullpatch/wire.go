package pullpatch

// This file has the wire form of an Answer: its start, and then each plan.

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"slices"

	"granary/internal/format/fields"
	"granary/internal/format/patch"
)

// longForm begins the long form. The short one begins with the number of signers, which is never zero.
const longForm = 0

// Start returns the start of the long form. Each plan's MarshalWithEarlier follows.
func (a Answer) Start() []byte {
	takesLists := 0
	if a.TakesLists {
		takesLists = 1
	}
	return AppendSigners(appendText(fields.Append(nil, longForm, takesLists), a.Passes), a.Signers)
}

func appendText(wire []byte, text string) []byte {
	return append(fields.Append(wire, len(text)), text...)
}

// MarshalWithEarlier returns the plan as the long form has it.
func (p Plan) MarshalWithEarlier() []byte {
	wire := fields.Append(p.Marshal(), len(p.Earlier))
	for _, step := range p.Earlier {
		wire = append(appendText(wire, step.SHA256), step.Marshal()...)
	}
	return wire
}

// AppendSigners appends the start of the short form. Each plan's Marshal follows.
func AppendSigners(wire []byte, signers []ed25519.PublicKey) []byte {
	return append(fields.Append(wire, len(signers)), slices.Concat(signers...)...)
}

// Marshal returns the plan as the short form has it.
func (p Plan) Marshal() []byte {
	bases := slices.Concat(patch.Request(p.Segments), p.Sample).Bases()
	wire := fields.Append(nil, len(bases))
	for _, text := range append(bases, p.SampleSum) {
		wire = appendText(wire, text)
	}
	for _, segments := range [][]patch.Segment{p.Segments, p.Sample} {
		wire = fields.Append(wire, len(segments))
		for _, s := range segments {
			wire = fields.Append(wire, int(s.Offset), s.Len, int(s.Kind), s.Lead, 1+slices.Index(bases, s.Base), int(s.BaseOffset))
		}
	}
	wire = fields.Append(wire, len(p.Ends))
	var at int64
	for _, end := range p.Ends {
		wire, at = fields.Append(wire, int(end-at-1)), end
	}
	return wire
}

var errMalformed = errors.New("the hub's plans for patches are malformed")

// ParseAnswer reads the answer about wanted files of these sizes.
func ParseAnswer(wire []byte, sizes []int64) (a Answer, _ error) {
	r := &fields.Reader{Rest: wire}
	isLong := len(wire) > 0 && wire[0] == longForm
	if isLong {
		r.Take(1)
		a.TakesLists = r.Number(1) == 1
		a.Passes = string(r.Take(r.Number(len(r.Rest))))
	}
	for range r.Number(len(r.Rest) / ed25519.PublicKeySize) {
		a.Signers = append(a.Signers, r.Take(ed25519.PublicKeySize))
	}
	for _, size := range sizes {
		plan := readPlan(r, int(size))
		if isLong {
			for range r.Number(MostSteps - 1) {
				plan.Earlier = append(plan.Earlier, Step{readName(r), readPlan(r, int(size))})
			}
		}
		a.Plans = append(a.Plans, plan)
	}
	if !r.Done() {
		return Answer{}, errMalformed
	}
	return a, nil
}

func readName(r *fields.Reader) string { return string(r.Take(r.Number(2 * sha256.Size))) }

func readPlan(r *fields.Reader, size int) (p Plan) {
	bases := []string{""}
	for range r.Number(MaxFiles) {
		bases = append(bases, readName(r))
	}
	p.SampleSum = readName(r)
	p.Segments = readSegments(r, size, bases)
	p.Sample = patch.Request(readSegments(r, size, bases))
	at := 0
	for range r.Number(len(r.Rest)) {
		at += 1 + r.Number(patch.MaxRecordLen-1)
		p.Ends = append(p.Ends, int64(at))
	}
	if at > size || !p.Sample.Fits() {
		r.Fail()
	}
	return p
}

func readSegments(r *fields.Reader, size int, bases []string) (p patch.Plan) {
	const numbersEach = 6
	for range r.Number(len(r.Rest) / numbersEach) {
		p = append(p, patch.Segment{Offset: int64(r.Number(size)), Len: r.Number(size), Kind: patch.Kind(r.Number(255)), Lead: r.Number(255),
			Base: bases[r.Number(len(bases)-1)], BaseOffset: int64(r.Number(1 << 60))})
	}
	if !p.Valid() {
		r.Fail()
	}
	return p
}
