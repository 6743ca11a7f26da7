package trainer

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// Resumed returns the commits of transformers' Trainer with hub_strategy="checkpoint", in several jobs of some steps each.
// Each step is two commits. Each job has its own log and arguments.
func Resumed(rng *rand.Rand, jobs, steps int) (commits []Commit) {
	for job := range jobs {
		args := File{"training_args.bin", rng.Uint64(), tinySize}
		for step := range steps {
			model := []File{{"model.safetensors", rng.Uint64(), weightsSize}, args}
			log := File{fmt.Sprintf("runs/%d/events.out.tfevents.%[1]d", job), rng.Uint64(), tinySize + step}
			whole := slices.Concat(model, []File{{"optimizer.pt", rng.Uint64(), 2 * weightsSize}, {indexName, rng.Uint64(), tinySize}})
			for i := range whole {
				whole[i].Path = "last-checkpoint/" + whole[i].Path
			}
			commits = append(commits, Commit{Summary: "Training", Add: append(model, log)}, Commit{Summary: "Training", Add: whole, Whole: whole})
		}
	}
	return commits
}

// Orbax returns the commits of a job that holds three steps, each in a folder. Its files are named by hashes.
func Orbax(rng *rand.Rand, steps int) (commits []Commit) {
	for step := range steps {
		c := Commit{Summary: "Upload"}
		for range 3 {
			c.Add = append(c.Add, File{fmt.Sprintf("step_%d/default/d/%032x", 100*step, rng.Uint64()), rng.Uint64(), weightsSize + rng.IntN(tinySize)})
		}
		if step >= 3 {
			for _, old := range commits[step-3].Add {
				c.Delete = append(c.Delete, old.Path)
			}
		}
		c.Whole = c.Add
		commits = append(commits, c)
	}
	return commits
}
