package patch

import (
	"fmt"
	"testing"

	"granary/internal/format/safetensors"
)

func TestBasesWithTheSameTensorsAreWeighedOnceForAFile(t *testing.T) {
	var tensors []safetensors.Tensor
	for i := range int64(40) {
		tensors = append(tensors, safetensors.Tensor{Identity: safetensors.Identity{Name: fmt.Sprint(i)}, From: 8 + 8*i, To: 16 + 8*i})
	}
	var bases []File
	for i := range 50 {
		bases = append(bases, File{ID: fmt.Sprint(i), Tensors: tensors})
	}
	bases[49].Tensors = tensors[:20]
	weighed := 0
	plan := NewMatcher(bases).byTensor(File{Size: tensors[39].To, Tensors: tensors}, func(base int) int {
		weighed++
		return base
	})
	if weighed > 2*len(bases) || plan[0].Base != "49" || plan[len(plan)-1].Base != "48" {
		t.Errorf("%d bases were weighed, for the plan %+v", weighed, plan)
	}
}
