// How one run's codes for one slab are written (docs/internals/formats.md). A value's code is twice
// the number of markers below it, plus 1 if it equals the next. The code 0 means that it escaped.
#if defined(QUORRA_STATED_CODES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_CODES
#undef QUORRA_STATED_CODES
#else
#define QUORRA_STATED_CODES
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstring>

#include "estimator/estimator.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A block's cells are in eight groups, so that one bit of a group's codes fills a word.
constexpr size_t kGroupCells = 64, kBlockCells = 8 * kGroupCells;
constexpr size_t blocks_in(size_t cells) { return (cells + kBlockCells - 1) / kBlockCells; }
constexpr size_t cells_in_block(size_t block, size_t cells) {
  return std::min(kBlockCells, cells - block * kBlockCells);
}

template <class Code>
using BlockCodes = std::array<Code, kBlockCells>;

template <class T>
HWY_INLINE T load(const std::byte* from, size_t index = 0) {
  T value;
  std::memcpy(&value, from + index * sizeof(T), sizeof value);
  return value;
}
template <class T>
HWY_INLINE std::byte* store(T value, std::byte* to) {
  std::memcpy(to, &value, sizeof value);
  return to + sizeof value;
}

// A bit for each of a group's codes that passes `test`.
template <class Code>
HWY_INLINE uint64_t bits_of(const Code* group, const auto& test) {
  constexpr hn::CappedTag<Code, kGroupCells> kTag;
  uint64_t all = 0;
  for (size_t i = 0; i < kGroupCells; i += hn::Lanes(kTag)) {
    uint64_t bits = 0;
    hn::StoreMaskBits(kTag, test(kTag, hn::LoadU(kTag, group + i)),
                      reinterpret_cast<uint8_t*>(&bits));
    all |= bits << i;
  }
  return all;
}

template <class Code>
HWY_INLINE void for_each_escape(const BlockCodes<Code>& codes, size_t cells, const auto& visit) {
  for (size_t first = 0; first < cells; first += kGroupCells) {
    uint64_t bits = bits_of(
        &codes[first], [](auto tag, auto code) HWY_ATTR { return hn::Eq(code, hn::Zero(tag)); });
    if (cells - first < kGroupCells) bits &= (uint64_t{1} << (cells - first)) - 1;
    for (; bits != 0; bits &= bits - 1) visit(first + std::countr_zero(bits));
  }
}

// Appends one run's blocks to `out`, after a table of where each ends.
template <class Real, class Code>
class CodeWriter {
 public:
  CodeWriter(Bytes& out, size_t cells) : out_(out), start_(out.size()) {
    out.resize(start_ + blocks_in(cells) * sizeof(uint32_t));
  }

  // Codes are stored as their differences from the first, bit by bit, and a word of zeros is left
  // out. So a dry block costs next to nothing, and so does a bit that few cells need.
  void add(BlockCodes<Code>& codes, size_t cells, const std::byte* values) {
    const Code base = codes[0];
    std::fill(codes.begin() + cells, codes.end(), base);
    Code differences = 0;
    for (const Code code : codes) differences |= code ^ base;
    const int planes = std::bit_width(differences);

    std::array<std::byte, sizeof(Code) * (9 + kBlockCells) + 1 + kBlockCells * sizeof(Real)> block;
    std::byte* const present = store<uint8_t>(planes, store(base, block.data()));
    std::byte* next = std::fill_n(present, planes, std::byte{0});
    for (size_t group = 0; group * kGroupCells < cells; ++group) {
      for (int plane = 0; plane < planes; ++plane) {
        const uint64_t word = bits_of(&codes[group * kGroupCells], [&](auto tag,
                                                                       auto code) HWY_ATTR {
          return hn::TestBit(hn::Xor(code, hn::Set(tag, base)), hn::Set(tag, Code(1u << plane)));
        });
        store(word, next);
        next += word != 0 ? sizeof word : 0;
        present[plane] |= std::byte((word != 0) << group);
      }
    }
    for_each_escape(codes, cells,
                    [&](size_t cell) { next = store(load<Real>(values, cell), next); });
    copy({block.data(), next});
  }

