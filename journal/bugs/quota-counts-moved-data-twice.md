# A quota refused a tenant whose data moved between ranges

**Found by** a model's reading of the code.

**How it showed.** In a test of control, a tenant with 900 bytes of 1,000 moved data from one range to another, while some deletes had no known size. It was refused.

**Cause.** Ranges count at different moments, so moved data can be in both figures. What was deleted meanwhile is taken off. But if the last count had reached the quota too, a delete of unknown size took nothing off, so that such deletes could not put the refusal off for good.

**Fix.** In that case each range counts with the lower of its two figures. Data that moved is then in the sum at most once, and a tenant that stays over its quota is still refused.

**Left.** Data that moves there and back can be counted twice in both counts. The refusal ends with the next count.

**Test.** `data_that_moves_during_several_counts_beside_deletes_of_unknown_size_refuses_nobody`.
