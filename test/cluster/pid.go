package cluster

// PID is the process id of `granary up`, which starts the nodes.
func (c *Cluster) PID() int { return c.up.Process.Pid }
