package e2e

import (
	"strings"
	"testing"

	"granary/bench/checkpoint"
	"granary/test/cluster"
)

func TestComparingTensorsTellsNothingOfAPrivateBase(t *testing.T) {
	c := startStoring(t)
	base, _ := c.pushBase()
	shared, bob := c.pushPatched(base), c.Client(cluster.Current)
	bob.Token = newTenant(t, c.Cluster, "bob").Token
	must(t, upload(bob, "bob/model", shared))
	runHF(t, bob, "repos", "tag", "create", "bob/model", "shared")
	must(t, upload(bob, "bob/model", shared.Next(checkpoint.Trained)))

	const page, patchOnAnotherBase = "/bob/model/compare?base=main&head=shared", "%*"
	mentions(t, pageText(t, c.Cluster, c.Token, page), patchOnAnotherBase)
	if told := pageText(t, c.Cluster, bob.Token, page); strings.Contains(told, patchOnAnotherBase) {
		t.Errorf("the user is shown the patch:\n%s", told)
	}
}
