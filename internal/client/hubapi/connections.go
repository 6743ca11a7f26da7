package hubapi

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"
)

// NewHTTP returns an HTTP client with its own pool of connections. It trusts the certificate authorities in caFile,
// or the system's if caFile is empty. When it follows a redirect, it sends the token only to the same server.
func NewHTTP(caFile string) (*http.Client, error) {
	config := &tls.Config{}
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate", caFile)
		}
	}
	transport := &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         (&net.Dialer{Timeout: 10 * time.Second}).DialContext,
		TLSClientConfig:     config,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
	return &http.Client{Transport: transport, CheckRedirect: dropTokenForOtherServers}, nil
}

// dropTokenForOtherServers removes the token from a redirect that leaves the server which was first called.
// Go's own rule would still send it to another port, to a subdomain, or from HTTPS to HTTP.
func dropTokenForOtherServers(next *http.Request, via []*http.Request) error {
	if len(via) >= 10 {
		return errors.New("stopped after 10 redirects")
	}
	first := via[0].URL
	downgraded := next.URL.Scheme != first.Scheme && next.URL.Scheme != "https"
	if next.URL.Host != first.Host || downgraded {
		next.Header.Del("Authorization")
	}
	return nil
}
