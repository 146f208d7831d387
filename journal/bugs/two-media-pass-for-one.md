# Two media pass for one

**This is open.** A model-run test of the operator's procedures found it, with `operator-two_media_at_one_path`.

**How it shows.** Two backup media that take turns at one path count as one. The backup is listed as current while the absent medium has a destroyed key. Give each its own path.

**The cause, by reading.** A backup's place is its node and path, and `check_is_there` asks only whether `keys/` exists.

**A proposed fix.** Refuse a folder that is older than control's record of that place. Nothing was tried yet.

**The test.** `test_a_second_medium_at_one_path_is_not_taken_for_updated` is expected to fail.
