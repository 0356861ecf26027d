# One loop codes and checksums

**`src/coding` has two loops of its own that code and checksum together, for AVX2 and for AVX-512 with GFNI.** ISA-L remains for other
processors and for the matrices, and a test holds all three to a bit-by-bit definition.

**Problem.** Debian 12 has ISA-L 2.30. It does not use GFNI, and it codes and checksums in separate loops, which we made
take turns on ranges of 16 KiB. Its CRC uses VPCLMULQDQ only together with AVX-512. Decoding also inverted a matrix for
every row, and went over its output again for the checksum.

No packaged library does both jobs in one loop. `bench/coding` of commit c66b8df gave these GB of a block for each second of one core, in the
cache and from memory. The Xeon was busy, and the EPYC idle.

| | checksum | encode 8+2 | encode 8+4 | decode 2 |
|---|---|---|---|---|
| Xeon, ISA-L | 66, 9.3 | 15.1, 8.6 | 8.6, 7.2 | 19.5, 9.4 |
| Xeon, AVX2 | 47, 8.1 | 14.6, 11.5 | 8.8, 8.0 | 19.0, 12.0 |
| Xeon, **AVX-512 with GFNI** | ISA-L's | 21.8, 12.0 | 13.3, 10.8 | 28.3, 12.5 |
| EPYC without AVX-512, ISA-L | | 5.8, 5.8 | 4.4, 3.9 | 11.6, 9.8 |

**The AVX2 loop has not been measured on the processors that use it.** It was written because that EPYC turned out to
lack GFNI, so that ISA-L checksums 16 bytes at a time there. On the Xeon it matches ISA-L's 512-bit code with half the
width.

**A wrong guess.** I expected ISA-L's plain CRC to be slow on the Xeon too, and wrote one with AVX-512 (commit c759444).
It gave 68 GB/s against 65, and was removed.
