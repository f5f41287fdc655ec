#include "estimator/code_stream.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "estimator/nibble_packing.h"

namespace quorra::estimator {
namespace {

constexpr uint64_t kLowNibbles = 0x0f0f'0f0f'0f0f'0f0f;

// Two words at a time, which every 64-bit processor can do.
using Pair [[gnu::vector_size(16)]] = uint64_t;

// A word holds four bits, from `shift` up, of each code of a row.
void rows_to_words(std::span<const CodeRow> rows, int shift, uint64_t* words) {
  // The last rows were stored a moment ago, perhaps in halves, and one load of two stores is slow.
  constexpr size_t kFreshRows = 4;
  size_t i = 0;
  for (; i + kFreshRows < rows.size(); i += 2) {
    const auto a = std::bit_cast<Pair>(rows[i]) >> shift & kLowNibbles;
    const auto b = std::bit_cast<Pair>(rows[i + 1]) >> shift & kLowNibbles;
    const Pair pair = Pair{a[0], b[0]} | Pair{a[1], b[1]} << 4;
    std::memcpy(words + i, &pair, sizeof pair);
  }
  for (; i < rows.size(); ++i) {
    const auto [first, second] = std::bit_cast<std::array<uint64_t, 2>>(rows[i]);
    words[i] = (first >> shift & kLowNibbles) | (second >> shift & kLowNibbles) << 4;
  }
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

void blame(size_t batch, auto read) {
  try {
    read();
  } catch (const CorruptData& error) {
    throw CorruptBatch(batch, error.what());
  }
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
CodeReader<Real>::CodeReader(const CodeShape& shape, std::span<const CodedBatch> batches) {
  auto& scratch = thread_scratch<std::vector<uint64_t>>();
  scratch.resize(std::max(scratch.size(), nibble_planes(shape) * coded_rows(shape)));
  uint64_t* nibbles = scratch.data();
  for (uint32_t first_run = 0; const CodedBatch& batch : batches) {
    const uint32_t warm_runs =
        std::min(batch.runs, shape.warm_runs - std::min(shape.warm_runs, first_run));
    const CodeShape own{shape.tiles, batch.runs, warm_runs, shape.distinct_codes};
    const size_t words = nibble_planes(own) * coded_rows(own);
    blame(parts_.size(), [&] {
      parts_.push_back({own, first_run, nibbles, unpack_nibbles(batch.codes, {nibbles, words})});
      parts_.back().find_next_escape();
    });
    nibbles += words, first_run += batch.runs;
  }
}

template <class Real>
bool CodeReader<Real>::next_tile(CodeRow* rows, uint16_t* escaped_lanes, TileValues* values) {
  bool escaped = false;
  for (Part& part : parts_) {
    blame(&part - parts_.data(), [&] {
      const uint32_t run = part.first_run;
      part.read_rows(tile_, rows + run);
      escaped |= part.read_escapes(tile_, escaped_lanes + run, values + run);
    });
  }
  ++tile_;
  return escaped;
}

template <class Real>
void CodeReader<Real>::finish() const {
  for (size_t i = 0; i < parts_.size(); ++i) {
    if (parts_[i].escape_lanes != 0) throw CorruptBatch(i, "an escape lies beyond the last tile");
  }
}

template <class Real>
void CodeReader<Real>::Part::find_next_escape() {
  for (escape_lanes = 0; escape_lanes == 0 && !escapes.empty();) {
    const auto header = take<EscapeHeader>(escapes);
    escape_row += header.rows_since_last;
    escape_lanes = header.lanes;
    if (escapes.empty()) throw CorruptData("the escapes end with a header");
  }
}

template <class Real>
inline void CodeReader<Real>::Part::read_rows(uint64_t tile, CodeRow* rows) const {
  const std::span coded(rows + shape.warm_runs, rows + shape.runs);
  const uint64_t* const low = nibbles + tile * coded.size();
  if (nibble_planes(shape) == 1) {
    for (size_t i = 0; i < coded.size(); ++i) coded[i] = std::bit_cast<CodeRow>(spread(low[i]));
  } else {
    const uint64_t* const high = low + coded_rows(shape);
    for (size_t i = 0; i < coded.size(); ++i) {
      coded[i] = std::bit_cast<CodeRow>(spread(low[i]) | spread(high[i]) << 4);
    }
  }
  if (shape.distinct_codes != 16 && largest_code(coded) >= shape.distinct_codes) {
    throw CorruptData("a code names no gap");
  }
}

template <class Real>
inline bool CodeReader<Real>::Part::read_escapes(uint64_t tile, uint16_t* escaped_lanes,
                                                 TileValues* values) {
  const uint64_t first_row = tile * shape.runs;
  bool any = false;
  for (; escape_lanes != 0 && escape_row < first_row + shape.runs; find_next_escape()) {
    const size_t run = escape_row - first_row;
    escaped_lanes[run] = escape_lanes, any = true;
    for (uint32_t lanes = escape_lanes; lanes != 0; lanes &= lanes - 1) {
      const Real value = values[run][std::countr_zero(lanes)] = take<Real>(escapes);
      if (!std::isfinite(value)) throw CorruptData("an escape is not finite");
    }
  }
  return any;
}

template class CodeWriter<float>;
template class CodeWriter<double>;
template class CodeReader<float>;
template class CodeReader<double>;

}  // namespace quorra::estimator
