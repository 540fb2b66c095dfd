# No bug: a plain copy of a running replica can read as damaged

- **Suspected by:** a model developer, by reading.
- **Evidence:** Four `cp -r` of a replica under load were intact. With 1.5 s between the segments and the metadata, `inspect` said that the last segment ends at block 4,064, expected 5,105.
- **Why it is right:** That copy lacks blocks which its metadata proves were flushed, and equals a directory that lost them. `backup` copies a running replica in a consistent order. The manual now says so.
