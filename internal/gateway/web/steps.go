package web

// This file has the page that shows where the time of recent commits went.

import (
	"fmt"
	"math"
	"slices"

	"granary/internal/gateway/steptimes"
)

// stepBar is one step in the chart. Places and lengths are percentages of the chart's, since the policy allows no inline styles.
type stepBar struct {
	steptimes.Step
	X, Width, Middle float64
	Blocks           []stageBlock
	IsLabelled       bool
}

type stageBlock struct {
	steptimes.Stage
	Y, Height float64
}

type gridLine struct {
	Label string
	Y     float64
}

// stepChart has a bar for each step that was timed, the oldest first.
type stepChart struct {
	Bars []stepBar
	Grid []gridLine
}

func (p *webPage) steps() error {
	p.Tab = "steps"
	steps, err := p.stepLog.Read(p.Lookup, p.Caller.Identity, p.Repo, p.Rev, p.At.ID)
	if err != nil {
		return err
	}
	return p.show("steps", "Steps", fields{"Steps": steps, "Chart": chartOf(steps.Steps), "PartialNote": steptimes.PartialNote})
}

func chartOf(steps []steptimes.Step) (chart stepChart) {
	const leastSlots, mostLabels = 10, 10
	longest := 0.1
	for _, s := range slices.Backward(steps) {
		if s.Started == nil {
			continue
		}
		bar := stepBar{Step: s}
		for _, stage := range s.Seconds.Stages() {
			if stage.Seconds != nil {
				bar.Blocks, longest = append(bar.Blocks, stageBlock{Stage: stage}), max(longest, *stage.Seconds)
			}
		}
		chart.Bars = append(chart.Bars, bar)
	}
	gap := roundUp(longest / 5)
	lines := math.Ceil(longest / gap)
	for i := 0.0; i <= lines; i++ {
		chart.Grid = append(chart.Grid, gridLine{fmt.Sprintf("%.6g s", i*gap), 100 - 100*i/lines})
	}
	slot, labelEvery := 100/float64(max(len(chart.Bars), leastSlots)), (len(chart.Bars)+mostLabels-1)/mostLabels
	for i := range chart.Bars {
		bar, bottom := &chart.Bars[i], 100.0
		bar.X, bar.Width, bar.Middle = slot*(float64(i)+0.15), slot*0.7, slot*(float64(i)+0.5)
		bar.IsLabelled = (len(chart.Bars)-1-i)%labelEvery == 0
		for j := range bar.Blocks {
			b := &bar.Blocks[j]
			b.Y = min(100-100**b.Seconds/(lines*gap), bottom)
			b.Height, bottom = bottom-b.Y, b.Y
		}
	}
	return chart
}

// roundUp returns the next number that is 1, 2 or 5 times a power of ten.
func roundUp(x float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(x)))
	for _, times := range []float64{1, 2, 5} {
		if times*power >= x {
			return times * power
		}
	}
	return 10 * power
}
