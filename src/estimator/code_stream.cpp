#include "estimator/code_stream.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "estimator/nibble_packing.h"

namespace quorra {
namespace {

constexpr uint64_t kLowNibbles = 0x0f0f'0f0f'0f0f'0f0f;

// Two words at a time, which every 64-bit processor can do.
using Pair [[gnu::vector_size(16)]] = uint64_t;

// A word holds four bits, from `shift` up, of each code of a row.
void rows_to_words(std::span<const CodeRow> rows, int shift, uint64_t* words) {
  const auto pack = [shift](const CodeRow& first, const CodeRow& second) {
    const auto a = std::bit_cast<Pair>(first) >> shift & kLowNibbles;
    const auto b = std::bit_cast<Pair>(second) >> shift & kLowNibbles;
    return Pair{a[0], b[0]} | Pair{a[1], b[1]} << 4;
  };
  for (size_t i = 0; i + 1 < rows.size(); i += 2) {
    const Pair pair = pack(rows[i], rows[i + 1]);
    std::memcpy(words + i, &pair, sizeof pair);
  }
  if (rows.size() % 2 == 1) words[rows.size() - 1] = pack(rows.back(), rows.back())[0];
}

Pair spread(uint64_t word) {
  const Pair both = {word, word};
  return Pair{both[0], (both >> 4)[0]} & kLowNibbles;
}

uint8_t largest_code(std::span<const CodeRow> rows) {
  using Codes [[gnu::vector_size(16)]] = uint8_t;
  Codes largest = {};
  for (const CodeRow& row : rows) {
    const auto codes = std::bit_cast<Codes>(row);
    largest = codes > largest ? codes : largest;
  }
  return std::ranges::max(std::bit_cast<CodeRow>(largest));
}

// Comes before the escaped values of one row. With no lanes, it only bridges a long distance.
struct EscapeHeader {
  uint16_t rows_since_last;
  uint16_t lanes;
};

template <class T>
T& thread_scratch() {
  thread_local T scratch;
  return scratch;
}

// Codes above 15 need a second word for each row, which holds their upper halves.
size_t nibble_planes(const CodeShape& shape) { return shape.distinct_codes > 16 ? 2 : 1; }
size_t coded_rows(const CodeShape& shape) {
  return size_t{shape.tiles} * (shape.runs - shape.warm_runs);
}

template <class T>
T take(ByteView& bytes) {
  if (bytes.size() < sizeof(T)) throw CorruptData("the escapes are cut short");
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

}  // namespace

template <class Real>
CodeWriter<Real>::CodeWriter(const CodeShape& shape)
    : shape_(shape),
      nibbles_(thread_scratch<std::vector<uint64_t>>()),
      escapes_(thread_scratch<Bytes>()) {
  nibbles_.resize(std::max(nibbles_.size(), nibble_planes(shape) * coded_rows(shape)));
}

template <class Real>
void CodeWriter<Real>::add_escapes(uint32_t run, uint32_t lanes, const std::byte* values) {
  uint64_t distance = first_row_ + run - last_escape_row_;
  last_escape_row_ += distance;
  const size_t most =
      (distance / UINT16_MAX + 1) * sizeof(EscapeHeader) + kTileCells * sizeof(Real);
  if (escapes_.size() < escape_bytes_ + most) escapes_.resize(2 * (escape_bytes_ + most));
  std::byte* next = escapes_.data() + escape_bytes_;
  const auto put = [&next](const void* data, size_t size) {
    std::memcpy(next, data, size);
    next += size;
  };
  for (constexpr EscapeHeader kBridge{UINT16_MAX, 0}; distance > UINT16_MAX;) {
    put(&kBridge, sizeof kBridge);
    distance -= UINT16_MAX;
  }
  const EscapeHeader header{uint16_t(distance), uint16_t(lanes)};
  put(&header, sizeof header);
  if (lanes == UINT16_MAX) put(values, kTileCells * sizeof(Real)), lanes = 0;
  for (; lanes != 0; lanes &= lanes - 1) {
    put(values + std::countr_zero(lanes) * sizeof(Real), sizeof(Real));
  }
  escape_bytes_ = next - escapes_.data();
}

template <class Real>
void CodeWriter<Real>::add_rows(const CodeRow* rows) {
  const std::span coded(rows + shape_.warm_runs, rows + shape_.runs);
  for (size_t plane = 0; plane < nibble_planes(shape_); ++plane) {
    rows_to_words(coded, 4 * plane, nibbles_.data() + plane * coded_rows(shape_) + nibble_words_);
  }
  nibble_words_ += coded.size();
  first_row_ += shape_.runs;
}

template <class Real>
void CodeWriter<Real>::finish(Bytes& out) {
  pack_nibbles(std::span(nibbles_).first(nibble_planes(shape_) * nibble_words_), out);
  out.insert(out.end(), escapes_.begin(), escapes_.begin() + escape_bytes_);
}

template <class Real>
CodeReader<Real>::CodeReader(const CodeShape& shape, ByteView bytes)
    : shape_(shape), nibbles_(thread_scratch<std::vector<uint64_t>>()) {
  const size_t words = nibble_planes(shape) * coded_rows(shape);
  nibbles_.resize(std::max(nibbles_.size(), words));
  escapes_ = unpack_nibbles(bytes, std::span(nibbles_).first(words));
  find_next_escape();
}

template <class Real>
void CodeReader<Real>::find_next_escape() {
  for (escape_lanes_ = 0; escape_lanes_ == 0 && !escapes_.empty();) {
    const auto header = take<EscapeHeader>(escapes_);
    escape_row_ += header.rows_since_last;
    escape_lanes_ = header.lanes;
    if (escapes_.empty()) throw CorruptData("the escapes end with a header");
  }
}

template <class Real>
void CodeReader<Real>::next_tile(CodeRow* rows, uint16_t* escaped_lanes,
                                 std::array<Real, kTileCells>* values) {
  const std::span coded(rows + shape_.warm_runs, rows + shape_.runs);
  const uint64_t* const low = nibbles_.data() + nibble_words_;
  if (nibble_planes(shape_) == 1) {
    for (size_t i = 0; i < coded.size(); ++i) coded[i] = std::bit_cast<CodeRow>(spread(low[i]));
  } else {
    const uint64_t* const high = low + coded_rows(shape_);
    for (size_t i = 0; i < coded.size(); ++i) {
      coded[i] = std::bit_cast<CodeRow>(spread(low[i]) | spread(high[i]) << 4);
    }
  }
  nibble_words_ += coded.size();
  if (shape_.distinct_codes != 16 && largest_code(coded) >= shape_.distinct_codes) {
    throw CorruptData("a code names no gap");
  }
  std::fill_n(escaped_lanes, shape_.runs, 0);
  for (; escape_lanes_ != 0 && escape_row_ < first_row_ + shape_.runs; find_next_escape()) {
    const size_t run = escape_row_ - first_row_;
    escaped_lanes[run] = escape_lanes_;
    for (uint32_t lanes = escape_lanes_; lanes != 0; lanes &= lanes - 1) {
      const Real value = values[run][std::countr_zero(lanes)] = take<Real>(escapes_);
      if (!std::isfinite(value)) throw CorruptData("an escape is not finite");
    }
  }
  first_row_ += shape_.runs;
}

template <class Real>
void CodeReader<Real>::finish() const {
  if (escape_lanes_ != 0) throw CorruptData("an escape lies beyond the last tile");
}

template class CodeWriter<float>;
template class CodeWriter<double>;
template class CodeReader<float>;
template class CodeReader<double>;

}  // namespace quorra
