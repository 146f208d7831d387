# A repeated report of a theft dropped its time and reason

A model-run test of the runbook found it.

**How it showed.** A stolen backup was reported in haste, and the command exited 3. The repeat gave `--leaked-at` and `--reason`. Both were dropped in silence, so the exposure list said `read` false for an object that was read after that time.

**Cause.** A report of a theft that had an open incident changed nothing.

**Fix.** From format 8 a further report is audited, and the incident takes its earlier time, and its reason if it had none. Once the incident's jobs have begun they keep their time, so the command then exits 1, and names the order that makes new lists. It does the same in format 7.

**Tests.** `a_further_report_dates_the_theft_earlier_until_its_jobs_begin`, and `a_stolen_key_node_is_answered_in_full_but_for_the_names` for the exit code.
