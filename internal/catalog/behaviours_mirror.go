package catalog

// MirrorsKeepTheirNames refuses to move a mirror, and takes one that has another name all the same for an ordinary repository.
const MirrorsKeepTheirNames = V7

// LossesPauseMirrors has gateways serve none of the upstream's names after a restore or an accepted loss: see repos/lostowners.go.
const LossesPauseMirrors = V7
