# What is installed: the program, and the client as one shared library, so that its users need
# none of our dependencies' headers. They write:
#
#   find_package(shardkeep REQUIRED)
#   target_link_libraries(app PRIVATE shardkeep::shardkeep)
#
# or ask pkg-config for `shardkeep`.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# Puts the client into a shared object. The wrapped symbols are explained where they are defined:
# src/wire/unregistered_messages.cc and src/base/fork_safe_statics.cc.
function(shardkeep_embed_client target)
  set(wrapped _ZN6google8protobuf8internal20AddDescriptorsRunnerC1EPKNS1_15DescriptorTableE
    __cxa_guard_acquire __cxa_guard_release __cxa_guard_abort)
  list(TRANSFORM wrapped PREPEND LINKER:--wrap=)
  target_link_libraries(${target} PRIVATE sk_client)
  # It exports only its interface, and never takes a host's definition in place of its own. It stays
  # loaded, because the handlers that it and OpenSSL install for threads cannot be taken back.
  set(exports ${PROJECT_SOURCE_DIR}/cmake/exports.map)
  target_link_options(${target} PRIVATE ${wrapped} LINKER:--exclude-libs,ALL
    LINKER:--version-script=${exports} LINKER:-Bsymbolic LINKER:-z,nodelete)
  set_property(TARGET ${target} APPEND PROPERTY LINK_DEPENDS ${exports})
endfunction()

add_library(shardkeep-library SHARED $<TARGET_OBJECTS:sk_client> $<TARGET_OBJECTS:sk_base>)
add_library(shardkeep::shardkeep ALIAS shardkeep-library)
shardkeep_embed_client(shardkeep-library)
target_compile_features(shardkeep-library PUBLIC cxx_std_20)
target_include_directories(shardkeep-library PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(shardkeep-library PROPERTIES
  OUTPUT_NAME shardkeep EXPORT_NAME shardkeep
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/shardkeep)
write_basic_package_version_file(shardkeep-config-version.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS shardkeep-program)
install(TARGETS shardkeep-library EXPORT shardkeep-config)
install(DIRECTORY include/shardkeep TYPE INCLUDE)
install(EXPORT shardkeep-config NAMESPACE shardkeep:: DESTINATION ${package_dir})
install(FILES ${PROJECT_BINARY_DIR}/shardkeep-config-version.cmake DESTINATION ${package_dir})

file(RELATIVE_PATH lib_to_include ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cmake/shardkeep.pc.in shardkeep.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/shardkeep.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(FILES include/shardkeep.h TYPE INCLUDE)
