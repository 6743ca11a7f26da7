package hubapi

import (
	"fmt"
	"net/http"
)

// These headers pass between the hub and a follower that serves its site. Neither changes what the caller may read.
const (
	// EndpointHeader is the address at which the client has reached the follower. The hub's answer has it in place of the hub's own.
	EndpointHeader = "Granary-Endpoint"
	// OmitHeader on the GET of a file asks the hub to decide on it as usual, and to leave out the bytes. If it would have sent
	// some, it answers 204 with the usual headers, and with an Omitted in this one.
	OmitHeader = "Granary-Omit"
)

// Omitted describes the answer that the hub would have given: a status, and a range of the file with this SHA-256.
type Omitted struct {
	Status         int
	SHA256         string
	Offset, Length int64
}

func (o Omitted) String() string {
	return fmt.Sprintf("%d %s %d %d", o.Status, o.SHA256, o.Offset, o.Length)
}

// OmittedIn reports false unless the hub has left the bytes out of this answer.
func OmittedIn(resp *http.Response) (o Omitted, ok bool) {
	_, err := fmt.Sscanf(resp.Header.Get(OmitHeader), "%d %s %d %d", &o.Status, &o.SHA256, &o.Offset, &o.Length)
	return o, err == nil && resp.StatusCode == http.StatusNoContent && (o.Status == http.StatusOK || o.Status == http.StatusPartialContent)
}

// MaxPlainDownload is the largest file that the stock client will fetch without Xet.
const MaxPlainDownload = 50e9
