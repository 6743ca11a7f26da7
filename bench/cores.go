package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// cores is a part of this machine's cores, counted in quarters.
type cores struct{ from, to int }

var trainerCores, hubCores, serverCores = cores{0, 1}, cores{1, 2}, cores{2, 4}

func (c cores) span() (from, to int) {
	from = c.from * runtime.NumCPU() / 4
	return from, max(c.to*runtime.NumCPU()/4, from+1)
}

func (c cores) count() int {
	from, to := c.span()
	return to - from
}

func (c cores) pin(pid int) error {
	from, to := c.span()
	return pin(pid, from, to)
}

// run makes a command that has not started run on these cores.
func (c cores) run(cmd *exec.Cmd) *exec.Cmd {
	from, to := c.span()
	runUnder(cmd, "taskset", "-c", coreList(from, to))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

// runUnder makes a command that has not started the last argument of another program.
func runUnder(cmd *exec.Cmd, program string, args ...string) {
	outer := exec.Command(program, slices.Concat(args, []string{cmd.Path}, cmd.Args[1:])...)
	cmd.Path, cmd.Args, cmd.Err = outer.Path, outer.Args, errors.Join(cmd.Err, outer.Err)
}

// allowedCores are the numbers of the cores that the benchmark was started on.
var allowedCores = func() (numbers []string) {
	status, _ := os.ReadFile("/proc/self/status") // Without it the list is empty, which taskset refuses.
	_, list, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	list, _, _ = strings.Cut(list, "\n")
	for span := range strings.SplitSeq(list, ",") {
		var first, last int
		n, _ := fmt.Sscanf(span, "%d-%d", &first, &last)
		for core := first; n > 0 && core <= max(first, last); core++ {
			numbers = append(numbers, strconv.Itoa(core))
		}
	}
	return numbers
}()

// coreList names the allowed cores [from, to) for taskset.
func coreList(from, to int) string {
	return strings.Join(allowedCores[min(from, len(allowedCores)):min(to, len(allowedCores))], ",")
}
