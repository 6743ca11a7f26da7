package faults

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"syscall"
	"time"

	"granary/internal/client/hubapi"
	"granary/test/cluster"
)

//go:embed stock.py
var stockScript string

// stockPatience is how long a stock client's call may take before it is killed, as by Ctrl-C.
const stockPatience = 30 * time.Second

// python is a long-lived process of a stock client, so its cookies and connections last from call to call.
type python struct {
	client *cluster.Client

	requests *json.Encoder
	replies  *json.Decoder
	stop     func() // nil while no process runs
	kill     context.CancelFunc
}

// stockRequest asks stock.py for a commit, one file of main, or with neither the whole of main.
type stockRequest struct {
	Repo string
	Push map[string]string // local paths, by name
	File string

	Parent string // if set, the head that the commit insists on
}

// call returns the id of the commit, or the path of the download.
func (p *python) call(ctx context.Context, request stockRequest) (string, error) {
	if p.stop == nil {
		if err := p.start(); err != nil {
			return "", err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, stockPatience)
	defer cancel()
	spare := context.AfterFunc(ctx, p.kill)
	var reply struct {
		Result, Error string
		Absent        bool
	}
	err := errors.Join(p.requests.Encode(request), p.replies.Decode(&reply))
	if !spare() || err != nil {
		p.close()
	}
	switch {
	case err != nil:
		return "", fmt.Errorf("the client ended: %w", errors.Join(ctx.Err(), err))
	case reply.Absent:
		return "", &hubapi.Error{Status: http.StatusNotFound, Message: reply.Error}
	case reply.Error != "":
		return "", errors.New(reply.Error)
	}
	return reply.Result, nil
}

func (p *python) start() error {
	ctx, kill := context.WithCancel(context.Background())
	cmd := p.client.Command(ctx, "python", "-c", stockScript)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut, cmd.Start()); err != nil {
		kill()
		return err
	}
	p.requests, p.replies, p.kill = json.NewEncoder(in), json.NewDecoder(out), kill
	p.stop = func() {
		kill()
		_ = cmd.Wait() // it was killed
	}
	return nil
}

func (p *python) close() {
	if p.stop != nil {
		p.stop()
		p.stop = nil
	}
}
