package main

import (
	"net"
	"net/http"
	webprofile "net/http/pprof"
	"os"
	"runtime/pprof"
)

// startProfiling lets commands such as push and pull be profiled, which have no --ops-listen. GRANARY_PPROF_LISTEN is
// where to serve /debug/pprof, and GRANARY_CPU_PROFILE a file for a profile that ends with pprof.StopCPUProfile.
func startProfiling() error {
	if address := os.Getenv("GRANARY_PPROF_LISTEN"); address != "" {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		mux := http.NewServeMux()
		mux.HandleFunc("/debug/pprof/", webprofile.Index)
		mux.HandleFunc("/debug/pprof/profile", webprofile.Profile)
		go http.Serve(listener, mux) //nolint:errcheck // it serves until the process ends
	}
	path := os.Getenv("GRANARY_CPU_PROFILE")
	if path == "" {
		return nil
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}
