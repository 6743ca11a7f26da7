package api

import "regexp"

// secrets matches what grants access and may be found in a path or an error: a Hub
// token, a signed URL's query, and the path that the first release signed.
var secrets = regexp.MustCompile(`(hf_)[0-9A-Za-z]{30,}|((?:pass|ticket)=|xet/+data/+)[\w-]{65,}`)

// Redact makes text that came from a client's request fit for a log.
func Redact(text string) string { return secrets.ReplaceAllString(text, "$1$2...") }
