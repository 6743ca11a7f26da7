package catalog

// FormerRecipesStay keeps a recipe that is replaced or deleted for as long as patches lean on its bundles: see files/former.go.
const FormerRecipesStay = V7

// LostFilesAreSalvaged lets the leader move a lost file to new bundles, which have the chunks that were left: see files.HealFile.
const LostFilesAreSalvaged = V7
