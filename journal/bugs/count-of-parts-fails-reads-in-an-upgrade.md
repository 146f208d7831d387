# A count of parts fails reads during an upgrade

**Found by** the upgrade run, `tests/upgrade/run`. No release had it.

**How it showed.** While nodes of formats 7 and 8 ran together, an old gateway answered 503 to each GET of a multipart object whose range a new node led.

**Cause.** The catalog encodes a reply in the lowest format that loses nothing. `Selected.parts` is new in format 8, and was set for every multipart object.

**Fix.** It is set only where a part was selected and an imported ETag names another number.

**Cost.** An old gateway still answers 503 to that one request. It gave a wrong count before.

**Test.** The upgrade run, and the model test of imported parts in `crates/storage/objects/tests/model/imports.rs`.
