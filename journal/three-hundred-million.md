# A job over 300 million chunks

**The question that one machine cannot answer.** One machine has held a node's share, six million copies. It cannot show what 150 such nodes do to the five key nodes, to control and to the catalog's proof.
Does a job rewrite 900 million copies under the reference rates in ten minutes, proof included? Which phase sets the time? Does the cluster then restart whole?

Eight storage machines with the same count on each come first, to rehearse the script and to size the preload.
