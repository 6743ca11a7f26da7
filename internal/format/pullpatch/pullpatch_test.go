package pullpatch

import (
	"bytes"
	"crypto/ed25519"
	"reflect"
	"testing"

	"granary/internal/format/patch"
	"granary/internal/sha256lanes"
)

const size = 40 << 20

func somePlan() Plan {
	var segments patch.Plan
	for i := range int64(1000) { // far more than one piece may have
		segments = append(segments, patch.Segment{Offset: 100 * i, Len: 90, Kind: patch.BFloat16, Lead: 1, Base: "a", BaseOffset: 7 * i})
	}
	segments = append(segments, patch.Segment{Offset: 1 << 20, Len: size - 1<<20, Base: "b"})
	return Plan{Segments: segments, Ends: Cut(segments, size, patch.MaxPieceLen), Sample: patch.Request(segments[:2]), SampleSum: "12ab"}
}

func TestAPlanSurvivesTheWireAndItsPiecesCoverTheFile(t *testing.T) {
	public, _, _ := ed25519.GenerateKey(nil)
	want := Answer{Signers: []ed25519.PublicKey{public}, Plans: []Plan{{}, somePlan()}}
	wire := AppendSigners(nil, want.Signers)
	for _, p := range want.Plans {
		wire = append(wire, p.Marshal()...)
	}
	if got, err := ParseAnswer(wire, []int64{5, size}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the answer has changed (%v)", err)
	}
	if _, err := ParseAnswer(wire, []int64{5, size - 1}); err == nil {
		t.Error("a plan that is longer than its file was accepted")
	}
	at := 0
	for _, r := range want.Plans[1].Pieces() {
		if !r.FitsPiece() || r[0].Offset != int64(at) {
			t.Errorf("the piece at %d is too large or out of place", at)
		}
		at += r.Len()
	}
	if at != size {
		t.Errorf("the pieces have %d bytes", at)
	}
}

func TestTheLongFormHasPassesAndEarlierSteps(t *testing.T) {
	public, _, _ := ed25519.GenerateKey(nil)
	chain := somePlan()
	chain.Earlier = []Step{{"first", somePlan()}, {"second", Plan{Ends: []int64{size}}}}
	want := Answer{[]ed25519.PublicKey{public}, "a,b", true, []Plan{chain}}
	if got, err := ParseAnswer(append(want.Start(), chain.MarshalWithEarlier()...), []int64{size}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the answer has changed (%v)", err)
	}
	chain.Earlier = make([]Step, MostSteps)
	if _, err := ParseAnswer(append(want.Start(), chain.MarshalWithEarlier()...), []int64{size}); err == nil {
		t.Error("too many steps were accepted")
	}
}

func TestASignatureHoldsForOnePieceOnly(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	other, _, _ := ed25519.GenerateKey(nil)
	signers, pieces := []ed25519.PublicKey{other, public}, somePlan().Pieces()
	block := Block{9, []byte("coded"), []sha256lanes.Waypoint{{7}}}
	wire := AppendBlock(nil, block)
	wire = append(wire, Sign(private, "f", pieces[0], wire)...)
	if got, rest := NextBlock(Blocks(wire)); !Verify(signers, "f", pieces[0], wire) || !reflect.DeepEqual(got, block) || len(rest) > 0 {
		t.Error("the piece cannot be read")
	}
	if Verify(signers[:1], "f", pieces[0], wire) || Verify(signers, "g", pieces[0], wire) || Verify(signers, "f", pieces[1], wire) {
		t.Error("it passes for another signer's, file's or range's")
	}
	for i := range wire {
		changed := bytes.Clone(wire)
		changed[i]++
		if Verify(signers, "f", pieces[0], changed) || Verify(signers, "f", pieces[0], wire[:i]) {
			t.Errorf("it passes although it is changed or cut at byte %d", i)
		}
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(append(Answer{}.Start(), Plan{Segments: patch.Plan{{Len: 9, Base: "a"}}, Ends: []int64{4, 9}}.MarshalWithEarlier()...))
	f.Fuzz(func(t *testing.T, wire []byte) {
		NextBlock(Blocks(wire))
		make(List, 3).Split(wire)
		a, _ := ParseAnswer(wire, []int64{size})
		for _, p := range a.Plans {
			for _, r := range p.Pieces() {
				if r.Len() == 0 || r.Len() > patch.MaxRecordLen || r[len(r)-1].End() > size {
					t.Fatalf("the piece %v was accepted", r)
				}
			}
		}
	})
}
