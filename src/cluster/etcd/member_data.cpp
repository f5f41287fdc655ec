#include "cluster/etcd/member_data.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "platform/env/disk.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process_id.h"
#include "platform/os/write_all.h"

namespace quorra::cluster {
namespace {

namespace fs = std::filesystem;

constexpr char kCopy[] = "data.new";
constexpr char kFenced[] = "data.old";
constexpr std::string_view kLinkPrefix = "data-of-";

void check(const std::error_code& error, std::string_view action, const fs::path& path) {
  if (error)
    throw DiskError(fmt::format("cannot {} {}: {}", action, path.string(), error.message()));
}

void remove_tree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(reach(path), error);
  check(error, "remove", path);
}

// etcd's logs have 64 MB each, which is mostly a hole.
void copy_with_holes(const fs::path& from, const fs::path& to) {
  const Descriptor source(open_file(from.c_str(), O_RDONLY));
  const Descriptor copy(open_file(to.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600));
  std::string block(64 << 10, '\0');
  off_t done = 0;
  for (ssize_t size; (size = ::read(source.get(), block.data(), block.size())) != 0; done += size) {
    const bool is_hole = size > 0 && block.find_first_not_of('\0') >= size_t(size);
    if (size < 0 || (is_hole ? ::lseek(copy.get(), size, SEEK_CUR) < 0
                             : !write_all(copy.get(), std::string_view(block).substr(0, size))))
      throw FileError("copy", from, errno);
  }
  if (::ftruncate(copy.get(), done) != 0 || ::fsync(copy.get()) != 0)
    throw FileError("copy", from, errno);
}

void copy_tree(const fs::path& from, const fs::path& to) {
  if (!make_folder(to)) throw FileError("create", to, errno);
  for (const fs::path& entry : list_folder(from)) {
    (fs::is_directory(reach(entry)) ? copy_tree : copy_with_holes)(entry, to / entry.filename());
  }
}

// As in a backup that is made of hard links, which etcd would write into.
bool has_other_names(const fs::path& path) {
  std::error_code unseen;
  if (fs::is_directory(reach(path), unseen))
    return std::ranges::any_of(list_folder(path), has_other_names);
  return fs::hard_link_count(reach(path), unseen) > 1 && !unseen;
}

}  // namespace

MemberData::MemberData(fs::path directory)
    : directory_(std::move(directory)),
      link_(directory_ / fmt::format("{}{}", kLinkPrefix, ProcessId::own().text())) {
  std::vector<fs::path> links = list_folder(directory_);
  std::erase_if(links, [](const fs::path& link) {
    return !link.filename().string().starts_with(kLinkPrefix);
  });
  const bool may_wake = std::ranges::any_of(links, [](const fs::path& link) {
    const auto owner = ProcessId::parse(link.filename().string().substr(kLinkPrefix.size()));
    return !owner || !owner->has_ended();
  });
  // Before the links go, since they are the only sign that this is needed.
  if (is_there(directory_ / kName) && (may_wake || has_other_names(directory_ / kName))) {
    remove_tree(directory_ / kFenced);
    std::error_code error;
    fs::rename(reach(directory_ / kName), reach(directory_ / kFenced), error);
    check(error, "rename", directory_ / kName);
  }
  std::ranges::for_each(links, remove_tree);
  replace_by_copies();
}

MemberData::~MemberData() { ::unlink(reach(link_).c_str()); }

void MemberData::replace_by_copies() const {
  if (!is_there(directory_ / kFenced)) return;
  try {
    remove_tree(directory_ / kCopy);
    if (!is_there(directory_ / kName)) {
      copy_tree(directory_ / kFenced, directory_ / kCopy);
      fs::rename(reach(directory_ / kCopy), reach(directory_ / kName));
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("etcd begins afresh, and is refilled from the ranks: {}", error.what());
  }
  std::error_code left_for_next_time;
  for (const char* name : {kCopy, kFenced})
    fs::remove_all(reach(directory_ / name), left_for_next_time);
}

std::string MemberData::open() const {
  if (!make_folder(directory_ / kName) ||
      (::symlink(kName, reach(link_).c_str()) != 0 && errno != EEXIST))
    check({errno, std::generic_category()}, "write in", directory_);
  return link_.filename();
}

void MemberData::wipe() const {
  for (const fs::path& path : {link_, directory_ / kFenced, directory_ / kName}) remove_tree(path);
}

}  // namespace quorra::cluster
