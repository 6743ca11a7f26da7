package hubapi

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

// Error is an answer in which the hub refuses a request, or says that it failed.
type Error struct {
	Status        int
	Code, Message string
	RetryAfter    time.Duration
}

func (e *Error) Error() string {
	return fmt.Sprintf("%s: %s", strings.TrimSpace(fmt.Sprintf("status %d %s", e.Status, e.Code)), e.Message)
}

// readError reads an answer whose status is 300 or more.
func readError(resp *http.Response) *Error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	seconds, _ := strconv.Atoi(resp.Header.Get("Retry-After"))
	return &Error{
		Status:     resp.StatusCode,
		Code:       resp.Header.Get("X-Error-Code"),
		Message:    cmp.Or(resp.Header.Get("X-Error-Message"), strings.TrimSpace(string(text))),
		RetryAfter: time.Duration(seconds) * time.Second,
	}
}

// Status returns the HTTP status of the Error that err wraps, or 0 if there is none.
func Status(err error) int {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Status
	}
	return 0
}

// Code returns the X-Error-Code of the Error that err wraps, if any.
func Code(err error) string {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}

// Transient reports whether a request that failed with err may succeed if it is made again.
// Every failure without a status counts, such as a broken connection.
func Transient(err error) bool {
	switch status := Status(err); status {
	case 0, http.StatusRequestTimeout, http.StatusTooManyRequests:
		return true
	default:
		return status >= 500 && status != http.StatusNotImplemented
	}
}
