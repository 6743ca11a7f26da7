package must

import (
	"errors"
	"log/slog"
	"runtime/debug"
)

// ErrPanicked is what Survive makes of a panic. It leaves out the cause, which is for the log and not for a client.
var ErrPanicked = errors.New("an internal error ended the work")

// Survive runs work, and logs a panic in place of ending the process. It is for goroutines that serve requests outside of a handler.
// Whatever work holds, it must give back by defer.
func Survive(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("survived a panic", "cause", cause, "stack", string(debug.Stack()))
			err = ErrPanicked
		}
	}()
	return work()
}
