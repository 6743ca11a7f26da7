# Scopes, leaving and signing in

## Where a scope is enforced

A caller's id reaches about a hundred places: commands, cached queries, Xet tokens, signed URLs, the uploaders of a file, and a user's
likely dedup sources. A scope must bind in all of them.

| Option | Why not, or cost |
|---|---|
| Check the scope at the gateway, for the repository in the URL | Dedup, patches, copies and listings reach other repositories from inside the catalog |
| Pass the scope beside the id | Each of those places and its wire form changes, and one that forgets leaks |
| A service account for each scope | Roles are for whole organisations, and commits would lose their author |
| **A scoped token acts under an id of its own** | One row for each such token, kept for ever |

`Identity.AccessTo` alone reads a scope. Code that knows nothing of scopes sees a stranger with fewer roles, so forgetting them denies too much and
never too little. The id holds its user's low bits, so that more tokens give no larger share of memory or staging. The price is that a scoped token
cannot commit what another token of its user has uploaded, and uploads those bytes again.

A scope holds ids. With names, a deleted repository's successor would be opened to old tokens. Public repositories outside the scope are closed too,
since "public" here means the whole company.

Gateways log their routes, and a test walks that list with a scoped token, a disabled user's, and a full one that must get a different answer.
A new route is in the walk without anyone adding it.

## Disabling

A flag that every check reads would have to be remembered in Xet tokens, URLs and commands in flight. All of those already rest on a token, so
one command deletes the user's tokens, and the flag only refuses new ones. A browser's session is a token for the same reason. Reads gain no lookup.
Peers never see the catalog, so their tickets still last 2 minutes.

## Signing in

| Question | Chosen | Lost, and why |
|---|---|---|
| Who gets an account | Those in a group that has a role | Anyone whom the provider knows: with a public provider, that opens every public repository to the world |
| A name that is taken | Refuse, and link by token or by an operator | Binding by name or e-mail lets whoever picks `admin` have it. Adding `alice-2` splits every existing user in two, and lets a disabled one back in |
| Someone whom the provider drops | Their tokens and their groups' roles end 90 days after the sign-in | Keeping refresh tokens puts the provider's secrets in the catalog and its backups, and makes training runs depend on it. Ending with the session gives `hf auth login` a day |
| State between the two requests | One secret in a cookie, from which state, nonce and PKCE follow | Catalog rows, which callers with no token could pile up |

## Who verifies a sign-in

At first the gateway verified the ID token and told the leader the result. With a gateway's key and no provider at all, a test then made an account
with a group's role and a token for ten years. Now the gateway passes on the ID token and the access token. The leader verifies the first, asks UserInfo
with the second, and proposes a command that holds neither. The catalog takes each ID token once, and only for 15 minutes, so it need not remember more.

| Where the leader learns the issuer | Why not, or cost |
|---|---|
| From the first gateway that signs somebody in | The upgrade needs no step, but a stolen key can be first |
| From the catalog, set by an operator's command | That command passes through a gateway, which could then keep the operator's token and change it |
| **From the control nodes' flags** | One step on upgrade, and control nodes must reach the provider. Forgetting it refuses sign-ins and names the flag |

The same trust was in four more places, each now checked by the leader: a device's token was collected by its visible code instead of its secret,
a read-only token could send any command, a token could make one that outlived it, and a short-lived token could link a login for good.

## People whom the provider drops

An endless token from an operator kept a group's role for ever, and a day-old session could make a token for 90 days.

| Option | Why not, or cost |
|---|---|
| End all of a linked person's tokens | It also ends what an operator gave on purpose, and a lost token cannot be brought back by signing in |
| Compare the time in every access check | Cached answers and signed URLs would each need the deadline |
| **The leader removes the groups' roles 90 days after the last sign-in** | Up to a minute late. It is an ordinary change of members, so caches and the audit trail follow |
| Let a session make tokens in its first minutes | Someone who is dropped just after signing in still can, and everyone else must fill the form in twice |
| **Each new token goes through the provider** | One redirect. The form waits in the sign-in's cookie, which limits it to 4 kB |

The catalog cannot tell one form from another, so it also refuses any session that is more than 5 minutes old. A group's admin could have kept their role
by setting it by hand, so only somebody else may do that. Version 2 kept no time of the last sign-in, so those people's 90 days start at the upgrade.

Entra replaces more than 200 groups by a pointer to its own API. Following it needs permissions and code for one provider, and keeping the old roles would renew
them without proof. So that sign-in is refused and says why. A first mock sent `_claim_names` without `_claim_sources`, which go-oidc rejects by itself, and so showed nothing.

## Cost

    go run ./bench pull --no-bytes --hosts 30 --size 32MB --caches warm --slow-share 0

For 2,500 clients in one second, with a token that has no scope, the p99 of a request was 90 ms (80-109), and 101 ms (77-120) before these changes: no
difference beyond the noise. Those are nine runs each, on a quiet 32-core AMD EPYC. A scoped token makes the same cached lookups, and was not timed.
Each sign-in makes a token, and so makes gateways [repeat their lookups](cached-lookups.md) once.
