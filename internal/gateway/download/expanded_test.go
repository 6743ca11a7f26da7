package download

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/ingest/ingesttest"
)

func TestAnyRangeOfASpanWithPlanesIsSentInFramesThatStockClientsRead(t *testing.T) {
	var table bundle.Table
	var body []byte
	var wanted [][]byte // each chunk's frame
	encoder := new(xet.Encoder)
	for chunk := range slices.Chunk(slices.Concat(bytes.Repeat([]byte("text "), 40_000), ingesttest.Trained(0, 900_000), ingesttest.Noise(1, 200_000)), 99_999) {
		frame := encoder.AppendShortest(nil, chunk)
		table, body = table.Append(xet.ChunkHash(chunk), frame, chunk), append(body, frame...)
		if table.Entry(len(wanted)).Planes {
			frame = xet.AppendUncompressed(nil, chunk)
		}
		wanted = append(wanted, frame)
	}
	c := urlClaims{Spans: spansOf(table, []interval{{0, 1}, {1, 4}, {5, len(wanted)}})}
	whole := slices.Concat(slices.Delete(wanted, 4, 5)...)
	if _, size := c.places(); size != int64(len(whole)) || c.Spans[0].From >= expandedFrom || c.Spans[1].From < expandedFrom {
		t.Fatalf("the spans %v have %d bytes, want %d", c.Spans, size, len(whole))
	}
	rng := rand.New(rand.NewPCG(1, 1))
	read := expanding(func(_ context.Context, _ bundle.Ref, off, end int, send func([]byte, bulksend.Extent) error) (err error) {
		for page := range slices.Chunk(body[off:end], 1+rng.IntN(700_000)) {
			if err = send(page, bulksend.Extent{}); err != nil {
				break
			}
		}
		return err
	}, func() (bundle.Table, error) { return table, nil })
	for i := range 100 {
		from, to := 0, len(whole)
		if i > 0 {
			from = rng.IntN(len(whole))
			to = from + 1 + rng.IntN(len(whole)-from)>>(i%16)
		}
		var got []byte
		for _, part := range c.inBundle(byteRange{From: int64(from), To: int64(to)}) {
			if err := read(t.Context(), c.Ref, int(part.From), int(part.To), func(b []byte, _ bulksend.Extent) error {
				got = append(got, b...)
				return nil
			}); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(got, whole[from:to]) {
			t.Fatalf("bytes %d to %d are wrong", from, to)
		}
	}
}
