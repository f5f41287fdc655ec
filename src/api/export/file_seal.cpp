#include "api/export/file_seal.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <optional>
#include <thread>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/write_all.h"

namespace quorra::api {
namespace {

constexpr off_t kSealBytes = 16;
constexpr off_t kBlockBytes = 1 << 20;
constexpr off_t kReaders = 4;

// Reading a block takes several times as long as summing it. So threads read ahead, and take turns.
std::optional<std::string> seal_of(int descriptor, off_t size, Seal kind) {
  auto sum = uint64_t(kind);
  bool whole = true;
  std::atomic<off_t> summed = 0;
  const auto read_from = [&](off_t first) {
    std::string block;
    for (off_t at = first; at < size; at += kReaders * kBlockBytes) {
      block.resize(std::min(kBlockBytes, size - at));
      const bool read = ::pread(descriptor, block.data(), block.size(), at) == std::ssize(block);
      for (off_t seen = summed; seen != at; seen = summed) summed.wait(seen);
      whole &= read;
      sum = checksum(bytes_of(block), sum);
      summed += kBlockBytes;
      summed.notify_all();
    }
  };
  std::vector<std::jthread> readers;
  for (off_t i = 0; i < kReaders; ++i) readers.emplace_back(read_from, i * kBlockBytes);
  readers.clear();
  return whole ? std::optional(fmt::format("{:016x}", sum)) : std::nullopt;
}

}  // namespace

void append_seal(int descriptor, Seal kind) {
  const off_t size = ::lseek(descriptor, 0, SEEK_END);
  if (size < 0) throw std::runtime_error(error_text());
  const std::optional<std::string> seal = seal_of(descriptor, size, kind);
  if (!seal) throw std::runtime_error("what was written cannot be read back");
  if (!write_all(descriptor, *seal)) throw std::runtime_error(error_text());
}

bool has_sound_seal(const std::filesystem::path& file, Seal kind) {
  const Descriptor opened(open_file(file.c_str(), O_RDONLY));
  const off_t size = ::lseek(opened.get(), 0, SEEK_END) - kSealBytes;
  std::string seal(kSealBytes, ' ');
  return size > 0 && ::pread(opened.get(), seal.data(), kSealBytes, size) == kSealBytes &&
         seal == seal_of(opened.get(), size, kind);
}

}  // namespace quorra::api
