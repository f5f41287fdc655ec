#include "study/mesh/solver_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <mutex>
#include <regex>

#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/process.h"

namespace quorra::study {
namespace {

// The package is that of a build, or of an installation, or else the Python's own. A solver
// inherits the environment, so PYTHONPATH is left alone. The work directory is not searched.
constexpr char kProgram[] = R"(import sys
if sys.version_info < (3, 10):
    sys.exit("error: " + sys.executable + " is too old for Quorra, which needs Python 3.10.\n"
             "  Set QUORRA_PYTHON to a newer one that has NumPy.")
sys.path[:] = filter(None, sys.argv[1:3] + sys.path)
from quorra.feed.{} import main
sys.exit(main(*sys.argv[3:])))";

constexpr char kProbe[] = R"(import sys
sys.path[:] = filter(None, sys.path)
import importlib.util
sys.exit(sys.version_info < (3, 10) or not all(map(importlib.util.find_spec, sys.argv[1:]))))";

constexpr size_t kHeadBytes = 1 << 16;

// One that has only NumPy will say what it lacks.
std::string choose_python(const std::vector<std::string>& packages) {
  if (const char* const chosen = std::getenv("QUORRA_PYTHON")) return chosen;
  for (const char* python : {"python3", "/usr/bin/python3"}) {
    std::vector<std::string> probe = {python, "-c", kProbe, "numpy"};
    probe.insert(probe.end(), packages.begin(), packages.end());
    if (run_tool(probe, own_environment(), std::chrono::minutes(5)).succeeded) return python;
  }
  if (!packages.empty()) return choose_python({});
  throw UserError(
      "reading a solver's files needs a Python with NumPy, of version 3.10 or later, and python3 "
      "is "
      "not one.\n  Set QUORRA_PYTHON to one that is.");
}

bool may_need_no_python(std::string_view head) {
  const auto has = [&](std::string_view word) { return head.find(word) != head.npos; };
  return (has("<UnstructuredGrid") || has("<PolyData")) && !has("BigEndian") && !has("vtkLZ");
}

std::shared_ptr<const std::string> as_feed_reads(const MeshSpec& spec, uint64_t cells,
                                                 const struct stat& facts) {
  // A start asks several times, and Python takes a second or more.
  using Key = std::tuple<std::vector<std::string>, ino_t, time_t, long>;
  static std::mutex mutex;
  static std::pair<Key, std::shared_ptr<const std::string>> last;
  const std::vector<std::string> words = {
      spec.file, std::to_string(cells), spec.at_nodes ? "nodes" : "cells", spec.units, spec.part,
      spec.ids};
  const Key key = {words, facts.st_ino, facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec};
  const std::lock_guard lock(mutex);
  if (last.first == key) return last.second;
  std::vector<std::string> command = feed_command("mesh_file", packages_to_read({spec.file}));
  command.insert(command.end(), words.begin(), words.end());
  ToolResult result = run_tool(command, own_environment(), std::chrono::hours(1));
  const size_t start = result.output.find("<VTKFile");  // Python may warn of something first
  if (!result.succeeded || start == result.output.npos)
    refuse_mesh(spec.file, result.output.substr(0, start));
  last = {key, std::make_shared<std::string>(std::move(result.output.erase(0, start)))};
  return last.second;
}

}  // namespace

std::vector<std::string> packages_to_read(const std::vector<std::string>& files) {
  static const std::pair<const char*, std::regex> kPackages[] = {
      {"h5py", std::regex(R"(\.(h5|hdf5?|xd?mf)\b)", std::regex::icase)},
      {"netCDF4", std::regex(R"(\.(nc4?|cdf)\b)", std::regex::icase)},
      {"vtkmodules", std::regex(R"(\.p?vt[kupirs]\b)", std::regex::icase)}};
  std::vector<std::string> packages;
  for (const auto& one : kPackages) {
    const auto needs = [&](const std::string& file) { return std::regex_search(file, one.second); };
    if (std::ranges::any_of(files, needs)) packages.emplace_back(one.first);
  }
  return packages;
}

std::vector<std::string> feed_command(const std::string& module,
                                      const std::vector<std::string>& packages) {
  return {choose_python(packages), "-c", fmt::format(kProgram, module), installed("python"),
          installed("lib/python3/dist-packages")};
}

MeshFile read_mesh_file(const MeshSpec& spec, uint64_t cells) {
  const Descriptor file(open_file(spec.file.c_str(), O_RDONLY | O_NONBLOCK));
  std::string head(kHeadBytes, ' ');
  struct stat facts = {};
  if (!file || ::fstat(file.get(), &facts) != 0 ||
      ::pread(file.get(), head.data(), head.size(), 0) < 0)
    refuse_mesh(spec.file, error_text());
  const auto parsed = [&](const std::shared_ptr<const std::string>& vtu) {
    return MeshFile{vtu, mesh_in(*vtu, spec.file, cells, spec.at_nodes)};
  };
  if (!spec.ids.empty() || !may_need_no_python(head))
    return parsed(as_feed_reads(spec, cells, facts));
  try {
    return parsed(std::make_shared<std::string>(read_file(spec.file).value_or("")));
  } catch (const UserError& ours) {  // as for several pieces, ghost cells or Fortran's numbers
    try {
      return parsed(as_feed_reads(spec, cells, facts));
    } catch (const UserError& feeds) {
      if (std::string_view(ours.what()) == feeds.what()) throw;
      throw UserError(fmt::format("{}\n  With VTK's reader: {}", ours.what(), feeds.what()));
    }
  }
}

}  // namespace quorra::study
