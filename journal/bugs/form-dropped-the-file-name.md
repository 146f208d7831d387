# A form dropped a file name that did not read

A name in Latin-1, or given only as `filename*`, counted as none. With the key `in/${filename}`, each such file was stored as `in/` with
a 204, and replaced the last. Such a form now gets `InvalidArgument` if its key needs the name.
