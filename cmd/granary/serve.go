package main

import (
	"errors"
	"fmt"
	"os"

	"granary/internal/client/hubapi"
	"granary/internal/client/pull"
	"granary/internal/client/serve"
	"granary/internal/node"
)

// serveFlags make a follower an endpoint for stock clients.
//
// A step then crosses their site's link as one patch, and not whole for each client. It is off because it opens a port, and needs a
// certificate. Use it where servers that cannot run `granary pull` share a slow link. See journal/serving-a-site.md.
type serveFlags struct {
	Serve   string `placeholder:"ADDR" help:"With --follow: be an HF_ENDPOINT for this site's stock clients. Except on loopback it needs --tls-cert, or a prefix of http:// for plain HTTP."`
	TLSCert string `name:"tls-cert" placeholder:"FILE" help:"Certificate chain, in PEM, for --serve. SIGHUP reads it again."`
	TLSKey  string `name:"tls-key" placeholder:"FILE" help:"Its private key."`
}

func (f serveFlags) check(follows bool) error {
	if f.Serve != "" && !follows {
		return errors.New("--serve needs --follow")
	} else if f.Serve == "" && f.TLSCert+f.TLSKey != "" {
		return errors.New("--tls-cert and --tls-key are for --serve")
	}
	return nil
}

// start serves p's files until stop is called.
func (f serveFlags) start(p *pull.Puller) (stop func(), _ error) {
	// Clients get connections of their own, so that their downloads do not take those that are warm for the next step.
	connections, err := hubapi.NewHTTP(os.Getenv("SSL_CERT_FILE"))
	if err != nil {
		return nil, err
	}
	server, err := serve.New(p.Hub.Endpoint, connections.Transport, hubapi.Repo{Type: p.Hub.Type, Name: p.Hub.Repo}, p.Shelve(), p.Say)
	if err != nil {
		return nil, err
	}
	endpoint, stop, err := node.ServeClients(f.Serve, f.TLSCert, f.TLSKey, server)
	if err != nil {
		return nil, fmt.Errorf("--serve: %w", err)
	}
	p.Say("Serving clients at " + endpoint)
	return stop, nil
}
