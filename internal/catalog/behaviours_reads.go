package catalog

// OpeningsAreRecorded keeps which version of a file a reader with no cookies has opened, and lets a gateway ask for all
// of a path's earlier files: see package freshness. It also counts the squash of a pull request as a reassignment.
const OpeningsAreRecorded = V5
