// The limit on a process's file descriptors, and what to do on reaching it.
#pragma once

#include <cerrno>
#include <chrono>
#include <cstddef>
#include <filesystem>
#include <thread>

namespace quorra::inline platform {

size_t descriptor_limit();
// As far as the hard limit allows.
void raise_descriptor_limit();

// Whether the error says that the process, or the machine, has no descriptor free just now.
inline bool lacks_descriptors(int error) { return error == EMFILE || error == ENFILE; }

// False on a thread that must keep its heartbeats going, and can try again later.
inline thread_local bool may_wait_for_descriptors = true;

// Calls `open`, which returns false and sets errno if it fails. A lack of descriptors says nothing
// about the file, and usually passes, so it is waited out for half a minute.
template <class Open>
bool open_patiently(Open open) {
  using namespace std::chrono_literals;
  for (auto waited = 0ms; !open(); waited += 10ms) {
    if (!lacks_descriptors(errno) || !may_wait_for_descriptors || waited >= 30s) return false;
    std::this_thread::sleep_for(10ms);
  }
  return true;
}

// The usual calls, by way of open_patiently() and of any folder that is held: see held_folder.h.
// The descriptors are closed on exec, and the entries' paths are like those that reach() gives.
int open_file_at(int folder, const char* name, int flags, int mode = 0);
int open_file(const char* path, int flags, int mode = 0);
std::filesystem::directory_iterator open_folder(const std::filesystem::path& path,
                                                std::error_code& error);

}  // namespace quorra::inline platform
