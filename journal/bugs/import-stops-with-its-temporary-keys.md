# An import stopped when its temporary keys expired

It was a stated limit, and has no script.

**How it showed.** The source's keys were read once. A run that takes longer than they last, such as one with `--verify`, could never end, since the next begins anew.

**Fix.** The command reads the profile every second, and uses what it has read twice alike.

**Left.** Nothing can renew keys in the environment, and the command still runs no program and asks no service for keys. It has not been run against AWS.

**Test.** `test_an_import_goes_on_with_the_keys_that_its_profile_is_given_meanwhile`.

**Expected failure.** `test_an_import_goes_on_with_its_profile_once_the_keys_in_its_environment_have_ended` shows what is left. A proxy answers `ExpiredToken` to the keys in the environment, and the command does not turn to the valid ones in its profile.
