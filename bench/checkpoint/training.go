package checkpoint

import "slices"

// legSteps is for how many steps a weight keeps its direction. With this number a walk strays as far as one under Adam's
// momentum of 0.9. Independent steps would stray a quarter as far, and so flatter any patch against an old version.
const legSteps = 16

// training is what lies between two versions.
type training struct {
	steps int
	rate  float32 // a step's standard deviation over that of the weights
}

// Versions that are further apart than one leg are independent, so a single leg stands for all the steps between them.
var trainings = map[Change]training{
	SmallStep: {1, 1.48e-5},
	Step:      {1, 2.68e-5},
	Trained:   {5, 1.62e-5},
	Tuned:     {legSteps, 3.6e-5},
	Dense:     {legSteps, 3.5e-4},
	State:     {1, 0.1},
}

// walk is how far the weights of a tensor have moved.
type walk struct {
	legs  []float32 // the standard deviation of each straight stretch, over that of the weights
	steps int
}

func (w walk) after(t training) walk {
	w.legs = slices.Clone(w.legs)
	for range t.steps {
		if w.steps%legSteps == 0 {
			w.legs = append(w.legs, 0)
		}
		w.legs[len(w.legs)-1] += t.rate
		w.steps++
	}
	return w
}
