package upkeep

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"granary/internal/clock"
	"granary/internal/control/consensus"
)

// clockWarnings names the nodes whose clocks are wrong. Hosts' clocks are used for nothing, and so are not read.
func (l *liveness) clockWarnings(controls consensus.Clocks) (all []string) {
	offsets := map[string]time.Duration{}
	maps.Copy(offsets, controls.Offsets)
	for _, n := range l.nodes {
		if n.up() {
			offsets[n.Name] = n.clockOffset
		}
	}
	var wrong []string
	for _, name := range slices.Sorted(maps.Keys(offsets)) {
		if offset := offsets[name].Round(time.Second); offset > clock.Tolerance {
			wrong = append(wrong, fmt.Sprintf("%s is %v ahead", name, offset))
		} else if offset < -clock.Tolerance {
			wrong = append(wrong, fmt.Sprintf("%s is %v behind", name, -offset))
		}
	}
	if len(wrong) > 0 {
		all = append(all, fmt.Sprintf("Some clocks differ from the cluster's time: %s. Correct them before more go wrong.", strings.Join(wrong, ", ")))
	}
	if controls.Guessed {
		all = append(all, "The control nodes' clocks have not agreed since they started, so the cluster's time is a guess. Cleanup deletes nothing until most agree.")
	} else if controls.Split {
		all = append(all, "No majority of the control nodes' clocks agree, so the cluster's time runs on from when one last did.")
	}
	return all
}
