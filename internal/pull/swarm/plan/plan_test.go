package plan_test

import (
	"testing"
	"time"
)

func TestX(t *testing.T) {
	mixed := []flaw{slow, killed, lying}
	for name, sc := range map[string]scenario{
		"1": {servers: 1}, "2": {servers: 2}, "3": {servers: 3}, "8": {servers: 8}, "200": {servers: 200}, "2500": {servers: 2500},
		"2500 p64": {servers: 2500, parts: 64}, "200 p64": {servers: 200, parts: 64}, "200 p12": {servers: 200, parts: 12}, "500 p2000": {servers: 500, parts: 2000},
		"2500 mixed":  {servers: 2500, flaws: mixed, gatewayDies: 2 * time.Second},
		"2500 racks":  {servers: 2500, rackSize: 40},
		"racks mixed": {servers: 1000, rackSize: 40, flaws: mixed, gatewayDies: 2 * time.Second},
		"racks 4x4":   {servers: 16, rackSize: 4}, "racks of 1": {servers: 200, rackSize: 1},

		"q 200 p100": {servers: 200, parts: 100, speed: .25}, "q 20 p100": {servers: 20, parts: 100, speed: .25}, "q 1000": {servers: 1000, speed: .25}, "q mixed": {servers: 500, speed: .25, flaws: mixed}, "leave": {servers: 500, stay: step},
		"holds":   {servers: 500, holds: []float64{0, .5, .95}},
		"slow":    {servers: 500, flaws: []flaw{slow}},
		"killed":  {servers: 500, flaws: []flaw{killed}},
		"frozen":  {servers: 500, flaws: []flaw{frozen}},
		"lying":   {servers: 500, flaws: []flaw{lying}},
		"walled":  {servers: 500, flaws: []flaw{walled}},
		"cutoff":  {servers: 20, flaws: []flaw{cutOff}},
		"hoarder": {servers: 500, flaws: []flaw{hoarder}},
		"slowhub": {servers: 50, parts: 64, hubSpeed: .02},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if sc.parts == 0 {
				sc.parts = 250
			}
			t.Log(name, ":", simulate(sc, 1))
		})
	}
}
