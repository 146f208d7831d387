# An upload from before the cap locked junk for ever

A gateway judged a retention when the upload began. A thief could open uploads with a far date, and complete them after `tenant max-retention`. One that we completed under a cap of 30 days was locked until 4491.

The range now judges an object's own retention at the commit, as it does the bucket's default. It allows 15 minutes more, since the gateway has judged by another clock.
