# Running nodes: founding, ports, and the load balancer

Three small decisions in `internal/node` and `internal/local`. None is a matter of speed, so the
options were judged by how they fail.

## How a cluster is founded

Empty control nodes must never found a cluster by themselves: five wiped disks would become an empty
hub, whose cleanup would then find every shard on the hosts to be a stray.

| Option | Fails when |
|---|---|
| A `--bootstrap` flag | It stays in the unit file or the configuration, which is the natural place to put it |
| A founding call from `granary init` | Nothing, but it adds a state and a route to the consensus code |
| A file in the node's folder, which the node removes | An operator creates it again on purpose |

The file won: whatever wipes the folder wipes the permission too. `up` writes it only while its layout
has no admin token, that is, before the cluster has ever been ready.
`TestWipedControlNodesDoNotFoundAnEmptyHub` checks it.

## Keeping a dead node's port

Scripts kill a node and start it minutes later, beside other clusters, and it must get its port back.

- Asking the kernel for port 0 gives a port from the range that outgoing connections use, so any
  connection made while the node is down can take it.
- Holding the listening socket in `up` and passing it down keeps the port, but callers of a dead node
  would then connect and hang, where a real dead process refuses them. That changes the fault.
- `up` binds each port below that range and does not listen. Callers are refused, the node can still
  listen there, and other clusters' searches pass over it. This is what is used.

What is left: while a whole cluster is stopped, another can take its ports, and the restart then says so.

Time until `cluster.json`, one run each, on a 32-core machine at a load average of about 60, with
folders in memory:

| Hosts | Ready | Stopped after Ctrl-C | Memory of all nodes (PSS) |
|---|---|---|---|
| 40 | 0.4 s | not measured | not measured |
| 600 | 2.2 s | 1.4 s | 3.3 GB |
| 2,000 | 6.3 s | 1.8 s | 10.7 GB |

## The load balancer passes TCP

The first plan was an HTTP proxy that ends TLS. But a gateway that cannot confirm a revision drops the
connection on purpose, since on any 5xx the stock client exits 0 with its old copy. An HTTP proxy turns
that dropped connection into a 502. So the example passes TCP through, which also spreads the cost of
TLS over the gateways.

With TCP the client's idle connections reach the gateway, and closing one races with its next request,
which for some requests the client never repeats. A stopping gateway therefore answers with
`Connection: close` and keeps serving for 10 seconds, twice the 5 seconds for which the Python client
keeps an idle connection.

## What the deployment tests found

Both tests deploy by the documented steps, with TLS on every link, and fail on any failed request. The
rolling restart passed the first time. Replacing every kind of node found three faults that `up` could
not show, because it has short delays and a fixed set of control nodes:

- Draining a dead host waited the full hour for it to count as lost.
- `control replace`, run just after the leader died, went to the dead leader, whom the followers still named.
- Gateways learnt of control nodes only from a leader. Once a new node led, they never found it.

One run of the fault test never saw staging drain. Its stagers held no file and its catalog no staged
bundle, which left the stagers' own count of used bytes. That count fell only by the size of a file at
its deletion, so a copy that the disk had lost or cut short kept its room until a restart.
`TestCopiesThatADiskLosesGiveBackTheirRoom` hangs in the same way without the fix: stagers now count
their files again in the background. Hosts do not, since they hold millions; their count can stay too
high until they restart.
