# Import follows no second hold

**This is open.** A model-run test of recent fixes found it, with `break3-import_follows_no_second_hold`.

**How it shows.** Once a client has changed a version's hold, no later import follows a new hold in the source. It is reported. Set the hold by hand.

**The cause, by reading.** It came with the fix that keeps clients' changes. Their mark stays for good, and bars even a change that only adds protection.

**A proposed fix.** Drop the mark once both stores agree. Nothing was tried yet.

**The test.** There is none yet.
