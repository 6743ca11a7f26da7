package catalog

// MirrorsKeepTheirNames refuses to move a mirror, and takes one that has another name all the same for an ordinary repository.
const MirrorsKeepTheirNames = V7
