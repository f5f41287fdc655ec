#include "platform/etcd/packed_value.h"

#define ZLIB_CONST
#include <zlib.h>

#include <cstring>
#include <new>
#include <string_view>

namespace quorra::inline platform {
namespace {

constexpr std::string_view kMark = "\x89quorra:deflated";
constexpr size_t kHeaderBytes = kMark.size() + sizeof(uint32_t);  // and the size when unpacked
constexpr size_t kLargestPlain = 8 << 10;
constexpr uint32_t kLargestValue = 16 << 20;  // far more than etcd takes

}  // namespace

std::string packed_value(const std::string& value) {
  if (value.size() <= kLargestPlain && !value.starts_with(kMark)) return value;
  const auto size = static_cast<uint32_t>(value.size());
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(value.data()), .avail_in = size};
  // A table of numbers has few long repeats, and the search for them would take most of the time.
  if (deflateInit2(&stream, Z_BEST_SPEED, Z_DEFLATED, MAX_WBITS, MAX_MEM_LEVEL, Z_RLE) != Z_OK)
    throw std::bad_alloc();
  std::string stored(kMark);
  stored.append(reinterpret_cast<const char*>(&size), sizeof size);
  stream.avail_out = deflateBound(&stream, size);
  stored.resize(kHeaderBytes + stream.avail_out);
  stream.next_out = reinterpret_cast<Bytef*>(stored.data() + kHeaderBytes);
  deflate(&stream, Z_FINISH);
  deflateEnd(&stream);
  stored.resize(kHeaderBytes + stream.total_out);
  return stored;
}

std::string unpacked_value(std::string stored) {
  if (stored.size() < kHeaderBytes || !stored.starts_with(kMark)) return stored;
  uint32_t size = 0;
  std::memcpy(&size, stored.data() + kMark.size(), sizeof size);
  if (size > kLargestValue) return stored;
  std::string value(size, '\0');
  uLongf unpacked = size;
  const int result = uncompress(reinterpret_cast<Bytef*>(value.data()), &unpacked,
                                reinterpret_cast<const Bytef*>(stored.data() + kHeaderBytes),
                                stored.size() - kHeaderBytes);
  return result == Z_OK && unpacked == size ? std::move(value) : std::move(stored);
}

}  // namespace quorra::inline platform
