# Uploads from HTML forms

**Problem.** Web applications let a browser upload straight to the store with a presigned POST. Keyfall refused it, so
django-s3file and its like did not work.

| Option | Outcome |
|---|---|
| s3s's own `PostObject` | It holds the whole file in memory, and needs the secret key, which the front checks itself |
| An operation of its own | A second copy of the checks of rights, scope, revocation, suspension, quota, locks and checksums |
| Rewrite the form as a PUT in the front (chosen) | The policy is the only new check. The access log still says `PostObject` |

**The file has no length.** `Content-Length` covers the whole form, and S3 allows fields after the file, so no subtraction
gives the size. `stage` therefore takes a range of sizes. A form whose length alone exceeds the policy is refused before its
file is read.

**Reading before the signature.** The signature is in the body. `multer` buffers whatever its stream yields, so the front
reads 64 KiB, parses that alone, and releases the rest only once the file has been found.

**Which fields become headers** is a list of what is allowed. With a list of what is forbidden, the next header that gives a PUT
another meaning, as `x-amz-copy-source` does, would have been open to forms.

**A wrong first answer for CORS.** Two tenants can have buckets of one name, and a form's preflight names no access key. The first
version asked applications to add the key to the URL, and a test in Chromium passed. django-s3file 7.0.3 itself then failed: its
progress bar causes a preflight, and it has no setting for the URL. A page may post a form to any site with no preflight, so
granting one for a plain POST gives away nothing. It is granted to every origin, and the bucket's rules decide who may read the answer.

**OpenTofu's settings.** The plan was to answer "all blocked" for every bucket and store nothing. As far as we knew the provider,
a destroy waits until the setting reads as absent, and 0.3.0 promised 404 for a setting that was never made. So the
home row keeps both settings (format 7). Tags in `CreateBucket` are a second command, which needs no new format. A failure
between the two answers 503, and in `us-east-1` a repeat finishes it.

**Ceph's s3-tests** went from 468 passes of 886 to 485. That flatters forms: the suite signs them with Version 2, and 13 tests pass only
because they expect the 400 that Version 2 gets. So its 40 tests of forms were also run through a shim that signs them again with
Version 4, and 30 pass. Nine need an absent feature, and one sends a checksum field that its policy does not cover. That run showed that a form
for another bucket got 400 where S3 gives 403. An earlier whole run passed 481, as the clean-up of three tests of retention failed on a busy machine.
