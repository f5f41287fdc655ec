#include "api/export/checked_chunks.h"

#include <algorithm>
#include <numeric>

#include "platform/base/errors.h"

namespace quorra::api {
namespace {

constexpr uint16_t kWordsAtOnce = 256;  // whose weighted sum fits in 32 bits

// Modulo 65,535, except that only 0 gives 0.
uint64_t reduced(uint64_t sum) { return sum == 0 ? 0 : (sum - 1) % UINT16_MAX + 1; }

}  // namespace

// The second sum is taken as a weighted one, which the compiler can vectorize. HDF5's words are
// big-endian, and swapping the bytes of every word only swaps those of each sum.
uint32_t fletcher32(ByteView bytes) {
  QUORRA_CHECK(bytes.size() % 2 == 0);
  uint64_t first = 0, second = 0;
  const auto add = [&](auto words) {
    uint32_t plain = 0, weighted = 0;
    for (uint16_t i = 0; i < words; ++i) {
      uint16_t word = 0;
      std::memcpy(&word, &bytes[sizeof word * i], sizeof word);
      plain += word;
      weighted += uint32_t{word} * static_cast<uint16_t>(words - i);
    }
    second = reduced(second + first * words + weighted);
    first = reduced(first + plain);
    bytes = bytes.subspan(sizeof(uint16_t) * words);
  };
  while (bytes.size() / 2 >= kWordsAtOnce) add(std::integral_constant<uint16_t, kWordsAtOnce>());
  add(static_cast<uint16_t>(bytes.size() / 2));
  return uint32_t{__builtin_bswap16(second)} << 16 | __builtin_bswap16(first);
}

bool write_checked_chunks(hid_t dataset, std::span<const size_t> start,
                          std::span<const size_t> count, const std::byte* values) {
  const size_t last = start.size() - 1;
  std::vector<hsize_t> shape(start.size()), chunk(shape), at(shape);
  const Handle settings = H5Dget_create_plist(dataset);
  QUORRA_CHECK(H5Pget_nfilters(settings) == 1);
  Handle::check(H5Pget_chunk(settings, int(chunk.size()), chunk.data()));
  Handle::check(H5Sget_simple_extent_dims(Handle(H5Dget_space(dataset)), shape.data(), nullptr));
  const size_t end = start[last] + count[last];
  if (std::any_of(chunk.begin(), chunk.end() - 1, [](hsize_t length) { return length > 1; }) ||
      start[last] % chunk[last] != 0 || (end % chunk[last] != 0 && end != shape[last]))
    return false;

  const size_t width = H5Tget_size(Handle(H5Dget_type(dataset))), bytes = chunk[last] * width;
  const size_t rows = std::reduce(count.begin(), count.end() - 1, size_t{1}, std::multiplies());
  Bytes stored(bytes + sizeof(uint32_t));
  for (size_t row = 0; row < rows; ++row) {
    for (size_t axis = last, rest = row; axis-- > 0; rest /= count[axis])
      at[axis] = start[axis] + rest % count[axis];
    for (at[last] = start[last]; at[last] < end; at[last] += chunk[last]) {
      const size_t given = std::min<size_t>(bytes, (end - at[last]) * width);
      std::memcpy(stored.data(), std::exchange(values, values + given), given);
      std::memset(stored.data() + given, 0, bytes - given);
      const uint32_t sum = fletcher32({stored.data(), bytes});
      std::memcpy(stored.data() + bytes, &sum, sizeof sum);
      Handle::check(
          H5Dwrite_chunk(dataset, H5P_DEFAULT, 0, at.data(), stored.size(), stored.data()));
    }
  }
  return true;
}

}  // namespace quorra::api
