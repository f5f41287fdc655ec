// Attempts may follow each other within milliseconds, and each must still notice an edit.
#include "launcher/files/model_files.h"

#include <gtest/gtest.h>

#include "platform/os/files.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

TEST(ModelFiles, AChangeIsNoticedStraightAfterALook) {
  const ScratchDirectory scratch;
  const fs::path top = fs::canonical(scratch.path), home = top / "project";
  for (const char* name : {"project/case/deck", "project/case/weir", "project/v1", "project/v2"})
    replace_file(top / name, name);
  replace_file(top / "code/solve.sh", "#!/bin/sh\n. friction.sh\n", 0755);
  fs::create_symlink("v1", home / "mesh");
  study::Study study = {.home = home};
  study.runs.command = {"{home}/../code/solve.sh", "case", "mesh"};
  ModelFiles files(study, top / "study");
  files.approve_with([](bool) { return ""; });
  files.confirm();
  auto changed = [&, last = files.model()]() mutable {
    files.confirm();
    return std::exchange(last, files.model()) != files.model();
  };

  EXPECT_FALSE(changed());
  replace_file(home / "case/deck", "22");
  EXPECT_TRUE(changed());
  fs::remove(home / "case/weir");
  EXPECT_TRUE(changed());
  fs::remove(home / "mesh");
  fs::create_symlink("v2", home / "mesh");
  EXPECT_TRUE(changed());
  replace_file(top / "code/solve.sh", "#!/bin/sh\nexit\n", 0755);
  EXPECT_TRUE(changed());
  EXPECT_FALSE(changed());
}

}  // namespace
}  // namespace quorra::launcher
