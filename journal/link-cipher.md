# The links' cipher

**The problem.** Every value crosses a link once, and its code crosses another. Debian 12's OpenSSL 3.0 computes AES-GCM on 128-bit vectors, which made the
cipher a sixth of a rank's time in `throughput`. Links also used AES-128-GCM whichever suites the site allowed.

**The choice.** Links keep [their own records](crowds.md#resuming). With AVX-512, libipsec-mb computes the same GCM. Without it, they use OpenSSL's OCB, unless the
site has named its suites. [Security](../docs/guide/security.md#ciphers) gives the rule.

## The ciphers alone

These are for sealing, in the cache, on a Zen 5 that was very busy; medians of five. Idle figures would be lower.

| Library | Cipher | ns a byte, in 64 KiB | ns for 64 bytes |
|---|---|---|---|
| OpenSSL 3.0 | AES-128-GCM; AES-256-GCM | 0.21; 0.22 | 190 |
| | ChaCha20-Poly1305 | 0.23 | 450 |
| | **AES-128-OCB** | 0.094 | 210 |
| OpenSSL 3.5 | AES-128-GCM; AES-256-GCM | 0.049; 0.067 | 140; 100 |
| libipsec-mb 1.3 | **GCM on AVX-512,** either key | 0.06 to 0.07 | 30 to 40 |
| | GCM on AVX2, either key | 0.26 | 30 to 50 |
| libgcrypt 1.10 | AES-128-GCM | 0.19 | 76 |

We had hoped that one of these would make GCM fast on AVX2, so that links would need no second cipher. None does.
