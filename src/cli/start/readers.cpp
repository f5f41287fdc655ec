#include "cli/start/readers.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <thread>

#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::cli {
namespace {

constexpr auto kPoll = std::chrono::milliseconds(100);
constexpr auto kLongestStop = std::chrono::seconds(60);

Descriptor readers;

bool is_refused(short type) {
  struct flock lock = {.l_type = type};
  return ::fcntl(readers.get(), F_SETLK, &lock) != 0 && (errno == EAGAIN || errno == EACCES);
}

}  // namespace

void join_readers(const study::StudyDirectory& directory) {
  const std::filesystem::path file = directory.path() / study::Entry::kLocks / "readers";
  const int access = study::is_owner(directory.path()) ? O_RDWR | O_CREAT : O_RDONLY;
  readers = Descriptor(open_file(file.c_str(), access | O_NOFOLLOW, 0640));
  for (auto polls = kLongestStop / kPoll; polls > 0 && is_refused(F_RDLCK); --polls)
    std::this_thread::sleep_for(kPoll);
}

void await_other_readers(const std::function<bool()>& gives_up) {
  for (bool is_first = true; is_refused(F_WRLCK) && !gives_up(); is_first = false) {
    if (is_first) fmt::print(stderr, "Waiting for the other commands that read the study.\n");
    std::this_thread::sleep_for(kPoll);
  }
}

}  // namespace quorra::cli
