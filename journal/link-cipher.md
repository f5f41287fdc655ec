# The links' cipher

**The problem.** Every value crosses a link once, and its code crosses another. Debian 12's OpenSSL 3.0 computes AES-GCM on 128-bit vectors, which cost a rank
a sixth of its time in `throughput`. Links also used AES-128-GCM whichever suites the site allowed.

**The choice.** Links keep [their own records](crowds.md#resuming). With AVX-512, libipsec-mb computes the same GCM. Without it, they use OpenSSL's OCB, unless the
site has named its suites. [Security](../docs/operating/security.md#ciphers) gives the rule.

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

OCB is in no TLS suite, so no site's list can name it. We therefore use it only where there is no list. **A site that names its suites gains nothing on AVX2,**
and that includes every system with Red Hat's crypto policies, once Quorra reads them.

## Whole studies

[The variants](../experiments/link_cipher/README.md) ran at the same time, three times, on a machine with a load of 80 to 250 on 32 cores. Every answer was right.
Figures are million values a CPU-second: the median, and in brackets the worst. `throughput` had 1,000 runs of 250,000 cells and 20 steps, on two ranks.
`paced` had only 24,000 cells and its first 60 runs, so fixed costs hide most of the cipher's.

| | `throughput`: servers | Its ranks alone, CPU-s | Its solvers' library | `paced`: servers |
|---|---|---|---|---|
| Records, OpenSSL 3.0's GCM (before) | 106 (104) | 40.1 | 247 (243) | 17.9 (17.6) |
| **Records, libipsec-mb** | **124** (121) | 33.3 | **318** (308) | 18.5 (18.3) |
| Records, OpenSSL 3.5 | 129 (126) | 33.9 | 340 (340) | 19.2 (18.5) |
| Standard TLS, OpenSSL 3.5 | 120 (117) | 36.6 | 251 (244) | 17.6 (17.6) |
| AVX2: OpenSSL 3.0's GCM (before) | 105 (104) | 40.2 | 250 (245) | 18.1 (17.6) |
| **AVX2: OCB** | **117** (115) | 35.4 | **302** (302) | 18.4 (17.9) |

The AVX2 rows are the same processor under `tools/avx2_only`. No real AVX2 machine was tried, and Intel's, whose GCM is less held back by its hash, may gain less.

**Standard TLS on OpenSSL 3.5 is within 5% of our choice for the servers,** and with runs of half the size it was 3% ahead. We would have preferred it at that
price. But it keeps up only because 3.5's P-384 is faster, which saves the coordinators 2.2 ms a run. On the same OpenSSL, TLS is 7% behind records.
And it has other prices:

- The solvers' library is 21% slower than with libipsec-mb.
- Debian 12 has no such OpenSSL. A user's build would have to fetch one, and a libcurl to share it with, and Debian's security updates would reach neither.
- conda-forge's reads the `openssl.cnf` in its own prefix, and not the site's.
- OpenSSL 3.0 cannot resume without a key exchange, so Debian's users would lose what [crowds](crowds.md) need.

Whoever builds against OpenSSL 3.1 or later gets its own wide GCM, and no libipsec-mb.

Two more were not built. **A provider** that put libipsec-mb under OpenSSL 3.0's TLS could at best match the ranks of the TLS row, without its faster P-384.
**Kernel TLS** is missing from the test machine's kernel, and a cluster's user cannot load it.

libipsec-mb adds 1.1 MB to the solver's library. Its own call to prepare a key would link every variant of GCM, so we make that call's two steps ourselves.
An idle link now takes 4 kB, and not TLS's 33: that is the growth of a process with 4,000 ends of links.

## AEGIS, and TLS again

An unreviewed AEGIS-128X had once saved the ranks about 1 ns a value. No reviewed library that we can install has that variant. Debian 12's libsodium is 1.0.18, which has no AEGIS, and we found no libaegis there or in conda-forge.
conda-forge's libsodium 1.0.22 has AEGIS-128L, whose vectors are a quarter as wide as those of our GCM.

[The variants](../experiments/link_cipher/README.md) ran side by side on three cores of a busy Xeon with AVX-512, three times. Each study had 240 runs, and every answer was right. All of them had [keys from a neighbour](cost-of-a-run.md#keys-from-a-neighbour),
so the speed of P-384 no longer counts. Figures are ns a value; compare those of the same trial.

| | Floats: servers | Their library | Codes: servers | Their library |
|---|---|---|---|---|
| **Records, libipsec-mb's GCM** | 17.0, 16.3, 16.4 | 3.3, 3.1, 3.3 | 7.3, 6.4, 8.1 | 3.9, 3.0, 4.0 |
| Records, libsodium's AEGIS-128L | 17.6, 16.4, 16.8 | 3.8, 3.0, 3.1 | 7.6, 6.5, 7.7 | 4.1, 3.2, 4.1 |
| Records, OpenSSL 3.5's GCM | 15.7, 16.2, 16.6 | 2.9, 3.0, 3.2 | 7.2, 6.5, 7.4 | 3.9, 3.3, 4.0 |
| Standard TLS, OpenSSL 3.5 | 17.7, 18.3, 17.8 | 4.7, 4.6, 4.5 | 8.1, 7.5, 9.0 | 5.2, 4.7, 6.1 |

**We kept the records and GCM.**

- **AEGIS-128L gains nothing** beside wide GCM. It might on AVX2, which we did not time. But it would be one more library to carry, and no site's list of suites can name it.
- **Standard TLS costs the servers 4% to 18% more, and the library 36% to 57%.** The variant still has our handshake before TLS's, so a design without that would be a little cheaper for short runs. The prices that are listed above remain:
  Debian 12 has no such OpenSSL, and its own cannot resume without an exchange.

Time this again when Debian's OpenSSL is 3.5, or when a reviewed library has AEGIS-128X.

## On an idle machine

`scripts/bench throughput` at full size, three times each in turn, on 32 idle cores. `ec9a6f87` has resumption, this cipher, and [shared frames](many-steps.md), whose slabs are too
large here to share. Its library's figure also leaves out the synthetic solver's own bookkeeping, which 0.4.0's counted. Every answer was right.

| | 0.4.0 | `ec9a6f87` |
|---|---|---|
| Servers, million values a CPU-second | 70.7, 68.6, 69.3 | 110.8, 109.5, 116.0 |
| The library | 95.7, 96.9, 98.9 | 183.3, 177.0, 187.2 |
| The ranks' CPU-seconds | 261, 268, 266 | 158, 160, 150 |
| The coordinators' | 20.6, 22.1, 21.7 | 21.7, 22.1, 21.1 |
| The wait for an acknowledgment, p99, in seconds | 5.9, 5.1, 4.7 | 2.4, 3.0, 2.6 |

The coordinators gained nothing: each run still makes one key exchange, with the leader.

## Copies and system calls

We expected to find needless ones, and did not. A value is converted into the solver's kept copy, encrypted from there, copied by the kernel twice, and decrypted
into staging. A run of 10 MB takes 36 large writes and 45 large reads. Only a record that straddles two reads is copied once more.

Each of these was tried by itself, side by side, with `experiment-link-cost` and frames of 1 MB. They are medians of 15, in ns a byte. Two copies of the unchanged
program differed by up to 3%, so none was kept.

| Change | Receiver | Sender |
|---|---|---|
| None | 0.221 | 0.295 |
| `MSG_MORE` while more follows, to spare a short last packet | 0.231 | 0.303 |
| Writes of 512 KiB, not 256 | 0.218 | 0.281, and 0.287 in a second trial |
| Reads of 512 KiB | 0.219 | 0.296 |
| Reads of 128 KiB | 0.229 | 0.292 |
| Waking for 1 MiB, not 512 KiB | 0.218 | 0.299 |
| Prefetching a record's place in staging | 0.235 | 0.291 |

## What is left

These are from a profile of `throughput`, in ms for a run of 10 MB. The servers took 22 in all, and the library 11.

| | Servers | Library | What could be done |
|---|---|---|---|
| The run's one key exchange, in P-384 | 2.8 | 2.4 | OpenSSL 3.5 saves most of the servers' part. A launcher could hand its solvers a resumption key, but that would put the key in their environment. |
| The cipher | 1.5 | 1.2 | It is twice its cost in the cache, probably from waiting for memory. |
| The kernel's TCP | 2.3 | 2.1 | Fewer bytes. |
| Checking the study's directory | | 1.1 | A run makes about 190 `stat` calls through `/proc/self/fd`, since it checks the directory anew each time that it opens it. |
