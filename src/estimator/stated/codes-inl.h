// How one run's codes for one slab are written (docs/internals/formats.md). A value's code is twice
// the number of markers below it, plus 1 if it equals the next. The code 0 means that it escaped.
#if defined(QUORRA_STATED_CODES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_CODES
#undef QUORRA_STATED_CODES
#else
#define QUORRA_STATED_CODES
#endif

#include <hwy/cache_control.h>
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
HWY_INLINE uint64_t zeros_of(const Code* group) {
  return bits_of(group, [](auto tag, auto code) HWY_ATTR { return hn::Eq(code, hn::Zero(tag)); });
}

template <class Code>
HWY_INLINE void for_each_escape(const BlockCodes<Code>& codes, size_t cells, const auto& visit) {
  for (size_t first = 0; first < cells; first += kGroupCells) {
    uint64_t bits = zeros_of(&codes[first]);
    if (cells - first < kGroupCells) bits &= (uint64_t{1} << (cells - first)) - 1;
    for (; bits != 0; bits &= bits - 1) visit(first + std::countr_zero(bits));
  }
}

// A block's first byte is its number of planes, and these.
constexpr uint8_t kSomeTies = 64, kMostlyTies = 128;

using TieWords = std::array<uint64_t, kBlockCells / kGroupCells>;

inline void invert(TieWords& ties, size_t cells) {
  for (size_t group = 0; group * kGroupCells < cells; ++group) {
    ties[group] ^=
        ~uint64_t{0} >> (kGroupCells - std::min(kGroupCells, cells - group * kGroupCells));
  }
}

// Appends one run's blocks to `out`, after a table of where each ends.
template <class Real, class Code>
class CodeWriter {
 public:
  CodeWriter(Bytes& out, size_t cells) : out_(out), start_(out.size()) {
    out.resize(start_ + blocks_in(cells) * sizeof(uint32_t));
  }

  // Each bit of the codes is a plane, with a word for each group that needs it. Ties are rare, or
  // else nearly universal, so theirs is stored by the byte. A dry block then costs next to nothing.
  void add(BlockCodes<Code>& codes, size_t cells, const std::byte* values) {
    std::fill(codes.begin() + cells, codes.end(), 0);
    Code used = 0;
    for (const Code code : codes) used |= code;
    const int planes = std::bit_width(Code(used >> 1));
    const auto word_of = [&](size_t group, int bit) HWY_ATTR {
      return bits_of(&codes[group * kGroupCells], [&](auto tag, auto code) HWY_ATTR {
        return hn::TestBit(code, hn::Set(tag, Code(1u << bit)));
      });
    };

    std::array<std::byte, 2 * kBlockCells*(sizeof(Code) + sizeof(Real))> block;
    std::array<uint8_t, 8 * sizeof(Code)> present{};
    std::byte* next = &block[1 + planes];
    for (size_t group = 0; group * kGroupCells < cells; ++group) {
      for (int plane = 0; plane < planes; ++plane) {
        const uint64_t word = word_of(group, plane + 1);
        store(word, next);
        next += word != 0 ? sizeof word : 0;
        present[plane] |= (word != 0) << group;
      }
    }
    uint8_t header = planes;
    if (used & 1) {
      TieWords ties{};
      size_t count = 0;
      for (size_t group = 0; group < ties.size(); ++group)
        count += std::popcount(ties[group] = word_of(group, 0));
      header |= 2 * count > cells ? kSomeTies | kMostlyTies : kSomeTies;
      if (header & kMostlyTies) invert(ties, cells);
      next = store_ties(ties, next);
    }
    std::memcpy(store(header, block.data()), present.data(), planes);
    for_each_escape(codes, cells,
                    [&](size_t cell) { next = store(load<Real>(values, cell), next); });
    copy({block.data(), next});
  }

  void copy(ByteView block) {
    out_.insert(out_.end(), block.begin(), block.end());
    store<uint32_t>(out_.size() - start_, &out_[start_ + blocks_++ * sizeof(uint32_t)]);
  }

