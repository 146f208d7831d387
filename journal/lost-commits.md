# Commits that are lost

The commits that followed 54f01caf were lost before they were published. Their last tree survived, and is the three commits after 54f01caf.

So these names in the journal lead nowhere: 5a7acb39, 84e788c3, 854273b3, a5c13018, bf2501f5, c0a8897b and cdc6fc63. Their figures stand as measured, but a seed that failed on one of them need not fail on any commit that is left.
The code of the [lookups that lost their trial](majority-read.md#ways-to-ask) was only in 84e788c3, and is gone.
