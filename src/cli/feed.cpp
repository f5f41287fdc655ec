// The readers of solvers' files are large libraries, which this program must not need. So the work
// is done in Python, by bindings/python/quorra/feed.
#include <fmt/core.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "launcher/work_dirs.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/process.h"
#include "study/directory/directory.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

// The package is that of a build, or of an installation, or else the Python's own. The solver
// inherits the environment, so PYTHONPATH is left alone. The work directory is not searched.
constexpr char kProgram[] = R"(import sys
sys.path[:] = [sys.argv[1] + "/python", sys.argv[1] + "/lib/python3/dist-packages",
               *filter(None, sys.path)]
from quorra.feed.main import main
sys.exit(main(sys.argv[2])))";

constexpr char kProbe[] = R"(import sys
sys.path[:] = filter(None, sys.path)
import importlib.util
assert importlib.util.find_spec("numpy"))";

struct FeedOptions {
  std::vector<std::string> sources;
  std::vector<std::string> command;
  std::string ids;
  bool remove = false;
  bool any_mesh = false;
  double start_timeout = 0;
};

std::string choose_python() {
  if (const char* const chosen = std::getenv("QUORRA_PYTHON")) return chosen;
  for (const char* python : {"python3", "/usr/bin/python3"}) {
    if (run_tool({python, "-c", kProbe}, own_environment(), std::chrono::minutes(5)).succeeded) {
      return python;
    }
  }
  throw UserError(
      "`quorra feed` needs a Python with NumPy, and python3 is not one.\n  Set QUORRA_PYTHON to "
      "one that is.");
}

int feed(const std::string& path, const FeedOptions& options) {
  const study::StudyDirectory directory(path);
  const study::Layout& layout = directory.layout();
  nlohmann::json job = {{"dir", directory.path()},
                        {"sources", options.sources},
                        {"command", options.command},
                        {"ids", options.ids},
                        {"delete", options.remove},
                        {"check_mesh", !options.any_mesh},
                        {"start_timeout", options.start_timeout}};
  job["own_place"] = {{"name", layout.places[0].name}, {"cells", layout.places[0].cells}};
  for (const study::Source& field : layout.sources) {
    job["fields"][field.name] = {{"cells", layout.places[field.place].cells},
                                 {"steps", field.steps},
                                 {"place", layout.places[field.place].name}};
  }
  launcher::announce_late_attach(directory.path());
  const std::string python = choose_python();
  const fs::path prefix = own_program().parent_path().parent_path();
  ::execlp(python.c_str(), python.c_str(), "-c", kProgram, prefix.c_str(), job.dump().c_str(),
           nullptr);
  throw UserError(fmt::format("cannot run {}: {}.\n  Check QUORRA_PYTHON.", python, error_text()));
}

Command::Action define(CLI::App& app) {
  const auto directory = add_directory_option(app);
  const auto options = std::make_shared<FeedOptions>();
  app.add_option("--field", options->sources,
                 "Where a field's values are, such as 'depth=out-*.vtu:H'. ARRAY may be U[0], |U| "
                 "or |U,V|. STEPS may be FIRST:STOP:STRIDE or last")
      ->type_name("FIELD=FILES[:ARRAY][@STEPS]")
      ->allow_extra_args(false)
      ->required();
  app.add_flag("--delete", options->remove, "Delete each file once it has been sent");
  app.add_option("--ids", options->ids, "The array of a VTK file that has the cells' ids");
  app.add_flag("--any-mesh", options->any_mesh, "Do not check the files' mesh against the study's");
  app.add_option("--start-timeout", options->start_timeout,
                 "Give up if no step is whole after this many seconds (default: never)");
  app.add_option("command", options->command,
                 "The solver, after --. Without it, the files that are there are sent");
  app.positionals_at_end();
  return [=] { return feed(*directory, *options); };
}

const Command kFeed("feed", "Run a solver that only writes files, and send those as one run",
                    define);

}  // namespace
}  // namespace quorra::cli