 private:
  // A bit for each word that is not 0; for each of those, one for each byte that is not; the bytes.
  static std::byte* store_ties(const TieWords& ties, std::byte* next) {
    std::byte& words = *next++ = std::byte{0};
    for (size_t group = 0; group < ties.size(); ++group) {
      if (ties[group] == 0) continue;
      words |= std::byte(1 << group);
      unsigned bytes = 0;
      std::byte* const bytes_place = next++;
      for (int i = 0; i < 8; ++i) {
        const uint8_t byte = ties[group] >> 8 * i;
        *next = std::byte{byte};
        next += byte != 0, bytes |= (byte != 0) << i;
      }
      *bytes_place = std::byte(bytes);
    }
    return next;
  }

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
    if (end > run.size() || first >= end || (block + 1 == blocks && end < run.size())) {
      throw CorruptData("a block of codes is out of place");
    }
    bytes_ = run.subspan(first, end - first);
    const uint8_t header = byte(0);
    planes_ = header % kSomeTies;
    if (planes_ >= 8 * sizeof(Code) || planes_ >= bytes_.size()) cut_short();
    escapes_ = words_of(ties_.size());
    if (header & kSomeTies) load_ties();
    if (header & kMostlyTies) invert(ties_, cells_in_block(block, cells));
    if (escapes_ > bytes_.size()) cut_short();
  }

  // Asks for the memory that the constructor will read, given that it has the table.
  static void prefetch(ByteView run, size_t block, size_t cells) {
    const size_t first =
        block == 0 ? blocks_in(cells) * sizeof(uint32_t) : load<uint32_t>(run.data(), block - 1);
    for (size_t line = 0; line < 6; ++line) hwy::Prefetch(run.data() + first + line * kCacheLine);
  }

  ByteView bytes() const { return bytes_; }
  // The values whose code is 0, in the order of their cells.
  ByteView escapes() const { return bytes_.subspan(escapes_); }

  Code at(size_t cell) const {
    const size_t group = cell / kGroupCells, lane = cell % kGroupCells;
    Code code = ties_[group] >> lane & 1;
    for (size_t plane = 0, word = words_of(group); plane < planes_; ++plane) {
      if (!(present(plane) >> group & 1)) continue;
      code |= Code(load<uint64_t>(&bytes_[word]) >> lane & 1) << (plane + 1);
      word += sizeof(uint64_t);
    }
    return code;
  }

  void decode(BlockCodes<Code>& codes) const {
    constexpr hn::CappedTag<Code, kGroupCells> kTag;
    constexpr size_t kLanes = hn::MaxLanes(kTag);
    const std::byte* next = bytes_.data() + 1 + planes_;
    for (size_t group = 0; group < ties_.size(); ++group) {
      hn::Vec<hn::CappedTag<Code, kGroupCells>> parts[kGroupCells / kLanes];
      const auto add_plane = [&](uint64_t word, Code bit) HWY_ATTR {
        for (size_t i = 0; i < std::size(parts); ++i) {
          const uint64_t bits = word >> i * kLanes & ((uint64_t{1} << kLanes) - 1);
          const auto set = hn::LoadMaskBits(kTag, reinterpret_cast<const uint8_t*>(&bits));
          parts[i] = hn::IfThenElse(set, hn::Add(parts[i], hn::Set(kTag, bit)), parts[i]);
        }
      };
      for (auto& part : parts) part = hn::Zero(kTag);
      add_plane(ties_[group], 1);
      for (size_t plane = 0; plane < planes_; ++plane) {
        if (!(present(plane) >> group & 1)) continue;
        add_plane(load<uint64_t>(std::exchange(next, next + sizeof(uint64_t))), 2u << plane);
      }
      for (size_t i = 0; i < std::size(parts); ++i)
        hn::StoreU(parts[i], kTag, &codes[group * kGroupCells + i * kLanes]);
    }
  }

 private:
  [[noreturn]] static void cut_short() { throw CorruptData("a block of codes is cut short"); }

  uint8_t byte(size_t place) const {
    if (place >= bytes_.size()) cut_short();
    return uint8_t(bytes_[place]);
  }
  // A bit for each group that has a word in this plane.
  unsigned present(size_t plane) const { return uint8_t(bytes_[1 + plane]); }
  // Where a group's words begin.
  size_t words_of(size_t group) const {
    size_t words = 0;
    for (size_t plane = 0; plane < planes_; ++plane)
      words += std::popcount(present(plane) & ((1u << group) - 1));
    return 1 + planes_ + words * sizeof(uint64_t);
  }

  void load_ties() {
    for (unsigned words = byte(escapes_++); words != 0; words &= words - 1) {
      for (unsigned bytes = byte(escapes_++); bytes != 0; bytes &= bytes - 1) {
        ties_[std::countr_zero(words)] |= uint64_t{byte(escapes_++)} << 8 * std::countr_zero(bytes);
      }
    }
  }

  ByteView bytes_;
  size_t planes_, escapes_;
  TieWords ties_{};
};

// How often each code of each series of a block has come, in at most 255 runs. A series has two
// codes for each marker, so a marker's place in the block is half that of its codes.
template <class Code>
class Hits {
 public:
  // In the warm-up there are no `sizes`, and a series has the codes of one marker.
  void reset(std::span<const Code> sizes, size_t cells) {
    cells_ = cells;
    for (size_t i = 0; i < cells; ++i)
      start_[i + 1] = start_[i] + 2 * (sizes.empty() ? 1 : sizes[i]);
    counts_.assign(start_[cells] + 2 * kGroupCells, 0);
  }

  // Throws CorruptData if a series lacks its code.
  void check(const BlockCodes<Code>& codes) const {
    uint32_t unknown = 0;
    for (size_t i = 0; i < cells_; ++i) unknown |= codes[i] >= start_[i + 1] - start_[i];
    if (unknown) throw CorruptData("a code names a marker that its series lacks");
  }

  void add(const BlockCodes<Code>& codes) {
    uint8_t* const counts = counts_.data();
    std::array<uint32_t, kBlockCells> places;
    for (size_t i = 0; i < kBlockCells; ++i) places[i] = start_[i] + codes[i];
#pragma GCC unroll 8
    for (const uint32_t place : std::span(places).first(cells_)) ++counts[place];
  }

  size_t markers() const { return start_[cells_] / 2; }
  size_t first_marker(size_t series) const { return start_[series] / 2; }
  size_t series_of(size_t marker) const {
    return std::upper_bound(start_.begin(), start_.begin() + cells_, 2 * marker) - start_.begin() -
           1;
  }
  // They are followed by zeros for a group of markers.
  const uint8_t* counts() const { return counts_.data(); }

 private:
  size_t cells_ = 0;
  std::array<uint32_t, kBlockCells + 1> start_{};
  std::vector<uint8_t> counts_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
