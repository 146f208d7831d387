# An object of a form's type could not be uploaded in parts

External script: `clients-form_content_type_blocks_multipart`. Found by a model-run test of the S3 clients.

**How it showed.** The start got `NotImplemented`.

**Cause.** Every POST of that type was taken for an HTML form.

**Fix.** The requests of an upload in parts are spared.

**Cost.** None that was seen.

**Test.** `test_an_object_of_a_forms_type_can_be_uploaded_in_parts`. It fails without the fix and passes with it, and the script holds.
