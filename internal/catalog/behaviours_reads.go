package catalog

// OpeningsAreRecorded keeps which version of a file a reader with no cookies has opened, and lets a gateway ask for all
// of a path's earlier files: see package freshness.
const OpeningsAreRecorded = V5
