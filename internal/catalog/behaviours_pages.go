package catalog

// ExceptionsIgnoreCase also excepts a regular file from a rule for large files that matches it only where git ignores case.
const ExceptionsIgnoreCase = V7
