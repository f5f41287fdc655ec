#include "platform/os/files.h"

#include <gmock/gmock.h>

#include "unit/scratch.h"

namespace quorra::inline platform {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

class Files : public ::testing::Test {
 protected:
  Files() { replace_file(folder_ / "sound", "text"); }

  // Even root gets EIO from the start of this file.
  fs::path unreadable() const {
    fs::create_symlink("/proc/self/mem", folder_ / "unreadable");
    return folder_ / "unreadable";
  }

  fs::path unreachable() const {
    fs::create_symlink("loop", folder_ / "loop");
    return folder_ / "loop";
  }

  ScratchDirectory scratch_;
  fs::path folder_ = scratch_.path / "folder";
};

TEST_F(Files, WhatIsNotThereIsNoError) {
  for (const fs::path& path : {folder_ / "none", folder_ / "sound" / "none"}) {
    EXPECT_FALSE(is_there(path));
    EXPECT_FALSE(is_same_file(path, path));
    EXPECT_EQ(read_file(path), std::nullopt);
    EXPECT_THAT(read_folder(path), IsEmpty());
    EXPECT_EQ(FileLock::holder(path), std::nullopt);
  }
}

TEST_F(Files, AFileThatCannotBeReadIsNotTakenForAbsent) {
  const fs::path file = unreadable();
  EXPECT_THROW(read_file(file), FileError);
  EXPECT_THROW(read_folder(folder_), FileError);
  EXPECT_EQ(try_read_file(file), std::nullopt);
  EXPECT_EQ(errno, EIO);
  EXPECT_THAT(try_read_folder(folder_), ElementsAre(Pair("sound", "text")));
}

TEST_F(Files, APathThatCannotBeFollowedIsNotTakenForAbsent) {
  const fs::path path = unreachable();
  EXPECT_THROW(is_there(path), FileError);
  EXPECT_THROW(is_same_file(path, folder_), FileError);
  EXPECT_THROW(read_folder(path), FileError);
  EXPECT_EQ(FileLock::holder(path), 0);
}

TEST_F(Files, AFolderIsReadWithoutTheFoldersInIt) {
  make_folder(folder_ / "inner");
  EXPECT_THAT(read_folder(folder_), ElementsAre(Pair("sound", "text")));
}

}  // namespace
}  // namespace quorra::inline platform
