// Gives Python the program's way to replace a file.
#pragma once

#include <nanobind/nanobind.h>

namespace shardkeep::python {

void bind_output_file(nanobind::module_& module);

}  // namespace shardkeep::python
