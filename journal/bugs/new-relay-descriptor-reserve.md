# A relay with many threads ran out of file descriptors

**Found by** a model testing the clients.

**How it showed.** With `--threads 64`, a full relay answered nothing, and exited when it could not create a file.

**Cause.** It reserved a constant 200 descriptors, but each thread takes four, and each upstream several.

**Fix.** The reserve is 144, plus 4 per thread and 14 per upstream.

**Tests.** `relay_reserves_file_descriptors_for_its_threads`.

**Cost.** A `--max-connections` that does not leave this reserve is refused at the start.
