package checkpoint

import (
	"maps"
	"strings"
	"testing"
)

// torch.save wrote these, in two protocols. They have a Linear(3, 2), a view of its second row, and a number of 8 bits.
const (
	stateDict2 = "\x80\x02ccollections\nOrderedDict\nq\x00)Rq\x01(X\x06\x00\x00\x00weightq\x02ctorch._utils\n_rebuild_tensor_v2\nq\x03((X\x07\x00" +
		"\x00\x00storageq\x04ctorch\nFloatStorage\nq\x05X\x01\x00\x00\x000q\x06X\x03\x00\x00\x00cpuq\x07K\x06tq\x08QK\x00K\x02K\x03\x86" +
		"q\x09K\x03K\x01\x86q\n\x89h\x00)Rq\x0btq\x0cRq\x0dX\x04\x00\x00\x00biasq\x0eh\x03((h\x04h\x05X\x01\x00\x00\x001q\x0fh\x07K\x02" +
		"tq\x10QK\x00K\x02\x85q\x11K\x01\x85q\x12\x89h\x00)Rq\x13tq\x14Rq\x15X\x03\x00\x00\x00rowq\x16h\x03((h\x04h\x05h\x06h\x07K\x06t" +
		"q\x17QK\x03K\x03\x85q\x18K\x01\x85q\x19\x89h\x00)Rq\x1atq\x1bRq\x1cX\x05\x00\x00\x00smallq\x1dctorch._utils\n_rebuild_tensor_v" +
		"3\nq\x1e((h\x04ctorch.storage\nUntypedStorage\nq\x1fX\x01\x00\x00\x002q h\x07K\x01tq!QK\x00))\x89h\x00)Rq\x22ctorch\nfloat8_e4" +
		"m3fn\nq#tq$Rq%u}q&X\x09\x00\x00\x00_metadataq'h\x00)Rq(X\x00\x00\x00\x00q)}q*X\x07\x00\x00\x00versionq+K\x01sssb."
	stateDict4 = "\x80\x04\x95\x9b\x01\x00\x00\x00\x00\x00\x00\x8c\x0bcollections\x94\x8c\x0bOrderedDict\x94\x93\x94)R\x94(\x8c\x06weight\x94\x8c" +
		"\x0ctorch._utils\x94\x8c\x12_rebuild_tensor_v2\x94\x93\x94((\x8c\x07storage\x94\x8c\x05torch\x94\x8c\x0cFloatStorage\x94\x93\x94" +
		"\x8c\x010\x94\x8c\x03cpu\x94K\x06t\x94QK\x00K\x02K\x03\x86\x94K\x03K\x01\x86\x94\x89h\x02)R\x94t\x94R\x94\x8c\x04bias\x94h\x07" +
		"((h\x08h\x0b\x8c\x011\x94h\x0dK\x02t\x94QK\x00K\x02\x85\x94K\x01\x85\x94\x89h\x02)R\x94t\x94R\x94\x8c\x03row\x94h\x07((h\x08h\x0b" +
		"h\x0ch\x0dK\x06t\x94QK\x03K\x03\x85\x94K\x01\x85\x94\x89h\x02)R\x94t\x94R\x94\x8c\x05small\x94h\x05\x8c\x12_rebuild_tensor_v3\x94" +
		"\x93\x94((h\x08\x8c\x0dtorch.storage\x94\x8c\x0eUntypedStorage\x94\x93\x94\x8c\x012\x94h\x0dK\x01t\x94QK\x00))\x89h\x02)R\x94\x8c" +
		"\x05torch\x94\x8c\x0dfloat8_e4m3fn\x94\x93\x94t\x94R\x94u}\x94\x8c\x09_metadata\x94h\x02)R\x94\x8c\x00\x94}\x94\x8c\x07version" +
		"\x94K\x01sssb."
)

func TestAStateDictOfTorchNamesItsTensors(t *testing.T) {
	want := map[string]Pickled{"weight": {"F32", "[2 3]", "0", 0, 24}, "bias": {"F32", "[2]", "1", 0, 8},
		"row": {"F32", "[3]", "0", 12, 12}, "small": {"F8_E4M3", "[]", "2", 0, 1}}
	for _, pickle := range []string{stateDict2, stateDict4} {
		if got, err := ReadStateDict(strings.NewReader(pickle), len(want)); !maps.Equal(got, want) || err != nil {
			t.Errorf("%v, %v", got, err)
		}
	}
}

