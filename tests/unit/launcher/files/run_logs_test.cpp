#include "launcher/files/run_logs.h"

#include <gmock/gmock.h>

#include <numeric>
#include <sstream>

#include "launcher/side_by_side.h"
#include "platform/os/files.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

TEST(GatheredLogs, ThoseOfRunsThatEndTogetherAreAllKeptWhole) {
  const ScratchDirectory scratch;
  const auto text_of_run = [](RunId run) { return std::string(100 * run, 'x') + "\n"; };
  std::vector<RunId> runs(64);
  std::iota(runs.begin(), runs.end(), 0);
  GatheredLogs logs(scratch.path);
  ThreadPool pool("collect", 16);
  const auto gather = [&](RunId run) {
    const std::filesystem::path log = scratch.path / std::to_string(run);
    replace_hint(log, text_of_run(run));
    return logs.add({run, 1}, log);
  };
  for (auto& was_gathered : side_by_side(pool, runs, gather)) EXPECT_TRUE(was_gathered.get());
  for (const RunId run : runs) {
    std::ostringstream log;
    EXPECT_TRUE(print_log(scratch.path, {run, 1}, log));
    EXPECT_EQ(log.str(), text_of_run(run));
  }
}

}  // namespace
}  // namespace quorra::launcher
