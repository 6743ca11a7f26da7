package trainer

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// FineTune returns the commits of a job that changes one in twenty of its tensors before each upload.
// Like the stock client, it commits only the shards that have changed.
func FineTune(rng *rand.Rand, shards, tensors, uploads int) (commits []Commit) {
	model := make([]File, shards)
	changed := rng.Perm(tensors)
	for range uploads {
		c := Commit{Summary: "Upload"}
		for i := range model {
			if slices.ContainsFunc(changed, func(tensor int) bool { return tensor%shards == i }) {
				model[i] = File{fmt.Sprintf("model-%d.safetensors", i), rng.Uint64(), weightsSize / shards}
				c.Add = append(c.Add, model[i])
			}
		}
		c.Whole = slices.Clone(model)
		commits = append(commits, c)
		changed = rng.Perm(tensors)[:tensors/20]
	}
	return commits
}
