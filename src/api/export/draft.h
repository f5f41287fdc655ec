#pragma once

#include <filesystem>
#include <thread>

#include "api/export/file_seal.h"
#include "platform/base/bytes.h"
#include "platform/os/descriptor.h"

namespace quorra::api {

// A file that has its final name only once it is whole, and is otherwise removed. Others may be
// able to write in its folder, so it is created afresh, and then never opened by its name. Whatever
// is written to it sets off for the disk at once. Everything throws std::runtime_error.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& file, int mode = 0644);
  ~Draft();

  // For libraries that take only a path.
  std::filesystem::path path() const;
  void write(std::string_view text) const;
  void seal(Seal kind) const;
  void sync() const;
  // Heeds this thread's WriteGuard. Also removes that file's other drafts, if their writers were
  // killed.
  void move_into_place() const;

 private:
  const std::filesystem::path name_;
  const std::filesystem::path final_;
  const Descriptor file_;
  std::jthread flusher_;
};

// Keeps the files of an earlier export from being read with the new one's. They come back if an
// exception ends its life, so that a failed export leaves the earlier one whole.
class SetAside {
 public:
  SetAside() = default;
  SetAside(const SetAside&) = delete;
  ~SetAside();

  // For a part of the earlier export, which is removed in the end. Throws std::runtime_error.
  void own(const std::filesystem::path& file);
  // Keeps it, with .old after its name.
  void keep(const std::filesystem::path& file) { move({file, file.string() + ".old", true}); }
  // For whatever other programs have left beside it: pyramids, statistics and pending edits. Those
  // are kept.
  void side_files_of(const std::filesystem::path& file);

 private:
  struct Moved {
    std::filesystem::path from, to;
    bool is_kept;
  };
  void move(const Moved& file);

  const int exceptions_ = std::uncaught_exceptions();
  std::vector<Moved> moved_;  // the last first
};

void write_at(const Descriptor& file, uint64_t offset, ByteView bytes);

// Throws NoRoom unless the file's disk has so much free, once its abandoned drafts have been
// removed.
void make_room(const std::filesystem::path& file, uint64_t bytes);

}  // namespace quorra::api
