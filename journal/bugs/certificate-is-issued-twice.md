# Certificate is issued twice

**This is open.** A model-run test of restores found it, with `repro/open/restore-certificate_is_issued_twice`.

**How it shows.** A backup from between a destruction and its certificate yields a second certificate under the same serial.

**The cause, by reading.** `State::restore` keeps `uncertified` under the old serials, and `certify` issues each anew.

**A proposed fix.** Give those destructions new serials. Nothing was tried yet.

**The test.** `test_a_restore_issues_no_second_certificate_under_one_serial` is expected to fail.
