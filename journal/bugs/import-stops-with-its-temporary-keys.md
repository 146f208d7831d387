# An import stopped when its temporary keys expired

It was a stated limit, and has no script.

**How it showed.** The source's keys were read once. A run that takes longer than they last, such as one with `--verify`, could never end, since the next begins anew.

**Fix.** The command reads the profile every second, and uses what it has read twice alike.

**Keys in the environment.** Nothing can renew those, so after an `ExpiredToken` the command takes the profile's, and repeats the request for a minute. The answer to a HEAD has no code, so a bare 400 is followed by a GET. A key that the source does not know is no reason to change keys, since that may be a typing error and the profile another account's. It has not been run against AWS.

**Tests.** `test_an_import_goes_on_with_the_keys_that_its_profile_is_given_meanwhile` and `test_an_import_goes_on_with_its_profile_once_the_keys_in_its_environment_have_ended`.
