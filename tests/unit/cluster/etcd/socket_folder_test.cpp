#include "cluster/etcd/socket_folder.h"

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <optional>

#include "unit/platform/os/harness.h"

namespace quorra::cluster {
namespace {

namespace fs = std::filesystem;

TEST(SocketFolder, IsPrivateAndGoesWithItsOwner) {
  const ScratchDirectory scratch;
  std::optional<SocketFolder> folder(scratch.path);
  const fs::path path = folder->path();
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_all);
  const Descriptor door = folder->bind("door");
  ASSERT_EQ(listen(door.get(), 1), 0);
  EXPECT_TRUE(folder->connect("door"));
  folder.reset();
  EXPECT_FALSE(fs::exists(path));
}

TEST(SocketFolder, RemovesTheOldFoldersOfDeadProcessesAndNoOthers) {
  const ScratchDirectory scratch;
  const fs::path link = scratch.path / "link";
  if (fork() == 0) {
    const SocketFolder left(scratch.path);
    fs::create_symlink(left.path(), link);
    _exit(0);
  }
  wait(nullptr);
  const fs::path dead = fs::read_symlink(link);
  const SocketFolder live(scratch.path);
  ASSERT_TRUE(fs::exists(dead));
  for (const fs::path& path : {dead, live.path()}) {
    fs::last_write_time(path, fs::file_time_type::clock::now() - 1h);
  }
  const SocketFolder next(scratch.path);
  EXPECT_FALSE(fs::exists(dead));
  EXPECT_TRUE(live.intact());
}

}  // namespace
}  // namespace quorra::cluster
