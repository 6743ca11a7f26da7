package examine_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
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

// asSafetensors and asArchive take each tensor as "name=bytes".
func asSafetensors(tensors ...string) examine.Weights {
	var entries []string
	data := ""
	for _, tensor := range tensors {
		name, t, _ := strings.Cut(tensor, "=")
		entries = append(entries, fmt.Sprintf(`%q:{"dtype":"U8","shape":[%d],"data_offsets":[%d,%d]}`, name, len(t), len(data), len(data)+len(t)))
		data += t
	}
	header := "{" + strings.Join(entries, ",") + "}"
	return stored(append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header+data...))
}

func asArchive(tensors ...string) examine.Weights { return asArchiveOf("ByteStorage", 0, tensors...) }

// asArchiveOf puts each tensor at an offset in its storage. With "name==bytes" that is the storage of the first tensor with those bytes.
func asArchiveOf(storage string, offset int, tensors ...string) examine.Weights {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	add := func(name, content string) {
		must.Get(io.WriteString(must.Get(archive.CreateHeader(&zip.FileHeader{Name: "model/" + name})), content))
	}
	number := func(n int) string { return "J" + string(binary.LittleEndian.AppendUint32(nil, uint32(n))) }
	text := func(s string) string { return "X" + number(len(s))[1:] + s }
	pickle := []string{"\x80\x02}("}
	for i, tensor := range tensors {
		name, t, _ := strings.Cut(tensor, "=")
		t, shares := strings.CutPrefix(t, "=")
		if shares {
			i = slices.IndexFunc(tensors, func(other string) bool { return strings.HasSuffix(other, "="+t) })
		} else {
			add(fmt.Sprint("data/", i), strings.Repeat("-", offset)+t)
		}
		pickle = append(pickle, text(name)+"ctorch._utils\n_rebuild_tensor_v2\n(("+text("storage")+"ctorch\n"+storage+"\n"+text(fmt.Sprint(i))+text("cpu")+
			number(offset+len(t))+"tQ"+number(offset)+number(len(t))+"\x85K\x01\x85\x89}tR")
	}
	add("data.pkl", strings.Join(pickle, "")+"u.")
	must.Do(archive.Close())
	return stored(file.Bytes())
}

func TestTwoFormatsAreOneModelIfTheirTensorsAreTheSame(t *testing.T) {
	rows, a, b := strings.Repeat("embedding", 2000), strings.Repeat("a", 9000), strings.Repeat("b", 9000)
	embedding, first, second, bias := "embedding="+rows, "layers.0="+a, "layers.1="+b, "bias1=bias"
	safe := []examine.Weights{asSafetensors(embedding, bias), asSafetensors(first, second)}
	one := func(tensors ...string) []examine.Weights { return []examine.Weights{asArchive(tensors...)} }
	many := []string{embedding, bias, first, second}
	for i := range 5000 {
		many = append(many, fmt.Sprintf("tied%d=bias", i))
	}
	for name, c := range map[string]struct {
		archives []examine.Weights
		same     bool
	}{
		"in another order":        {one(second, first, bias, embedding), true},
		"with tied weights":       {[]examine.Weights{asArchive(embedding, first, second), asArchive(bias, "head="+rows, "empty=")}, true},
		"views of their storages": {[]examine.Weights{asArchiveOf("ByteStorage", 7, embedding, bias, first, second)}, true},
		"of another type":         {[]examine.Weights{asArchiveOf("CharStorage", 0, embedding, bias, first, second)}, false},
		"one layer is tuned":      {one(embedding, bias, first, "layers.1="+strings.ToUpper(b)), false},
		"a first row is tuned":    {one("embedding=!"+rows[1:], bias, first, second), false},
		"a last row is tuned":     {one(embedding[:len(embedding)-1]+"!", bias, first, second), false},
		"layers change places":    {one(embedding, bias, "layers.0="+b, "layers.1="+a), false},
		"layers are repeated":     {one(embedding, bias, first, second, "layers.2="+a, "layers.3="+b), false},
		"with a new head":         {one(embedding, bias, first, second, "head=head"), false},
		"without a layer":         {one(embedding, bias, first), false},
		"without the bias":        {one(embedding, first, second), false},
		"renamed":                 {one("wte="+rows, bias, "h.0.fc1="+a, "h.1.fc1="+b), true},
		"renamed and reordered":   {one("wte="+rows, bias, "h.0.fc1="+b, "h.1.fc1="+a), false},
		"renamed and repeated":    {one("wte="+rows, bias, "h.0.fc1="+a, "h.1.fc1="+b, "h.2.fc1="+b), false},
		"two names change places": {one("bias1="+rows, "embedding=bias", first, second), false},
		"a numbered name is new":  {one(embedding, bias, "bias2=bias", first, second), false},
		"two shards have a name":  {[]examine.Weights{asArchive("layers.0=" + b), asArchive(embedding, bias, first, second)}, false},
		"a shard is no archive":   {append(one(embedding, bias, first, second), stored([]byte(a))), false},
		"an empty file":           {[]examine.Weights{stored(nil)}, false},
		"too many to be compared": {one(many...), false},
	} {
		if same, err := examine.SameModel(t.Context(), safe, c.archives, true); same != c.same || err != nil {
			t.Errorf("%s: %v, %v", name, same, err)
		}
	}
}

func TestLayersThatShareWeightsNeedOneNameInSafetensors(t *testing.T) {
	safe := []examine.Weights{asSafetensors("heads.0=a", "layers.0=b", "layers.1=c")}
	for archive, want := range map[string]bool{
		"heads.0=a heads.1==a layers.0=b layers.1=c":             true,
		"boxes.0=a boxes.1==a layers.0=b layers.1=c":             true,
		"heads.0=a heads.1=a layers.0=b layers.1=c":              false,
		"heads.0=x heads.1==x layers.0=b layers.1=c":             false,
		"heads.0=a heads.1=x heads.2==x layers.0=b layers.1=c":   false,
		"heads.0=a layers.0=b layers.1==b":                       false,
		"heads.0=a layers.0=b layers.1=c layers.2==b layers.3=x": false,
	} {
		for _, mayShare := range []bool{false, true} {
			same, err := examine.SameModel(t.Context(), safe, []examine.Weights{asArchive(strings.Fields(archive)...)}, mayShare)
			if same != (want && mayShare) || err != nil {
				t.Errorf("%s, if layers may share (%v): %v, %v", archive, mayShare, same, err)
			}
		}
	}
}

func TestAFailedReadSaysNothingOfAModel(t *testing.T) {
	down, archive := errors.New("the hosts are down"), asArchive("w=weights")
	for sound := 0; ; sound++ {
		reads := 0
		failing := examine.Weights{Size: archive.Size, Send: func(w io.Writer, offset, length int64) error {
			reads++
			if reads > sound {
				return down
			}
			return archive.Send(w, offset, length)
		}}
		same, err := examine.SameModel(t.Context(), []examine.Weights{asSafetensors("w=weights")}, []examine.Weights{failing}, false)
		if reads <= sound && same && err == nil {
			return
		} else if !errors.Is(err, down) {
			t.Fatalf("after %d reads: %v, %v", sound, same, err)
		}
	}
}
