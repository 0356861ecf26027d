# Only `pip install` comes here. The wheel holds the client and the program, each linked statically.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(_native NB_SUPPRESS_WARNINGS binding/call.cc binding/module.cc
  binding/output_file.cc)
shardkeep_embed_client(_native)

install(TARGETS _native LIBRARY DESTINATION shardkeep COMPONENT python)
install(TARGETS shardkeep-program RUNTIME DESTINATION shardkeep/bin COMPONENT python)

# tools/dist adds a second module, for the stable ABI of Python 3.12 and later. nanobind cannot use
# that of 3.11, which finds the module above first. nanobind_add_module() builds only for the
# running interpreter, so this follows nanobind's recipe for other build systems.
set(SHARDKEEP_ABI3_HEADERS "" CACHE PATH "The folder of Python.h, of Python 3.12 or later")
if(SHARDKEEP_ABI3_HEADERS)
  get_target_property(sources _native SOURCES)
  add_library(_native_abi3 MODULE ${sources} ${NB_DIR}/src/nb_combined.cpp)
  set_target_properties(_native_abi3 PROPERTIES
    PREFIX "" OUTPUT_NAME _native SUFFIX .abi3.so CXX_VISIBILITY_PRESET hidden)
  target_compile_definitions(_native_abi3 PRIVATE Py_LIMITED_API=0x030C0000 NB_COMPACT_ASSERTIONS)
  target_include_directories(_native_abi3 SYSTEM PRIVATE
    ${SHARDKEEP_ABI3_HEADERS} ${NB_DIR}/include ${NB_DIR}/ext/robin_map/include)
  # Debian's pyconfig.h includes another one, from a folder beside its own.
  target_compile_options(_native_abi3 PRIVATE
    -fno-strict-aliasing -idirafter ${SHARDKEEP_ABI3_HEADERS}/..)
  shardkeep_embed_client(_native_abi3)
  add_dependencies(_native _native_abi3)
  install(TARGETS _native_abi3 LIBRARY DESTINATION shardkeep COMPONENT python)
endif()
