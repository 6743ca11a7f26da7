package pinning

// This file lets `curl -C -` and its like resume a download that they have begun since a restore or an accepted loss.
//
// The lost commands may have put any file at any URL, and such a program does not say when it began. So for a file of which no other
// version is known, the catalog records a GET of the whole as an opening, by token, program and address. A HEAD does not count,
// since programs send one before they resume.

import (
	"granary/internal/catalog"
	"granary/internal/gateway/api"
)

// isOnlyDoubtedForALoss reports whether a loss is the only reason why the URL may have meant another file.
func (v *version) isOnlyDoubtedForALoss() bool {
	if !v.Cluster.Has(catalog.LossesReassignNames) || v.names().Command == 0 || !v.changedSince(ever) {
		return false
	}
	known := *v
	known.besideLosses = true
	changed := known.changedSince(ever)
	v.err = known.err
	return !changed && v.err == nil
}

// wholeOn is the machine of such an opening, which no other kind of opening names.
func (v *version) wholeOn() string { return "whole " + v.address() }

// noteBegun records a GET of the whole file. The stock client and the Rust crates resume by other rules.
func (v *version) noteBegun() {
	if _, stock := api.Stock(v.Request); !stock && !v.filesByETag() && v.isOnlyDoubtedForALoss() {
		v.openOn(v.wholeOn())
	}
}

func (v *version) hasBegunSinceLoss() bool {
	return v.isOnlyDoubtedForALoss() && v.isOpenOn(v.wholeOn())
}
