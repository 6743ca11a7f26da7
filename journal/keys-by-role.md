# A key for each role

## The problem

Control nodes, stagers and gateways shared one secret. A gateway faces every client, and its key file could delete
any shard, join Raft and open backups.

## The options

| Option | For | Against |
|---|---|---|
| A token for each pair of role and callee | Only hashes | Every host needs a new key file before any gateway is protected |
| Client certificates | Standard | Loopback and `http://` links have no TLS, and a host's file lacks the authority's certificate |
| A signed pass in the header (chosen) | An upgraded host checks it with its old file, whose certificate names the authority by its hash | Two signature checks, so a node remembers each caller's pass; 256 bytes a request |

## What followed

- Only the cluster's key deletes. A stager or gateway names condemned pieces to the leader, which checks them and deletes:
  one more call for each placed bundle. The other way, a stager asking the catalog before each delete, does not help hosts, which call nobody.
- A write could replace a piece. It now may only repeat the same bytes.
- A gateway's receipt could displace a recorded copy. The leader voids such a receipt, and does not refuse it, because honest
  top-ups choose stagers that have a copy.
- The leader sends a node's token to the address in the catalog. A gateway that added a host named `control-0` at an `http://` address of
  its own would have been sent that token. So the leader checks names and schemes.
- A gateway still acts for any user. Changing that needs the leader to check each user's token and each upload's bytes.
