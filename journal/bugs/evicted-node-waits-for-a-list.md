# An evicted node did not erase its disk while a job was open

**Found by** `an_evicted_node_gets_no_key_and_no_data_until_it_is_a_member_again`, which is also its test. No release had it.

**Cause.** Since evicted nodes keep what may be a last copy, they asked the members for their lists of copies, and that call is refused to them.

**Fix.** An evicted node drops a sound copy once most witnesses have taken its offer. Opening the call to evicted nodes would have shown them new chunks.
