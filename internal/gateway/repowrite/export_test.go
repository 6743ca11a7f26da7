package repowrite

const MaxFileName = maxFileName
