# A node served and dropped copies before its start had ended

**How it showed.** "P1: the start of node N forgot", in seeds 200108, 200294, 200426, 200848, 201205 and 201902 at a5c13018.

**Cause.** The start waited for the access log after the store served and repair ran. A build that printed each drop showed no loss:
five seeds had handed the copy over, and one had dropped a condemned chunk whose bytes were stored under another id too.

**Fix.** The access log opens before the node renews or serves. The check is unchanged. Only the seeds test this order.
