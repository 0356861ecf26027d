# Only `pip install` comes here. The wheel holds the client and the program, each linked statically.
find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(nanobind CONFIG REQUIRED)

nanobind_add_module(_native NB_SUPPRESS_WARNINGS binding/call.cc binding/module.cc)
target_link_libraries(_native PRIVATE sk_client)
target_link_options(_native PRIVATE LINKER:--exclude-libs,ALL)

install(TARGETS _native LIBRARY DESTINATION shardkeep COMPONENT python)
install(TARGETS shardkeep-program RUNTIME DESTINATION shardkeep/bin COMPONENT python)
