# A key for each role, and rotating it

## The problem

Control nodes, stagers and gateways shared one secret. A gateway faces every client, and its key file could delete
any shard, join Raft and open backups. The secret could not be changed.

## Roles

| Option | For | Against |
|---|---|---|
| A token for each pair of role and callee | Only hashes | Every host needs a new key file before any gateway is protected |
| Client certificates | Standard | Loopback and `http://` links have no TLS, and a host's file lacks the authority's certificate |
| A signed pass in the header (chosen) | An upgraded host checks it with its old file, whose certificate names the authority by its hash | Two signature checks, so a node remembers each caller's pass; 256 bytes a request |

- Only the cluster's key deletes. A stager or gateway names condemned pieces to the leader, which checks them and deletes:
  one more call for each placed bundle. The other way, a stager asking the catalog before each delete, does not help hosts, which call nobody.
- A write could replace a piece. It now may only repeat the same bytes.
- A gateway's receipt could displace a recorded copy. The leader voids such a receipt, and does not refuse it, because honest
  top-ups choose stagers that have a copy.
- The leader sends a node's token to the address in the catalog. A gateway that added a host named `control-0` at an `http://` address of
  its own would have been sent that token. So the leader checks names and schemes.
- At first a gateway's key could still make an operator's token, and with it remove nodes and delete repositories. Entries already carried
  the hash of the client's token, so the leader now wants it to be the acting user's: two lookups for each change, and none for reads.
- A gateway still reads every file and vouches for uploads. Changing that needs the leader to check each upload's bytes.

## Rotation

| Option | For | Against |
|---|---|---|
| The leader sends each node its new credentials | One command | Only the old key guards them, and it may be stolen. They would live in the node's folder, so an emptied or older folder brings the old key back |
| Two rounds of files, and callers find out which key a callee has | One round less | A streamed piece cannot be sent again after a refusal. A caller that shows both keys gives the new one to whoever poses with the old |
| Three rounds of files, which nodes follow (chosen) | Nodes one step apart always agree. No state outside the files | The operator installs files three times, on hosts twice. A node that missed them is open to the old key until it gets one |

- A caller names its authority in ALPN, and trusts no other. The server name already carries the host's serial, and old hosts ignore ALPN.
- Folders' stamps and the clients' cache address came from the secret. Both now keep their first value.
- Signed download URLs last a week, and waiting that long is no answer to a theft. Gateways say when they last saw the old key's signature,
  and the last step waits for an hour without one, which is how long a client keeps a Xet token.

Bundles' keys are random and in the catalog, so only backups' indexes depend on the secret.

| Where old backups' keys live | Against |
|---|---|
| Nowhere: seal the indexes again | Absent hosts, and backups of an earlier catalog, keep the old seal |
| In the catalog | A restore needs them before it has a catalog |
| In the cluster's key file (chosen) | The file grows with each rotation |

The last step takes a backup, so losing that list costs only the choice of an older one. A thief can seal an index too. So a retired key
opens no backup with a later number, and none of its backups counts as newer than its retirement.
