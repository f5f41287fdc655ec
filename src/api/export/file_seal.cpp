#include "api/export/file_seal.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"

namespace quorra::api {
namespace {

constexpr off_t kSealBytes = 16;
constexpr off_t kBlockBytes = 1 << 20;

std::optional<std::string> seal_of(int descriptor, off_t size) {
  uint64_t sum = 0;
  std::string block;
  for (off_t done = 0; done < size; done += kBlockBytes) {
    block.resize(std::min(kBlockBytes, size - done));
    if (::pread(descriptor, block.data(), block.size(), done) != std::ssize(block))
      return std::nullopt;
    sum = checksum(bytes_of(block), sum);
  }
  return fmt::format("{:016x}", sum);
}

}  // namespace

void append_seal(int descriptor) {
  const off_t size = ::lseek(descriptor, 0, SEEK_END);
  const std::optional<std::string> seal = seal_of(descriptor, size);
  if (size < 0 || !seal || ::pwrite(descriptor, seal->data(), kSealBytes, size) != kSealBytes)
    throw std::runtime_error(error_text());
}

bool has_sound_seal(const std::filesystem::path& file) {
  const Descriptor opened(open_file(file.c_str(), O_RDONLY));
  const off_t size = ::lseek(opened.get(), 0, SEEK_END) - kSealBytes;
  std::string seal(kSealBytes, ' ');
  return size > 0 && ::pread(opened.get(), seal.data(), kSealBytes, size) == kSealBytes &&
         seal == seal_of(opened.get(), size);
}

}  // namespace quorra::api
