package catalog

import "testing"

func TestOnlyWithdrawalsMakeGatewaysCheckRightsAgain(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/model")
	r.user("ann")
	hubDo(r, AddAccount{By: r.admin, Name: "lab", Kind: Organisation})
	withdraws := func(what string, want bool, step func()) {
		t.Helper()
		before := r.view().Meta().Withdrawn
		if step(); (r.view().Meta().Withdrawn > before) != want {
			t.Errorf("%s: a withdrawal is %v, want %v", what, !want, want)
		}
	}
	weights := r.put(repo, "weights", Large, "1")
	withdraws("a commit", false, func() { r.commit(repo, weights, r.put(repo, "other", Large, "2")) })
	withdraws("a branch", false, func() { hubDo(r, CreateRef{User: r.admin, Repo: repo, Name: "work"}) })
	withdraws("a new token", false, func() { hubDo(r, CreateToken{By: r.admin, User: "ann", Hash: HashToken("ann")}) })
	withdraws("a new member", false, func() { hubDo(r, SetMember{By: r.admin, Org: "lab", User: "ann", Access: Read}) })
	withdraws("a member's removal", true, func() { hubDo(r, SetMember{By: r.admin, Org: "lab", User: "ann"}) })
	withdraws("a revocation", true, func() { hubDo(r, RevokeSecrets{Hashes: []TokenHash{HashToken("ann")}}) })
	withdraws("going private", true, func() { hubDo(r, SetPrivate{User: r.admin, Repo: repo, Private: true}) })
	withdraws("a purge", true, func() { hubDo(r, Purge{User: r.admin, Repo: repo, SHA256s: []SHA256{weights.SHA256}}) })
	withdraws("a deletion", true, func() { hubDo(r, DeleteRepo{User: r.admin, Repo: repo}) })
}
