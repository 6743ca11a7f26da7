package patch

import (
	"math/bits"
	"slices"
)

// This file judges bytes by small samples. Nothing here is part of the format.

const (
	// A plan's sample is sampleSlices slices of sliceLen bytes.
	sampleSlices, sliceLen = 16, 48
	// WorthShare is the share of its data above which a patch is not worth having. It admits fp32 weights, at about
	// 0.45, and not an optimizer's moments, at 0.7 or more.
	WorthShare = 0.55
)

// PartlyWorth reports whether a quarter of a plan's sample promises a patch worth having. So it admits fp32 weights that lie
// between the two moments of an optimizer. read fills base, which is all zeros to begin with, and data.
func (p Plan) PartlyWorth(read func(sample Request, base, data []byte) error) (bool, error) {
	sample, worth, at := p.Sample(), 0, 0
	base, data := make([]byte, sample.Len()), make([]byte, sample.Len())
	if len(sample.Bases()) == 0 {
		return false, nil
	} else if err := read(sample, base, data); err != nil {
		return false, err
	}
	for i, s := range sample {
		if Estimate(sample[i:i+1], base[at:], data[at:]) <= WorthShare {
			worth += s.Len
		}
		at += s.Len
	}
	return 4*worth >= len(data), nil
}

// Sample returns slices that are spread evenly over the plan's segments, under 1 KiB in all.
func (p Plan) Sample() (sample Request) {
	step := int64(max(Request(p).Len()/sampleSlices, sliceLen))
	at := (step - sliceLen) / 2
	for _, s := range p {
		for ; at < int64(s.Len); at += step {
			if more := append(sample, s.Clip(s.Offset+at, min(s.Offset+at+sliceLen, s.End()))); more.Fits() {
				sample = more
			}
		}
		at -= int64(s.Len)
	}
	return sample
}

// Estimate predicts the size of a patch as a share of its data, for data that differs from its base as this sample
// does. A few hundred elements are enough. Encode cannot serve for this, since it does not shrink so small a sample.
// Bytes that have no base count in full.
func Estimate(r Request, base, sample []byte) float64 {
	at, total := 0, 0.0
	for _, s := range r {
		share := 1.0
		try := func(k Kind, lead int) {
			from := at + min(lead, s.Len)
			share = min(share, movesShare(k, base[from:at+s.Len], sample[from:at+s.Len]))
		}
		if s.Base != "" && s.Kind != Unknown {
			try(s.Kind, s.Lead)
		} else if s.Base != "" {
			for _, k := range [...]Kind{Bytes, BFloat16, Float32} {
				for lead := range k.Width() {
					try(k, lead)
				}
			}
		}
		at, total = at+s.Len, total+share*float64(s.Len)
	}
	return total / float64(at)
}

// movesShare estimates what share of their size the moves of the whole elements in data take. A move costs about as
// many bits as its code has, and one or two more to say how many that is.
func movesShare(k Kind, base, data []byte) float64 {
	width, total := k.Width(), 0
	n := len(data) / width * width
	if n == 0 {
		return 1
	}
	for i := 0; i < n; i += width {
		switch width {
		case 1:
			total += bits.Len(4 * uint(byte(codes8(uint64(base[i]), uint64(data[i])))))
		case 2:
			if code := code16(le.Uint16(base[i:]), le.Uint16(data[i:])); code == far {
				total += 16
			} else {
				total += bits.Len(2 * uint(code))
			}
		case 4:
			codes := codes32(le.Uint32(base[i:]), le.Uint32(data[i:]))
			if uint16(codes) == 0 {
				codes >>= 16
			}
			total += bits.Len64(2 * uint64(codes))
		}
	}
	return float64(total) / float64(8*n)
}

// betterAlone reports whether these whole elements would take less room without their base, in which they lie at an offset.
func betterAlone(k Kind, base *baseReader, at int, data []byte) bool {
	const places = 4
	share := 0.0
	for i := range places {
		from := i * len(data) / places &^ 3
		to := min(from+sliceLen, len(data))
		share += movesShare(k, base.at(at+from, at+to), data[from:to]) / places
		if share < 0.3/places { // That settles it, and each further place would be a miss in the cache.
			return false
		}
	}
	return share > kinds[k].aloneShare
}

// guess finds the kind of the elements in data, and how many bytes come before the first whole one.
//
// The byte with a float's sign is the only one whose next bits, the top of the exponent, hardly vary. So its offsets
// modulo 4 give the width and the alignment. The rest of that byte is exponent in bf16, but mantissa in fp16.
func guess(data []byte) (_ Kind, lead int) {
	const places, words = 8, 16
	const pairs = places * words * (places*words - 1) / 2
	if len(data) < places*words*4 {
		return Bytes, 0
	}
	// For each offset, these count the pairs of bytes that agree in the three bits after the sign, and in all seven.
	var top, whole [4]int
	var tops [4][8]uint8
	var wholes [4][128]uint8
	for place := range places {
		for i, b := range data[place*len(data)/places&^3:][:4*words] {
			t, w := &tops[i%4][b>>4%8], &wholes[i%4][b%128]
			if b != 0 { // Zeros fill pruned weights and the low bytes of rounded ones.
				top[i%4], whole[i%4] = top[i%4]+int(*t), whole[i%4]+int(*w)
				*t, *w = *t+1, *w+1
			}
		}
	}
	last := slices.Index(top[:], slices.Max(top[:]))
	alike := func(after int) bool { return 5*top[(last+after)%4] > 3*top[last] }
	switch {
	case top[last] == 0 || alike(1) && top[last] < pairs/6:
		return Bytes, 0
	case alike(1):
		return Float8, 0
	case !alike(2):
		return Float32, (last + 1) % 4
	case 5*whole[last] > top[last]:
		return BFloat16, (last + 1) % 2
	}
	return Float16, (last + 1) % 2
}
