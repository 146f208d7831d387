# An incident's step passed for done while the thief still had a way in

**After a restore.** A backup from before an incident brings back its stolen keys, revoked, and the webhook with its stolen secret. `incident show` had `tenant-keys` as waiting, but `status` asked only whether the record was open. Nothing noticed the webhook. Both now go by one list, `steps_left`, and an admin can waive a step that has come back. The record itself stays closed, since reopening it would begin another job for every tenant.

**A new CA from before the node was shut out.** It counted for the step `ca`. While the stolen node is a member, `pki renew` issues it an identity under the new CA, and `pki drop-old-ca` even demands that it has one. A `new-ca` now counts only once the first step has ended. Counting it if no renewal came before then would save one replacement, but a new host's files are issued under the newest CA too, and control does not hear of that.

**A `drop-old-ca` that control missed.** A repeat was refused, as there was only one CA, so the step needed another whole replacement. The folder now has a mark from the drop until control has recorded it. We did not let every repeat tell control: a folder that was restored from before `new-ca` would then end the step with the stolen CA in place.

**A routine certificate beside a stolen storage disk.** It printed "No leak of these versions was reported", which a reader takes for "nothing was exposed". The signed field is true, since a storage node never has a tenant's key, and it cannot change when a theft is reported later. So the printed line now goes by the addenda, and says that objects on that disk may be exposed. Making such a job a real one would list every object of every tenant as exposed.

**Tests.** `a_restore_that_brings_back_stolen_secrets_reopens_the_incident`, `a_ca_from_before_the_node_was_shut_out_does_not_count`, `a_drop_of_the_old_ca_that_control_has_missed_can_be_repeated` and `a_disk_is_recorded_as_stolen_after_its_incident_has_closed`. Each fails without its fix.

## Found by a reader who followed the runbook

**The renewal gave the stolen node certificates from the new CAs,** and `node token` printed them. One delivery to every host, of which a taken-over one still answered, let the thief pose as the cluster again, beside a closed incident. The cluster's folder now lists stolen nodes, and issues them nothing. `incident open` and `pki renew` bring that list up to date. Asking control each time would have failed open while control is down. `a_stolen_node_gets_nothing_from_the_new_ca_until_it_is_resumed` checks it.

**`status` advised a waiver of the access keys** "if no key node or backup was read", which holds after a storage node's theft. Following that closed the incident. While an incident awaits that step, the advice now names the theft, and no waiver.

## Found by starting copies of stolen nodes

**A certificate took a stolen node's word.** An evicted node that says it has erased its disk is left out of certificates. A stolen one said so too, while a copy of its disk still had the chunks, so the certificate listed nothing and got no addendum of the theft. Certificates now list a stolen node's disks by the time of their eviction alone, and count no stolen key node among those that erased a key. Refusing the report instead would have changed how a node that comes back rejoins. `a_certificate_takes_no_stolen_nodes_word_that_it_has_erased_its_disk` and its twin for key nodes check it.

**A stolen voter joined a restored control, and fetched the key that had replaced the stolen one.** A backup from before the theft names it as a voter, and its identity is valid until the CA is replaced. Control learns of the eviction only from the storage nodes, and by then the node has voted and may have led. The incident went on showing `tenant-keys` as done. Denying it keys from that moment would be too late for a node that leads, so control opens a second incident, whose jobs replace every key again. `a_stolen_voter_that_joins_a_restored_control_gets_a_new_incident` checks it.

**The folder could miss a theft.** If the incident was opened from another machine and control did not answer `pki renew`, the stolen node got an identity under the new CA, and the step `ca` still ended. `pki new-ca` now reads the incidents before control records it, so the folder knows of every theft for which that CA counts.

**`status` advised `node resume`** for a stolen node whose copy had started, and went on doing so after the incident had closed. It now says nothing of that node. `status_does_not_advise_taking_back_a_stolen_node` checks it.
