# One wheel, an image and a chart

Everybody had to compile, for 10 to 15 minutes on two cores, and only on Debian 12. Inference hosts mostly run something
else.

## The wheel

| Where to build | |
|---|---|
| A manylinux container | Not built. It would reach glibc 2.28, but needs a container engine and a second recipe for ten libraries |
| Debian 12, with its libraries copied into the wheel | Chosen. They need glibc 2.34, as in RHEL 9 and Ubuntu 22.04, although Debian 12 has 2.36 |

The obstacle was the C++ library, which a wheel must take from the system. GCC 12 gave `std::condition_variable::wait` a
new symbol version, which those two systems' compilers predate. The portable build binds the old version
(`cmake/old_libstdcxx.h`), and uses spdlog as headers, because Debian's compiled one needs the new. auditwheel fails the
build if anything else needs a newer system. That check is all the evidence for those systems: the wheel has run only on
Debian 12 and 13.

nanobind supports the stable ABI only from Python 3.12, and Debian 12 has 3.11. One wheel for each Python would need each
interpreter, and dropping 3.11 would drop the system that we test on. So the wheel has two modules, and Python 3.11 finds
its own first. The other is compiled against headers that are unpacked from Debian 13. The wheel has 7.8 MB.

Measured with `make test-dist`, on a busy machine: in a bare Debian 13 without a compiler, making a virtual environment,
installing the wheel, and running the README's example and a secure cluster of 20 nodes took 6 s together. On Debian 12 it
took 7 s. The source distribution builds on Debian 13 after `tools/setup`. None of this is in CI, because it compiles
everything twice more.
