# A command aborted when its standard error was full

External script: `keys-full_stderr_aborts_command`. Found by a model-run test of keys and jobs.

**How it showed.** `reprotect` revoked, and then died of SIGABRT without its certificate.

**Cause.** The macros that print there panic on any error but a closed pipe.

**Fix.** The program's own macros take their place, and ignore a failed write.

**Test.** `a_command_runs_to_its_end_though_its_standard_error_is_full` failed without the fix and passes with it. The script holds.
