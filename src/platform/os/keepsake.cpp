#include "platform/os/keepsake.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "platform/base/errors.h"

namespace quorra::inline platform {
namespace {

constexpr size_t kBytes = 128;
// They also tell it from any other input that a process may have.
constexpr int kSeals = F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL;

}  // namespace

Descriptor make_keepsake() {
  Descriptor file(::memfd_create("keepsake", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const bool made =
      file && ::ftruncate(file.get(), kBytes) == 0 && ::fcntl(file.get(), F_ADD_SEALS, kSeals) == 0;
  return made ? std::move(file) : Descriptor();
}

MutableBytes inherited_keepsake() {
  const int seals = ::fcntl(STDIN_FILENO, F_GET_SEALS);
  if (seals < 0 || (seals & kSeals) != kSeals) return {};
  void* memory = ::mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, STDIN_FILENO, 0);
  if (memory == MAP_FAILED) throw UserError("cannot map its supervisor's memory: " + error_text());
  return {static_cast<std::byte*>(memory), kBytes};
}

}  // namespace quorra::inline platform
