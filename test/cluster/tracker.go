package cluster

// Tracker names the gateway that tracks the most servers running `granary pull`, and says how many.
func (c *Cluster) Tracker() (name string, servers int, _ error) {
	for _, n := range c.Nodes("gateway") {
		if !c.Alive(n.Name) {
			continue
		}
		count, err := Metric([]Node{n}, "granary_gateway_tracked_servers")
		if err != nil {
			return "", 0, err
		}
		if name == "" || int(count) > servers {
			name, servers = n.Name, int(count)
		}
	}
	return name, servers, nil
}
