# One connection without a credential filled a coordinator's memory

**How it showed.** A stranger sent headers without end, and took a coordinator from 27 MB to 4 GB in 10 s.

**Found by.** The independent review of 0.3.0, in its review of security.

**Cause.** Beast applies its limit on headers to each call of its parser, not to their sum. Our own check counted only
the input that was left unused.

**Fix.** The parser counts every byte of a request that is not its body: the head, the chunks' sizes and extensions, and
the trailers. They may have 32 KiB together.

**Cost.** A body that comes in more than about 5,000 chunks is refused.

**Test.** `RequestParser.NeitherHeadersNorTrailersNorChunksExtensionsGoOnForEver`, and
`test_headers_without_end_do_not_fill_a_coordinators_memory`.
