# Suspension, the cap on retention, and the rotation of access keys

## The problem
A thief with an access key could lock junk until 9999, and leave lifecycle rules that went on deleting. After the theft of a key node, thousands of access keys had to be replaced one by one, each with an outage.

## Suspension
It is one flag in the tenant's view, so the existing fence and restore cover it. Clients' commits already carried a warrant, which the range's leader judges again. Expiries carried none, so one that had stalled could have been logged after the order returned. They now have a warrant too.

## The cap
A gateway judges dates and new defaults. A default from before the cap was the hard case, since the range applies it.

| Option | Verdict |
|---|---|
| Shorten the retention to the cap | The client would believe in a lock that it does not have |
| Read the bucket before each write | One more round trip for every PUT of a capped tenant |
| Send the cap with the commit, and let the range refuse | Chosen |

`10y` is 3,652.5 days, and a default of ten years is 3,653. So a cap of over a year is rounded up to whole days.

## Rotation
**The end of an overlap is not the key's expiry.** Changing a key's terms was the first idea. But a gateway compares the whole key during a request, so every running upload would have failed. And a restore withdraws a key whose terms have changed, while it also loses the successor: the tenant would have had neither. The end is kept in the tenant's entry instead.

**A second rotation rotates again.** Showing the same successors would have been kinder to an interrupted command. But an operator whose successor has leaked would get it back with exit code 0. `access-key successors` shows them again instead.

**Who fetches a successor.** An S3 call signed with the old key would hand it to the thief. A tenant's responder token has never yielded a secret, so it does only if the admin says so in the rotation, and not if a stolen key node may have seen it.

**Use of old keys.** Gateways reported a key's use twice an hour, so a busy key would have looked idle after the rotation. A key in an overlap is reported at its first use, and then each minute.

The first version gave an import's key a successor, and so showed a secret that can backdate versions. Such a key now only ends.

## Times
An unoptimised build on a busy machine, with 3,000 empty tenants. One run each, but two of the last.

| Command | Seconds |
|---|---|
| `tenant suspend`, one tenant and all | 0.3 and 0.7 |
| `tenant resume`, one tenant and all | 0.6 and 1.3 |
| `tenant max-retention` | 0.3 |
| `access-key overlaps` | 0.4 |
| `access-key successors --all` | 1.2 |
| `access-key rotate`, one tenant | 0.8 |
| `access-key rotate --all` | 4.0 and 2.7 |
