# A leader that takes no calls may delay its clients

The promises state a wait of 2 s or longer as a limit. A model-run test on three storage nodes **did not show it** in five tries.

Each try wrote to all four ranges, while one node took no calls from anybody, or none from the gateway. In the four that were timed, the longest wait was 1.0 s in the first case and 0.6 s in the second.
Ranges of five voters were not tried, so the limit stays, and the entry is among the suspected.
