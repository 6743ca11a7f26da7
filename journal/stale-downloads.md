# Keeping the stock client from wrong and old files

The client exited 0 with bytes of two commits when a branch moved between its HEAD and its GET, or before a resume.
Without a quorum it exited 0 with its old copy. `moving_test.go` and `outage_test.go` show both on the released binary,
with clients 2.9, 1.32 and 0.36. The facts below come from reading those three and running them.

## One commit for each download

A `Location` on HEAD's 200 pins every later GET and costs no request. But the client ignores it when HEAD has Xet
headers, even with Xet off. That leaves large files asked for by branch.

| Option | Result |
|---|---|
| Redirect HEAD to the commit's URL | One more request, and with Xet headers the GET still goes to the branch |
| Never send Xet headers on a branch | Always right, but every single-file download loses Xet, and files over 50 GB fail |
| One cookie that holds the version | A second thread's HEAD overwrites it, and the first thread then gets the new bytes |
| A cookie for each version, and a `Location` once they conflict | Chosen where the client marks its downloads (1.32 and 2.9), so a GET that lost its cookie can be refused |

2.9 says in `Accept` whether Xet is on, so it needs the cookie only when `hf_xet` is not installed. 0.36 drops its cookies when it
resumes, and its GET is then the same as `HfFileSystem`'s, so it gets no Xet headers on a branch up to 50 GB. For 400 MiB on
loopback it took 0.65 to 0.85 s that way and 0.59 to 0.95 s by Xet (three runs each, on a busy machine). One stream will be slower
over a long link, and 0.36 does not resume a cut one until it is run again. Snapshots ask by commit id and are unchanged.

Cookies are capped, because the client copies its whole jar for each request.

## Making the client fail

| Answer to a lookup | The client |
|---|---|
| 5xx, 429, 401, 410, a timeout | Uses its old copy |
| A closed connection, as released | 2.9 and 0.36 use their old copy, and so does 1.32's `resolve_revision` |
| `RevisionNotFound` | Fails, but `file_exists` says false |
| 307 to the same URL | Asks 20 times (30 for a GET in 0.36), then raises. Chosen, with 3 s a turn |

0.36 follows a HEAD until its stack is full, about 48 minutes at that pace, so a cookie counts its turns. A bad token gets
`RevisionNotFound` rather than the redirects, because that error keeps the 401 and its message.

## A caller who has lost the repository

A server that was removed from its organisation got `RepoNotFound`, used its old copy and exited 0, with all three clients. So did one whose repository
was deleted or made private. The other code cannot go to everyone, since programs catch `RepositoryNotFoundError`, nor to all hidden repositories, since that shows that they exist.

| Option | Result |
|---|---|
| The gateway remembers whom it has served | Lost in a restart, and unknown to other gateways |
| The catalog notes each reader | A command for every user and repository that is downloaded |
| The catalog notes each removal of a member | A former member could then probe for names that were created later |
| The catalog keeps 30 days of changes to names and to memberships, and replays both | Chosen. Downloads write nothing, and the answer is exact |

The tables that hold names and members report their own writes, so a new way to lose access needs no code here. A random test asks after each
of 3,000 commands who can read what, and compares. Only requests that may begin a download get the other code, so `repo_exists` and creating work as before.
The 30 days are a judgement: until they end, a program that downloads a repository which it has deleted gets `RevisionNotFoundError`.

## A caller who has lost the token

A job with no token got `RepoNotFound`, and all three clients used their old copies. We had kept that code for programs that catch it. But on a hub where every read
needs a token it is false, and hides nothing. So there a missing token is answered as a bad one, with a message that says that one is needed.
Only changing the code for downloads would have left `repo_exists` answering false, and a job might then start from scratch. The client takes every 401 over HTTPS for
a missing repository unless its header has one exact sentence, so those lookups carry that sentence in the header and ours in the body.

## The proxy now speaks HTTP

This replaces the choice of TCP in `running-nodes.md`. A TCP proxy can only close the connection when no gateway is up or one dies,
and can do nothing about a frozen one. A backup server that ends TLS would cover only the first. The price is TLS twice: 1.8 to 1.9
CPU seconds for each GB against 1.0 (HAProxy 2.6, one stream from a mock, three runs each, on a busy machine).

Three guesses were wrong:

- That HAProxy answers 502 when a server dies. On a kept-alive connection it closes in silence, even with `retry-on empty-response`,
  and all three clients used their old copies. The first test passed only because its gateways died between requests.
  Lookups now pass through the proxy twice, so that each is the first on its connection. That costs a TLS handshake with a gateway for each.
- That `inspect-delay` with `WAIT_END` would slow the turns. It did not delay a complete response. `tarpit` does the job.
- That health checks notice a dead gateway soon enough. Clients spent all 20 turns before that, hence `observe layer4`.
