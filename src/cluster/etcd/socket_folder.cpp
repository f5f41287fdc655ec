#include "cluster/etcd/socket_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/utsname.h>

#include <ctime>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"
#include "platform/os/held_folder.h"

namespace quorra::cluster {
namespace {

namespace fs = std::filesystem;

constexpr char kMemory[] = "/dev/shm";
// A datagram socket, which is bound for as long as the folder's owner lives.
constexpr char kSignOfLife[] = "alive";
// A younger folder may be about to get that socket.
constexpr time_t kSettlingSeconds = 60;

// However long the folder's own path is, this one fits in a socket's address.
std::string short_path(const Descriptor& folder) {
  return fmt::format("/proc/self/fd/{}/", folder.get());
}

Descriptor socket_at(const Descriptor& folder, const std::string& name, int type,
                     int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string path = short_path(folder) + name;
  QUORRA_CHECK(path.size() < sizeof address.sun_path);
  path.copy(address.sun_path, path.size());
  Descriptor made(::socket(AF_UNIX, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto* any = reinterpret_cast<const sockaddr*>(&address);
  return made && attach(made.get(), any, sizeof address) == 0 ? std::move(made) : Descriptor();
}

// Nothing, unless it is a folder that only this user can enter.
Descriptor open_private(const fs::path& path, struct stat& status) {
  Descriptor folder(::open(reach(path).c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!folder || ::fstat(folder.get(), &status) != 0) return Descriptor();
  const bool ours = status.st_uid == ::geteuid() && (status.st_mode & 077) == 0;
  return ours ? std::move(folder) : Descriptor();
}

// Calls `visit` with each entry that can be listed.
void for_each_in(const fs::path& folder, const auto& visit) {
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    visit(entry->path());
  }
}

void remove_folder(const Descriptor& folder, const fs::path& path) {
  for_each_in(short_path(folder), [](const fs::path& entry) {
    std::error_code ignored;
    fs::remove_all(entry, ignored);
  });
  ::rmdir(reach(path).c_str());
}

// Another machine may share the parent, and its sockets would seem dead from here.
std::string prefix_of_this_machine() {
  utsname machine{};
  ::uname(&machine);
  const std::string_view name = machine.nodename;
  return fmt::format("quorra-etcd-{:08x}-", static_cast<uint32_t>(checksum(bytes_of(name))));
}

void remove_if_abandoned(const fs::path& path) {
  struct stat status {};
  const Descriptor folder = open_private(path, status);
  if (!folder || socket_at(folder, kSignOfLife, SOCK_DGRAM, ::connect)) return;
  const bool dead = errno == ECONNREFUSED || errno == ENOENT;
  if (dead && std::time(nullptr) - status.st_mtime > kSettlingSeconds) remove_folder(folder, path);
}

void remove_abandoned_in(const fs::path& parent) {
  const std::string prefix = prefix_of_this_machine();
  for_each_in(reach(parent), [&](const fs::path& other) {
    if (other.filename().string().starts_with(prefix)) remove_if_abandoned(other);
  });
}

}  // namespace

SocketFolder::SocketFolder(InMemory) {
  if (!settle_in(kMemory)) throw UserError(fmt::format("cannot make a folder in {}.", kMemory));
}

SocketFolder::SocketFolder(const fs::path& last_resort) {
  remove_abandoned_in(kMemory);
  if (settle_in("/tmp") || settle_in(kMemory) || settle_in(last_resort)) return;
  throw UserError(
      fmt::format("cannot make a Unix socket in /tmp, /dev/shm or {}.\n  etcd cannot start without "
                  "one.\n  Make room in one of those, or give --data-dir a local folder.",
                  last_resort.string()));
}

SocketFolder::~SocketFolder() { remove_folder(folder_, path_); }

bool SocketFolder::settle_in(const fs::path& parent) {
  remove_abandoned_in(parent);
  std::string name = reach(parent) / (prefix_of_this_machine() + "XXXXXX");
  if (!::mkdtemp(name.data())) return false;
  struct stat status {};
  path_ = parent / fs::path(name).filename();
  folder_ = open_private(path_, status);
  if (folder_) sign_of_life_ = socket_at(folder_, kSignOfLife, SOCK_DGRAM, ::bind);
  if (!sign_of_life_) {
    ::rmdir(reach(path_).c_str());
    return false;
  }
  ::flock(folder_.get(), LOCK_SH | LOCK_NB);  // systemd then leaves it alone, however old it grows
  return true;
}

fs::path SocketFolder::path_through_descriptor() const { return short_path(folder_); }

bool SocketFolder::intact() const { return has(kSignOfLife); }

bool SocketFolder::has(const std::string& name) const {
  struct stat status {};
  return ::fstatat(folder_.get(), name.c_str(), &status, 0) == 0 || errno != ENOENT;
}

void SocketFolder::remove(const std::string& name) const {
  ::unlinkat(folder_.get(), name.c_str(), 0);
}

Descriptor SocketFolder::bind(const std::string& name) const {
  return socket_at(folder_, name, SOCK_STREAM, ::bind);
}

Descriptor SocketFolder::connect(const std::string& name) const {
  return socket_at(folder_, name, SOCK_STREAM, ::connect);
}

}  // namespace quorra::cluster
