# Chooses the copies of fmt, ISA-L, Protocol Buffers and OpenSSL that each target links.
#
# The loader looks up a shared library's symbols in the whole process, so a host's own `gf_mul` or
# `SSL_new` would replace ours. The client's shared objects therefore carry private copies, from
# static archives. Programs have no host, and use the system's shared libraries.
set(SHARDKEEP_ARCHIVES /opt/shardkeep/archives CACHE PATH
  "The folder of libfmt.a, libisal.a and libprotobuf.a, compiled with -fPIC; tools/setup makes them")
set(is_loaded_by_a_host "$<IN_LIST:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY$<SEMICOLON>MODULE_LIBRARY>")

# Sets `variable` to what links `shared` into programs, and the archives after it into shared objects.
function(shardkeep_private_copy variable shared)
  set(${variable} ${shared} PARENT_SCOPE)
  foreach(archive ${ARGN})
    if(NOT EXISTS ${archive})
      message(WARNING "There is no ${archive}, so the client library will share ${shared} with its "
        "host. See docs/guides/c.md.")
      return()
    endif()
  endforeach()
  list(TRANSFORM ARGN REPLACE ".+" "$<${is_loaded_by_a_host}:\\0>" OUTPUT_VARIABLE archives)
  set(${variable} "$<$<NOT:${is_loaded_by_a_host}>:${shared}>" ${archives} PARENT_SCOPE)
endfunction()

shardkeep_private_copy(FMT_LIBRARIES fmt::fmt ${SHARDKEEP_ARCHIVES}/libfmt.a)
shardkeep_private_copy(ISAL_LIBRARIES ${ISAL_LIBRARY} ${SHARDKEEP_ARCHIVES}/libisal.a)
shardkeep_private_copy(PROTOBUF_RUNTIME protobuf::libprotobuf ${SHARDKEEP_ARCHIVES}/libprotobuf.a)

# OpenSSL's own archives will do. From 3.2 on, they may need those of zlib and Zstandard.
get_filename_component(folder ${OPENSSL_SSL_LIBRARY} DIRECTORY)
file(GLOB compression ${folder}/libz.a ${folder}/libzstd.a)
# It has a `gf_mul` as ISA-L does, so our copy gives that another name.
set(crypto ${PROJECT_BINARY_DIR}/libcrypto.a)
if(EXISTS ${folder}/libcrypto.a)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${folder}/libcrypto.a)
  execute_process(COMMAND ${CMAKE_OBJCOPY} --enable-deterministic-archives
    --redefine-sym gf_mul=openssl_gf_mul ${folder}/libcrypto.a ${crypto}.new COMMAND_ERROR_IS_FATAL ANY)
  file(COPY_FILE ${crypto}.new ${crypto} ONLY_IF_DIFFERENT)
endif()
shardkeep_private_copy(TLS_LIBRARIES OpenSSL::SSL ${folder}/libssl.a ${crypto} ${compression})

# The client does not log.
set(SPDLOG_LIBRARIES "$<$<NOT:${is_loaded_by_a_host}>:${SPDLOG_TARGET}>")
