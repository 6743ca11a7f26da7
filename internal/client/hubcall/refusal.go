package hubcall

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// Error is a refusal by the hub.
type Error struct {
	Status        int
	Code, Message string
	RetryAfter    time.Duration
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s: %s", strings.TrimSpace(fmt.Sprintf("status %d %s", e.Status, e.Code)), e.Message)
}

// Refusal reads an answer whose status is 300 or more.
func Refusal(resp *http.Response) *Error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After"))
	return &Error{resp.StatusCode, resp.Header.Get("X-Error-Code"),
		cmp.Or(resp.Header.Get("X-Error-Message"), strings.TrimSpace(string(text))), time.Duration(seconds) * time.Second}
}

// Status is the status of the Error inside err, or 0 if the hub gave none.
func Status(err error) int {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Status
	}
	return 0
}

// Passing reports whether a request may succeed if it is made again.
func Passing(err error) bool {
	s := Status(err)
	return s == 0 || s == http.StatusRequestTimeout || s == http.StatusTooManyRequests || s >= 500 && s != http.StatusNotImplemented
}
