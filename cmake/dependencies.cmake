# Looks for everything before it fails, so that one message names all that is missing.
# With this, one wheel serves every system with glibc 2.34. It is off because a build for its own
# system needs none of its workarounds, and tools/dist turns it on. The gain was not measured
# (journal/decisions/operating/packaging.md).
option(SHARDKEEP_PORTABLE "Use nothing newer than manylinux_2_34 allows; for tools/dist" OFF)

find_package(Threads REQUIRED)
find_package(Boost 1.81 QUIET)
find_library(BOOST_CONTEXT_LIBRARY NAMES libboost_context.a boost_context)
find_package(OpenSSL 3 QUIET)
find_package(Protobuf QUIET)
find_package(fmt QUIET)
find_package(spdlog QUIET)
find_library(ISAL_LIBRARY isal)
# Optional: it makes TLS faster on x86-64. On Debian 12, tools/setup unpacks a newer release there.
set(newer /opt/shardkeep/ipsec-mb/usr)
find_library(IPSEC_MB NAMES libIPSec_MB.a IPSec_MB HINTS ${newer}/lib/x86_64-linux-gnu NO_CACHE)
find_path(IPSEC_MB_HEADERS intel-ipsec-mb.h HINTS ${newer}/include NO_CACHE)
find_library(NGHTTP2_LIBRARY nghttp2)
find_library(ROCKSDB_LIBRARY rocksdb)
find_package(prometheus-cpp QUIET)
find_package(CLI11 QUIET)
find_package(tomlplusplus QUIET)

set(missing "")
foreach(found Boost_FOUND BOOST_CONTEXT_LIBRARY OpenSSL_FOUND Protobuf_FOUND Protobuf_PROTOC_EXECUTABLE fmt_FOUND
    spdlog_FOUND ISAL_LIBRARY NGHTTP2_LIBRARY prometheus-cpp_FOUND CLI11_FOUND tomlplusplus_FOUND
    ROCKSDB_LIBRARY)
  if(NOT ${found})
    string(REGEX REPLACE "_(FOUND|LIBRARY|EXECUTABLE)$" "" name ${found})
    string(APPEND missing " ${name}")
  endif()
endforeach()
if(missing)
  message(FATAL_ERROR "These are missing or too old:${missing}. "
    "`tools/setup --list` shows the versions that are needed.")
endif()

# Debian's compiled spdlog needs the C++ library of GCC 12.
if(SHARDKEEP_PORTABLE)
  set(SPDLOG_TARGET spdlog::spdlog_header_only)
else()
  set(SPDLOG_TARGET spdlog::spdlog)
endif()

# So does its shared RocksDB, for the one symbol that old_libstdcxx.h is about.
if(SHARDKEEP_PORTABLE)
  find_library(ROCKSDB_ARCHIVE librocksdb.a REQUIRED)
  set(wait _ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE)
  execute_process(COMMAND ${CMAKE_OBJCOPY} --redefine-sym ${wait}=${wait}@GLIBCXX_3.4.11
    ${ROCKSDB_ARCHIVE} ${PROJECT_BINARY_DIR}/librocksdb.a COMMAND_ERROR_IS_FATAL ANY)
  set(ROCKSDB_LIBRARIES ${PROJECT_BINARY_DIR}/librocksdb.a snappy z bz2 lz4 zstd)
else()
  set(ROCKSDB_LIBRARIES ${ROCKSDB_LIBRARY})
endif()
