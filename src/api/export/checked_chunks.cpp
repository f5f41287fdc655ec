#include "api/export/checked_chunks.h"

#include <libdeflate.h>

#include <algorithm>
#include <memory>
#include <numeric>

#include "platform/base/errors.h"

namespace quorra::api {
namespace {

constexpr uint16_t kWordsAtOnce = 256;  // whose weighted sum fits in 32 bits

// Modulo 65,535, except that only 0 gives 0.
uint64_t reduced(uint64_t sum) { return sum == 0 ? 0 : (sum - 1) % UINT16_MAX + 1; }

// The bytes of each significance, in turn. What is left over stays at the end.
void shuffle_bytes(ByteView from, size_t width, Bytes& to) {
  const size_t count = from.size() / width;
  to.assign(from.begin(), from.end());
  for (size_t byte = 0; byte < width; ++byte) {
    for (size_t i = 0; i < count; ++i) to[byte * count + i] = from[i * width + byte];
  }
}

// A dataset's filters, in the order that this version of NetCDF has given them.
class ChunkFilters {
 public:
  ChunkFilters(hid_t settings, size_t width) : width_(width) {
    for (int i = 0; i < H5Pget_nfilters(settings); ++i)
      filters_.push_back(
          H5Pget_filter2(settings, i, nullptr, nullptr, nullptr, 0, nullptr, nullptr));
  }

  // The values are filled up to `bytes` with zeros. The result lasts until the next call.
  ByteView apply(ByteView values, size_t bytes) {
    // Dry chunks follow each other, and cost far less to compare than to deflate.
    if (filters_.size() > 1 && values.size() == last_.size() &&
        std::memcmp(values.data(), last_.data(), values.size()) == 0)
      return stored_;
    last_ = values;
    stored_.assign(values.begin(), values.end());
    stored_.resize(bytes);
    for (const H5Z_filter_t filter : filters_) {
      if (filter == H5Z_FILTER_FLETCHER32) {
        const size_t size = stored_.size();
        stored_.resize(size + size % 2);
        const uint32_t sum = fletcher32(stored_);
        stored_.resize(size + sizeof sum);
        std::memcpy(&stored_[size], &sum, sizeof sum);
        continue;
      }
      QUORRA_CHECK(filter == H5Z_FILTER_SHUFFLE || filter == H5Z_FILTER_DEFLATE);
      filter == H5Z_FILTER_SHUFFLE ? shuffle_bytes(stored_, width_, spare_)
                                   : deflate_bytes(stored_, spare_);
      stored_.swap(spare_);
    }
    return stored_;
  }

 private:
  const size_t width_;
  std::vector<H5Z_filter_t> filters_;
  ByteView last_;
  Bytes stored_, spare_;
};

}  // namespace

void deflate_bytes(ByteView from, Bytes& to) {
  thread_local const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)>
      compressor(libdeflate_alloc_compressor(kDeflateLevel), libdeflate_free_compressor);
  QUORRA_CHECK(compressor);
  to.resize(libdeflate_zlib_compress_bound(compressor.get(), from.size()));
  to.resize(
      libdeflate_zlib_compress(compressor.get(), from.data(), from.size(), to.data(), to.size()));
}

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
  Handle::check(H5Pget_chunk(settings, int(chunk.size()), chunk.data()));
  Handle::check(H5Sget_simple_extent_dims(Handle(H5Dget_space(dataset)), shape.data(), nullptr));
  const size_t end = start[last] + count[last];
  if (std::any_of(chunk.begin(), chunk.end() - 1, [](hsize_t length) { return length > 1; }) ||
      start[last] % chunk[last] != 0 || (end % chunk[last] != 0 && end != shape[last]))
    return false;

  const size_t width = H5Tget_size(Handle(H5Dget_type(dataset))), bytes = chunk[last] * width;
  const size_t rows = std::reduce(count.begin(), count.end() - 1, size_t{1}, std::multiplies());
  ChunkFilters filters(settings, width);
  for (size_t row = 0; row < rows; ++row) {
    for (size_t axis = last, rest = row; axis-- > 0; rest /= count[axis])
      at[axis] = start[axis] + rest % count[axis];
    for (at[last] = start[last]; at[last] < end; at[last] += chunk[last]) {
      const size_t given = std::min<size_t>(bytes, (end - at[last]) * width);
      const ByteView stored = filters.apply({std::exchange(values, values + given), given}, bytes);
      Handle::check(
          H5Dwrite_chunk(dataset, H5P_DEFAULT, 0, at.data(), stored.size(), stored.data()));
    }
  }
  return true;
}

}  // namespace quorra::api
