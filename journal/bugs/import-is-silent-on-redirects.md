# An import dropped a redirecting website and EventBridge with no line

External scripts: `repro/open/assume-import_is_silent_on_redirects_and_events`. Found by a model-run test of the import.

**How it showed.** `--verify` exited 0 against a model of a source that had both.

**Cause.** Each setting was known by one element, which these forms lack.

**Fix.** A setting counts as set if its document has any element.

**What failed on the way.** SeaweedFS answers a question for a setting that it lacks with a listing, which then counted as set. A listing now counts as no setting.

**Test.** `test_unusual_settings_are_named_and_hold_back_no_object` failed before the fix.
