package upgrade

import (
	"testing"

	"granary/internal/catalog"
	"granary/test/cluster"
)

// latest is the version that an upgraded cluster reaches.
const latest = int(catalog.Latest)

// release is a commit whose data every later one must open.
type release struct {
	name    string
	version int
	binary  func() (string, error)
}

var (
	firstRelease   = release{"first release", 1, buildOnce("7bc04b9262aa0a6d83c4bc7c53327e2e523e94aa")}
	secondRelease  = release{"second release", 2, buildOnce("258acbebc9d6df34d69b243a2a76b79658920baf")}
	thirdRelease   = release{"third release", 3, buildOnce("47086b575c0edda756f3b3ad6f7c55239ca8cac0")}
	fourthRelease  = release{"fourth release", 4, buildOnce("e2f398feaf148676cd70de0f7877639819eb917d")}
	fifthRelease   = release{"fifth release", 5, buildOnce("d8ac3a65baaa93b678be1adb3b3328899fd14faf")}
	sixthRelease   = release{"sixth release", 6, buildOnce("f27acecbacc3d49a556ddf3ac8b78aa9ad89f350")}
	seventhRelease = release{"seventh release", 7, buildOnce("2b01891319a141985767fe473ae2407494344d1b")}
)

// forEach runs the test on each of the releases.
func forEach(t *testing.T, test func(*testing.T, release), releases ...release) {
	t.Parallel()
	for _, r := range releases {
		t.Run(r.name, func(t *testing.T) { test(t, r) })
	}
}

// buildOnce returns a function that builds the commit from the checkout's history, and returns the binary's path.
func buildOnce(commit string) func() (string, error) {
	return func() (string, error) { return cluster.Released(commit) }
}
