# An incident ended while the thief was still inside

An independent test followed each theft with the stolen files in hand, and found four gaps.

**A token that a stolen token had added.** The step `admin-tokens` was done while such a token still showed S3 secrets. The operator's own new token is added with a stolen one too, so descent cannot tell them apart. Listing the new tokens in the advice would have left the step done. The step now ends only when one token is left, which the operator then knows to be theirs.

**Secrets that were replaced before the tokens.** A stolen token could show them, and `access-keys` stayed done. Refusing the rotation would keep stolen secrets working longer. So the removal that ends `admin-tokens` counts the present credential key as leaked, and `access-keys` and `webhook` begin again. That happens at the removal, and not when the leader records the step, so that a rotation just afterwards counts.

**A stolen backup that was named as `./hand/`.** It matched no known place, so `backup create` wrote the new keys into the stolen folder, under the stolen key. An unknown name now stands for every place that was known.

**A job after the incident had closed.** The incident advises `key rekey --all`, whose certificate listed the stolen disk as merely evicted. The disk now counts as stolen until `node resume` lets it back in.