func TestAPickleWithMoreThanPlainTensorsIsNotRead(t *testing.T) {
	for name, pickle := range map[string]string{
		"transposed":       strings.Replace(stateDict2, "K\x03K\x01\x86", "K\x01K\x02\x86", 1),
		"another function": strings.Replace(stateDict2, "_rebuild_tensor_v2", "system", 1),
		"an unknown type":  strings.Replace(stateDict2, "FloatStorage", "QInt8Storage", 1),
		"cut short":        stateDict2[:len(stateDict2)-1],
		"too long":         strings.Repeat("N", 1000) + stateDict2,
		"no tensors":       "\x80\x02}.",
	} {
		if got, err := ReadStateDict(strings.NewReader(pickle), 4); err == nil {
			t.Errorf("%s: %v", name, got)
		}
	}
}

// torch.save wrote this for the SGD of a Linear(1, 1).
const optimizerState = "\x80\x02}q\x00(X\x05\x00\x00\x00stateq\x01}q\x02(K\x00}q\x03X\x0f\x00\x00\x00momentum_bufferq\x04ctorch._utils\n_rebuild_tensor_v2\n" +
	"q\x05((X\x07\x00\x00\x00storageq\x06ctorch\nFloatStorage\nq\x07X\x01\x00\x00\x000q\x08X\x03\x00\x00\x00cpuq\tK\x01tq\nQK\x00K\x01K\x01\x86" +
	"q\x0bK\x01K\x01\x86q\x0c\x89ccollections\nOrderedDict\nq\r)Rq\x0etq\x0fRq\x10sK\x01}q\x11h\x04h\x05((h\x06h\x07X\x01\x00\x00\x001q\x12h\tK\x01" +
	"tq\x13QK\x00K\x01\x85q\x14K\x01\x85q\x15\x89h\r)Rq\x16tq\x17Rq\x18suX\x0c\x00\x00\x00param_groupsq\x19]q\x1a}q\x1b(X\x02\x00\x00\x00lrq\x1c" +
	"G?\xb9\x99\x99\x99\x99\x99\x9aX\x06\x00\x00\x00paramsq%]q&(K\x00K\x01euau."

func TestOnlyAPickleWithoutAModelIsATrainingState(t *testing.T) {
	// item is a key of one letter, and the value that a pickle has.
	item := func(key, pickle string) string { return "X\x01\x00\x00\x00" + key + pickle[2:len(pickle)-1] + "s" }
	for name, c := range map[string]struct {
		pickle string
		want   bool
	}{
		"an optimizer":              {optimizerState, true},
		"two of them":               {"\x80\x02}" + item("a", optimizerState) + item("b", optimizerState) + ".", true},
		"no tensors":                {"\x80\x02}.", true},
		"a model":                   {stateDict2, false},
		"a model and its optimizer": {"\x80\x02}" + item("o", optimizerState) + item("m", stateDict2) + ".", false},
		"a model in an optimizer":   {strings.TrimSuffix(optimizerState, ".") + item("m", stateDict2) + ".", false},
		"another kind of state":     {strings.Replace(optimizerState, "param_groups", "other_groups", 1), false},
		"cut short":                 {strings.TrimSuffix(optimizerState, "."), false},
	} {
		if got := IsTrainingState(strings.NewReader(c.pickle), 100); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
	if got, err := ReadStateDict(strings.NewReader(optimizerState), 100); err == nil {
		t.Errorf("an optimizer's state was read as a model's: %v", got)
	}
}

func FuzzAPickledTensorHasAPlace(f *testing.F) {
	f.Add(stateDict2)
	f.Add(stateDict4)
	f.Add(optimizerState)
	f.Fuzz(func(t *testing.T, pickle string) {
		tensors, _ := ReadStateDict(strings.NewReader(pickle), 100)
		for name, p := range tensors {
			if p.Offset < 0 || p.Size < 0 || p.Offset+p.Size < 0 {
				t.Fatalf("%q: %+v", name, p)
			}
		}
	})
}
