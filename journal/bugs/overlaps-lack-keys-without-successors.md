# `access-key overlaps` left out keys that still worked

It listed successors, and so missed each rotated key that has none: an import's, and one whose successor was revoked or lost in a restore. It now lists the rotated keys, and `access_key` is null for those.

**Test.** `an_imports_key_ends_with_the_others_and_gets_no_successor`.
