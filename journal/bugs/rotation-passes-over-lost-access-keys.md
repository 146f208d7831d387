# A rotation passed over the access keys that a restore had lost

Seen once in a model-run test of the operator's tools. The second case was found by reading.

**How it showed.** A restore lost a successor whose old key had ended. The manual's repeat of `access-key rotate` exited 0, and left the tenant no key. And a second restore, from a newer backup, brought back a lost key that a rotation should have ended.

**Cause.** A rotation looked only at the keys that work.

**Fix.** The view keeps each lost key's rights. A rotation gives it a successor, unless the key that it replaced gets one, and revokes it.

**Not taken.** Refusing the rotation, since one tenant would then hold up `--all` during an incident. The rights come from a storage node's word. That grants such a node nothing, since it can ask for any S3 secret anyway.

**Cost.** After a rotation, a newer backup no longer brings that tenant's lost keys back.

**Tests.** `a_rotation_replaces_a_lost_successor_whose_old_key_has_ended` and `a_second_restore_revives_no_key_that_a_rotation_has_passed_over`.
