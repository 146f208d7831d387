# A shredded disk was outstanding again in each later certificate

A model-run test of an operator's tasks found it.

**How it showed.** An admin recorded a replaced disk as shredded. The next tenant's certificate listed it with no addendum. The statement had to be repeated after each job, and after a second replacement that repeat covered the wrong disk.

**Cause.** A statement only added addenda to the certificates that existed. The same held for evicted disks and for `disk-stolen`. A stolen disk also lost its addendum once its node was resumed on another.

**Fix.** From format 8 control keeps each statement with its disk, named by its incarnation and the last counter that it sent. So any later use of that disk ends the statement. A certificate's entry can stand for several former disks. It gets "destroyed" only if all have a statement, and "stolen" if any has.

**Not done.** Certificates still show a node's former disks as one entry, since their words are signed. Statements are not in the view, so a restore loses those since the backup, and the disk is then outstanding again.

**Tests.** The three in `control/tests/state/statements.rs`.
