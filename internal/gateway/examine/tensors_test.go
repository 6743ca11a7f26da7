package examine_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"granary/internal/gateway/examine"
	"granary/internal/must"
)

func stored(content []byte) examine.Weights {
	return examine.Weights{Size: int64(len(content)), Send: func(w io.Writer, offset, length int64) error {
		_, err := w.Write(content[offset : offset+length])
		return err
	}}
}

func asSafetensors(tensors ...string) examine.Weights {
	var entries []string
	at := 0
	for i, t := range tensors {
		entries = append(entries, fmt.Sprintf(`"t%d":{"dtype":"U8","shape":[%d],"data_offsets":[%d,%d]}`, i, len(t), at, at+len(t)))
		at += len(t)
	}
	header := "{" + strings.Join(entries, ",") + "}"
	return stored(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+strings.Join(tensors, "")...))
}

func asArchive(tensors ...string) examine.Weights {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	must.Get(io.WriteString(must.Get(archive.Create("model/data.pkl")), "a pickle"))
	for i, t := range tensors {
		must.Get(io.WriteString(must.Get(archive.CreateHeader(&zip.FileHeader{Name: fmt.Sprint("model/data/", i)})), t))
	}
	must.Do(archive.Close())
	return stored(file.Bytes())
}

func TestTwoFormatsAreOneModelIfTheirTensorsAreTheSame(t *testing.T) {
	embedding, layer, tuned := strings.Repeat("embedding", 2000), strings.Repeat("a", 9000), strings.Repeat("b", 9000)
	safe := []examine.Weights{asSafetensors(embedding, "bias"), asSafetensors(layer)}
	for name, c := range map[string]struct {
		archives []examine.Weights
		same     bool
	}{
		"in another order":       {[]examine.Weights{asArchive(layer, "bias", embedding)}, true},
		"with tied weights":      {[]examine.Weights{asArchive(embedding, layer), asArchive("bias", embedding, "")}, true},
		"one layer is tuned":     {[]examine.Weights{asArchive(tuned, "bias", embedding)}, false},
		"with a new head":        {[]examine.Weights{asArchive(layer, "bias", embedding, "head")}, false},
		"without a layer":        {[]examine.Weights{asArchive("bias", embedding)}, false},
		"a shard is no archive":  {[]examine.Weights{asArchive(layer, "bias", embedding), stored([]byte(layer))}, false},
		"an empty file":          {[]examine.Weights{stored(nil)}, false},
		"too many to be sampled": {[]examine.Weights{asArchive(append(strings.Fields(strings.Repeat("bias ", 5000)), layer, embedding)...)}, false},
	} {
		if same, err := examine.SameModel(t.Context(), safe, c.archives); same != c.same || err != nil {
			t.Errorf("%s: %v, %v", name, same, err)
		}
	}
}

func TestAFailedReadSaysNothingOfAModel(t *testing.T) {
	down, archive := errors.New("the hosts are down"), asArchive("weights")
	for sound := 0; ; sound++ {
		reads := 0
		failing := examine.Weights{Size: archive.Size, Send: func(w io.Writer, offset, length int64) error {
			reads++
			if reads > sound {
				return down
			}
			return archive.Send(w, offset, length)
		}}
		same, err := examine.SameModel(t.Context(), []examine.Weights{asSafetensors("weights")}, []examine.Weights{failing})
		if reads <= sound && same && err == nil {
			return
		} else if !errors.Is(err, down) {
			t.Fatalf("after %d reads: %v, %v", sound, same, err)
		}
	}
}
