# Two backup media at one path passed for one

Found by a model-run test of the operator's procedures.

**How it showed.** Two media took turns at one path. The backup was listed as current while the absent one had a destroyed key.

**Cause.** A backup's place is its node and path, and an update asked only whether the folder had keys.

**Fix.** An update refuses a folder whose state is older than the one that control knows was last saved there. The absent medium then stays listed as out of date.

**Not chosen.** An id in the folder. The second medium begins as a copy of the first, and would have its id.

**Cost.** A folder that was rolled back needs `backup forget`. A copy that has not yet fallen behind still passes for the original; the manual leaves copies to the operator.

**Test.** `test_a_second_medium_at_one_path_is_not_taken_for_updated` failed before the fix.
