# Named tokens

## Problem

Every read token read every ranking, so a customer's token read the ranking of client addresses. Removing one meant editing a file on
each replica.

## Limiting a token

| Option | Outcome |
|---|---|
| Each handler tests the token | A new route that forgets the test shows everything |
| A list of allowed paths beside the router | It repeats the paths, and cannot filter a listing |
| **The router refuses a limited token unless the route declares a rule** | Chosen. `RankingRouter` declares it for a ranking's resources, and gives a listing a state with only the token's rankings |

That state also keeps the other names out of "there is no ranking X; the rankings are ...", and the names of awaited sites out of a 503.
`TokenApiTest` walks the router's own list of routes.

A limit needs the scope `read`. A query names fields, not rankings, so no list of rankings could bound it.

An answer keeps its sites and watermarks, because they state which events it covers.

## Replicas that lag

A token is tested before the request's body is read, against the replica's applied state. That alone has two faults.

| Fault | Remedy |
|---|---|
| A new token, or any during a replica's replay, gets 401, which clients take as final | An unknown token with the prefix `etk_` waits for one shared linearizable read, and is tested again |
| A revoked token reads once more at a follower | A read is tested again after its linearizable read, a command after its barrier, and a stream before each event |

A linearizable read for every request would do both, but `/v1/status` and `/metrics` must work without a leader.

## Storage

The secret has 256 random bits, so plain SHA-256 suffices, and a slow hash would cost every request. The catalog would carry the tokens
through a rebuild, but gives every site the customers' names, and lets a site's hello add an admin token. A rebuild therefore loses them.

## Measured

Three coordinators with HTTPS, from the archive, on three cores of a busy machine. Medians through one connection.

| | 30 tokens | 10,000 tokens |
|---|---|---|
| Create | 38 ms, before the JVM was warm | 14 ms |
| Read an answer with a limited token; with one from a file | 1.7 ms; 1.8 ms | 1.1 ms; 1.4 ms |
| List | | 33 ms |
| Revoke; its stream on another replica ends | | 26 ms; 30 ms |
