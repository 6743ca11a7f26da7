package main

import (
	"fmt"
	"strings"
)

// refuseEmpty refuses a command line with an empty argument or value, which is what a shell makes of a variable that is not set.
// Taken for a default, it would mean the working directory, every repository, or no filter.
//
// Only --base may be empty, as it is at a script's first step. It changes nothing but the number of bytes that are sent.
func refuseEmpty(args []string) error {
	var before string
	for i, arg := range args {
		if flag, value, joined := strings.Cut(arg, "="); joined && value == "" && strings.HasPrefix(flag, "--") {
			before, arg = flag, ""
		}
		if arg == "" && before != "--base" {
			return fmt.Errorf("argument %d is empty: is a variable not set? Leave it out to get the default", i+1)
		}
		before = arg
	}
	return nil
}
