package patch

// Kind is the type of the elements in a stretch of bytes. A wrong kind makes a patch longer, but never wrong.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	Unknown Kind = iota // the encoder finds the kind and the alignment from a sample
	Bytes
	Float8
	BFloat16
	Float16
	Float32
	numKinds
)

var kinds = [numKinds]struct {
	width int
	// classAt is the lowest of the three bits of the exponent that are an element's class.
	classAt uint
	// aloneShare is about what weights of this kind shrink to with no base.
	aloneShare float64
}{
	Unknown:  {1, 0, 0.9},
	Bytes:    {1, 0, 0.9},
	Float8:   {1, 4, 0.83},
	BFloat16: {2, 8, 0.67},
	Float16:  {2, 11, 0.85},
	Float32:  {4, 24, 0.83},
}

// Width is the length of an element in bytes.
func (k Kind) Width() int { return kinds[k].width }

// KindOf returns the kind of a safetensors dtype.
func KindOf(dtype string) Kind {
	switch dtype {
	case "F8_E4M3", "F8_E5M2", "F8_E4M3FNUZ", "F8_E5M2FNUZ":
		return Float8
	case "BF16":
		return BFloat16
	case "F16":
		return Float16
	case "F32":
		return Float32
	}
	return Bytes
}
