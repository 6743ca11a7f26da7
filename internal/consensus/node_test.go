package consensus

import (
	"fmt"
	"strings"
	"testing"
)

func TestRestartOfEverything(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			all := []int{0, 1, 2, 3, 4}[:size]
			for round := range 3 {
				c.set("k", fmt.Sprint(round))
				c.kill(all...)
				c.start(all...)
				c.expect("k", fmt.Sprint(round))
			}
			c.settle()
		})
	}
}

func TestEmptyNodesCatchUpFromASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	value := strings.Repeat("v", 40<<10)
	for i := range 60 {
		c.set(fmt.Sprint(i), value)
	}
	for _, pair := range [][]int{{0, 1}, {2, 3}, {4, 0}} {
		c.wipe(pair...)
		c.set("k", fmt.Sprint(pair))
		c.start(pair...)
		c.settle()
	}
	c.expect("0", value)
	c.expect("k", "[4 0]")
}
