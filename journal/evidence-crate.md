# A crate that an auditor can read alone

## The problem
What `certificate verify` and `evidence verify` check was spread over the command line, between its HTTP calls and its printing, and over `keyfall-audit`, beside the replication of chains. An auditor could not tell where the checks ended.

## The design
`keyfall-evidence` has the signed forms, the checks of folders and lists, and the layout and check of a chain. The command line fetches and prints. No message and no order of checks has changed.

| Option | Verdict |
|---|---|
| Move the command line's files whole | They are mostly fetching, so the crate would have had an HTTP client and none of the signatures |
| A verifier of its own, with no crate of the project | Two copies of each layout and hash, which could drift apart |
| Move only what decides, with the signing that builds the same messages | Chosen |

**What is not in it.** It uses `keyfall-net` for `pki`, so Cargo still builds that crate's sockets for it, though it calls none. Splitting `pki` off would not change that while `keyfall-proto` has the layouts beside its calls. The index of an archive, and the vote among voters whose copies differ, stay in `keyfall-audit`. The printable text stays in `keyfall-admin`.

A saved list is parsed on scoped threads instead of Tokio's, so the crate has no runtime. Control and the admin API no longer depend on `keyfall-audit`.
