# A form got 204, and only the start of its file was stored

**Found by** a model-run test of clients, with a fixed boundary and a saved mail as the file. A later one, in Chromium, saw a form with two files store one and succeed.

**Cause.** The parser ends a field at the first line that begins like a delimiter, and checks the rest only when it is asked for the next field. The gateway never asked.

**Fix.** The file's stream ends only once the rest of the form has been parsed (`front/form_file.rs`). That alone was not enough: a file with the closing delimiter itself parses well, and the parser hides that bytes follow. So the stream is also searched for the first closing delimiter, which must lie at the end of `Content-Length`. A later part with no name, or a second file, is refused too.

**Cost.** One more search of each form's bytes. A form with over 128 KiB beside its file, or with text after its end, is refused.

**Left.** A file that holds a whole named part under the same boundary, and no closing delimiter, is the same bytes as a form with a later field.

**Tests.** `a_file_is_stored_whole_or_refused_whatever_its_lines` tries 729 files in three framings. `test_a_file_with_the_boundary_is_refused` failed on 0.4.0.
