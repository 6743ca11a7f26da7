# A server that listened on one address lost its peers after a squash

With `--listen IP:PORT`, a pull announces through a second client, which calls from that address. The passes were in the first.
So once a squash or retention had taken the base, the hub refused the announce, and each such server took its whole patch from the hub.

The second client now shows the first one's passes. The test is `TestAServerThatListensOnOneAddressShowsItsPasses` in `internal/client/pull/swarm`.
