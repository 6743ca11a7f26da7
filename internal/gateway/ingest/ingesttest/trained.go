package ingesttest

// Trained returns n bytes that compress like bf16 weights. Each step changes one weight in 100, and so every chunk.
func Trained(step, n int) []byte {
	b := Noise(77, n)
	for i := 1; i < n; i += 2 {
		b[i] = b[i]&0x80 | 0x3c
	}
	for i := 0; i < n; i += 200 {
		b[i] += byte(step)
	}
	return b
}
