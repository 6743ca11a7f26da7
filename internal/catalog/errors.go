package catalog

import (
	"errors"

	"granary/internal/frozen"
)

// Code says why the catalog refused a request.
type Code string

// The general codes. Each area defines its own for more particular refusals.
const (
	Invalid   Code = "Invalid"
	NotFound  Code = "NotFound"
	Exists    Code = "Exists"
	Forbidden Code = "Forbidden"
	Expired   Code = "Expired"
)

// Error is a refusal. The catalog is as it was before the request.
type Error struct {
	Code    Code
	Message string
}

func (e *Error) Error() string { return e.Message }

// Refuse makes an Error. A command's refusal is stored, so its words are the same in every build.
func Refuse(code Code, format string, args ...any) error {
	return &Error{code, frozen.Sprintf(format, args...)}
}

// CodeOf is the code of the refusal inside err, or "" if there is none.
func CodeOf(err error) Code {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	return ""
}