  void copy(ByteView block) {
    out_.insert(out_.end(), block.begin(), block.end());
    store<uint32_t>(out_.size() - start_, &out_[start_ + blocks_++ * sizeof(uint32_t)]);
  }

 private:
  Bytes& out_;
  size_t start_, blocks_ = 0;
};

// One block of what a CodeWriter wrote. Throws CorruptData if it does not fit its bytes.
template <class Real, class Code>
class CodedBlock {
 public:
  CodedBlock(ByteView run, size_t block, size_t cells) {
    const size_t blocks = blocks_in(cells), table = blocks * sizeof(uint32_t);
    if (run.size() < table) throw CorruptData("a run's table of blocks is cut short");
    const size_t first = block == 0 ? table : load<uint32_t>(run.data(), block - 1);
    const size_t end = load<uint32_t>(run.data(), block);
    if (end > run.size() || first + kHeader > end || (block + 1 == blocks && end < run.size())) {
      throw CorruptData("a block of codes is out of place");
    }
    bytes_ = run.subspan(first, end - first);
    planes_ = load<uint8_t>(&bytes_[sizeof(Code)]);
    if (planes_ > 8 * sizeof(Code) || kHeader + planes_ > bytes_.size() ||
        words_of(8) > bytes_.size()) {
      throw CorruptData("a block of codes is cut short");
    }
  }

  ByteView bytes() const { return bytes_; }
  // The values whose code is 0, in the order of their cells.
  ByteView escapes() const { return bytes_.subspan(words_of(8)); }

  Code at(size_t cell) const {
    const size_t group = cell / kGroupCells;
    Code code = load<Code>(bytes_.data());
    for (size_t plane = 0, word = words_of(group); plane < planes_; ++plane) {
      if (!(present(plane) >> group & 1)) continue;
      code ^= Code(load<uint64_t>(&bytes_[word]) >> cell % kGroupCells & 1) << plane;
      word += sizeof(uint64_t);
    }
    return code;
  }

  void decode(BlockCodes<Code>& codes) const {
    constexpr hn::CappedTag<Code, kGroupCells> kTag;
    constexpr size_t kLanes = hn::MaxLanes(kTag);
    const std::byte* next = bytes_.data() + words_of(0);
    for (size_t group = 0; group < 8; ++group) {
      hn::Vec<hn::CappedTag<Code, kGroupCells>> parts[kGroupCells / kLanes];
      for (auto& part : parts) part = hn::Set(kTag, load<Code>(bytes_.data()));
      for (size_t plane = 0; plane < planes_; ++plane) {
        if (!(present(plane) >> group & 1)) continue;
        const auto word = load<uint64_t>(std::exchange(next, next + sizeof(uint64_t)));
        for (size_t i = 0; i < std::size(parts); ++i) {
          const uint64_t bits = word >> i * kLanes & ((uint64_t{1} << kLanes) - 1);
          const auto set = hn::LoadMaskBits(kTag, reinterpret_cast<const uint8_t*>(&bits));
          parts[i] = hn::Xor(parts[i], hn::IfThenElseZero(set, hn::Set(kTag, Code(1u << plane))));
        }
      }
      for (size_t i = 0; i < std::size(parts); ++i)
        hn::StoreU(parts[i], kTag, &codes[group * kGroupCells + i * kLanes]);
    }
  }

 private:
  static constexpr size_t kHeader = sizeof(Code) + 1;

  // A bit for each group that has a word in this plane.
  unsigned present(size_t plane) const { return load<uint8_t>(&bytes_[kHeader + plane]); }
  // Where a group's words begin.
  size_t words_of(size_t group) const {
    size_t words = 0;
    for (size_t plane = 0; plane < planes_; ++plane)
      words += std::popcount(present(plane) & ((1u << group) - 1));
    return kHeader + planes_ + words * sizeof(uint64_t);
  }

  ByteView bytes_;
  size_t planes_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
