# A waiting refill held up other tenants' jobs

**Found by** reading the code, as [the price of that wait](refill-ends-without-unreadable-chunk.md).

**How it showed.** Under 4+2 a survey needs all six seats. A member that refilled a lost disk waited for one tenant's shard, which failed reads kept from it. No tenant with a chunk in that group could end a job.

**Cause.** A survey asked only witnesses, though the member had every other tenant's shards.

**Fix.** In a job's survey, a member of a coded group that still refills confirms the shards that it has, as a deputy does. Its group must have a majority of witnesses. Any change of its disk voids the proof, as for a witness. Other surveys and open writes still ask only witnesses.

**Cost.** Such a survey has the member fetch the tenant's shards ahead of its refill.

**Test.** `a_refill_that_waits_for_one_tenants_shard_holds_up_no_other_tenants_job`.
