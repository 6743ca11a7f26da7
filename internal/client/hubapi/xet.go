package hubapi

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// Grant is the hub's answer to a request for a Xet token, which gives access to one repository on the Xet API.
type Grant struct {
	CasURL      string // the address of the Xet API
	AccessToken string
	Exp         int64 // when the token expires, in Unix seconds
}

// PlanesHeader comes with a write token if the hub takes frames of xet.BytePlanes.
const PlanesHeader = "X-Granary-Planes"

// PlanesParameter is true in a pull's request for frames if it reads those too.
const PlanesParameter = "planes"

// ManifestResult reads the answer to a manifest, which is a stream of events that ends with a result or an error.
// An error event becomes an *Error, with status 503 if the hub calls it retryable and 400 otherwise.
func ManifestResult(resp *http.Response) error {
	for dec := json.NewDecoder(resp.Body); ; {
		var event struct {
			Type, Code, Message string
			Retryable           bool
		}
		switch err := dec.Decode(&event); {
		case err != nil:
			return fmt.Errorf("no result: %w", err)
		case event.Type == "result":
			return nil
		case event.Type == "error" && event.Retryable:
			return &Error{Status: http.StatusServiceUnavailable, Message: event.Message}
		case event.Type == "error":
			return &Error{Status: http.StatusBadRequest, Code: event.Code, Message: event.Message}
		}
	}
}
