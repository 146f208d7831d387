# A missing `s3-ca.key` passed for a cluster without one

With that file put away, `pki renew` exited 0 and left the S3 certificates as they were. After a new CA for the nodes, clients with the new `ca.pem` refused every node, and `pki status` showed nothing.

A folder with `s3-ca.pem` now needs the key to issue, and `pki new-s3-ca` replaces a lost one.
