#include "output_file.h"

#include "io/file/output_file.h"

namespace shardkeep::python {
namespace {

namespace nb = nanobind;

// Takes a step that may block. Gives its errno, or 0.
template <typename Step>
int errno_of(Step step) {
  const nb::gil_scoped_release unlocked;
  return step() ? 0 : errno;
}

}  // namespace

void bind_output_file(nb::module_& module) {
  nb::class_<OutputFile>(module, "OutputFile")
      .def(nb::init<>())
      .def("open",
           [](OutputFile& file, const nb::bytes& path) {
             const std::string name(path.c_str(), path.size());
             if (name.find('\0') != std::string::npos) throw nb::value_error("embedded null byte");
             return errno_of([&] { return file.open(name, kPrivateIfNew); });
           })
      .def("fileno", &OutputFile::descriptor)
      .def("commit", [](OutputFile& file) { return errno_of([&] { return file.commit(); }); })
      .def("close", &OutputFile::close);
}

}  // namespace shardkeep::python
