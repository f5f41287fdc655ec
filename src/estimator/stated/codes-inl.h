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
#include <utility>

#include "estimator/estimator.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A block's cells are in eight groups, so that one bit of a group's codes fills a word.
constexpr size_t kGroups = 8, kGroupCells = 64, kBlockCells = kGroups * kGroupCells;
constexpr size_t blocks_in(size_t cells) { return (cells + kBlockCells - 1) / kBlockCells; }
constexpr size_t cells_in_block(size_t block, size_t cells) {
  return std::min(kBlockCells, cells - block * kBlockCells);
}

template <class Code>
struct alignas(kCacheLine) BlockCodes : std::array<Code, kBlockCells> {};

template <class Code>
constexpr hn::CappedTag<Code, kGroupCells> kCodes;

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
  // Most groups have none, but which do cannot be predicted.
  std::array<uint64_t, kGroups> zeros;
  unsigned groups = 0;
#pragma GCC unroll 8
  for (size_t group = 0; group < kGroups; ++group) {
    zeros[group] = zeros_of(&codes[group * kGroupCells]);
    groups |= (zeros[group] != 0) << group;
  }
  while (groups != 0) {
    const size_t group = std::countr_zero(groups);
    const size_t cell = group * kGroupCells + std::countr_zero(zeros[group]);
    if (cell >= cells) return;
    visit(cell);
    zeros[group] &= zeros[group] - 1;
    groups &= groups - (zeros[group] == 0);
  }
}

// A block's first byte is its number of planes, and these.
constexpr uint8_t kLowPlanesWhole = 32, kSomeTies = 64, kMostlyTies = 128;

using TieWords = std::array<uint64_t, kGroups>;

// The usual numbers of planes get code of their own, without a loop.
template <class Code>
HWY_INLINE void with_planes(int planes, const auto& visit) {
  if constexpr (sizeof(Code) == 1 && HWY_TARGET != HWY_SCALAR) {
    if (planes == 5) return visit(std::integral_constant<int, 5>());
    if (planes == 6) return visit(std::integral_constant<int, 6>());
  }
  visit(planes);
}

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
  // The codes beyond `cells` are 0. It asks value_of(cell) for each escape in turn.
  void add(const BlockCodes<Code>& codes, size_t cells, const auto& value_of) {
    Code used = 0;
    for (const Code code : codes) used |= code;
    const int planes = std::bit_width(Code(used >> 1));
    const auto word_of = [&](size_t group, int bit) HWY_ATTR {
      return bits_of(&codes[group * kGroupCells], [&](auto tag, auto code) HWY_ATTR {
        return hn::TestBit(code, hn::Set(tag, Code(1u << bit)));
      });
    };

    std::array<std::byte, 2 * kBlockCells*(sizeof(Code) + sizeof(Real))> block;
    uint8_t* const present = reinterpret_cast<uint8_t*>(&block[1]);
    std::fill_n(present, 8 * sizeof(Code), UINT8_MAX);
    std::byte* next = &block[1 + planes];
    with_planes<Code>(planes, [&](auto known) HWY_ATTR {
      const int count = known;
      for (size_t group = 0; group < kGroups; ++group) {
#pragma GCC unroll 6
        for (int plane = 0; plane < count; ++plane) {
          const uint64_t word = word_of(group, plane + 1);
          if (HWY_LIKELY(word != 0)) {
            next = store(word, next);
          } else {
            present[plane] ^= 1 << group;
          }
        }
      }
    });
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
    int whole = 0;
    while (whole + 1 < planes && present[whole] == UINT8_MAX) ++whole;
    const size_t omitted = whole + 1 == planes ? whole : 0;
    header |= omitted > 0 ? kLowPlanesWhole : 0;
    block[omitted] = std::byte{header};
    for_each_escape(codes, cells, [&](size_t cell) { next = store<Real>(value_of(cell), next); });
    copy({&block[omitted], next});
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
    planes_ = header % kLowPlanesWhole;
    const size_t omitted = header & kLowPlanesWhole ? planes_ - 1 : 0;
    if (planes_ >= 8 * sizeof(Code) || omitted > planes_) cut_short();
    present_.fill(UINT8_MAX);
    escapes_ = words_ = 1 + planes_ - omitted;
    escapes_ += omitted * kGroups * sizeof(uint64_t);
    for (size_t plane = omitted; plane < planes_; ++plane) {
      present_[plane] = byte(1 + plane - omitted);
      escapes_ += std::popcount(present_[plane]) * sizeof(uint64_t);
    }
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

  HWY_NOINLINE void decode(BlockCodes<Code>& codes) const {
    constexpr auto kTag = kCodes<Code>;
    constexpr size_t kLanes = hn::MaxLanes(kTag), kParts = kGroupCells / kLanes;
    const auto groups = present_;
    const std::byte* next = bytes_.data() + words_;
    with_planes<Code>(planes_, [&](auto known) HWY_ATTR {
      const int count = known;
#pragma GCC unroll 1
      for (size_t group = 0; group < kGroups; ++group) {
        hn::Vec<hn::CappedTag<Code, kGroupCells>> parts[kParts];
        const auto add_plane = [&](uint64_t word, Code bit) HWY_ATTR {
#pragma GCC unroll 8
          for (size_t i = 0; i < kParts; ++i) {
            const uint64_t bits = word >> i * kLanes & ~uint64_t{0} >> (64 - kLanes);
            const auto set = hn::LoadMaskBits(kTag, reinterpret_cast<const uint8_t*>(&bits));
            parts[i] = HWY_TARGET <= HWY_AVX3
                           ? hn::IfThenElse(set, hn::Add(parts[i], hn::Set(kTag, bit)), parts[i])
                           : hn::Or(parts[i], hn::IfThenElseZero(set, hn::Set(kTag, bit)));
          }
        };
        for (auto& part : parts) part = hn::Zero(kTag);
        if (ties_[group] != 0) add_plane(ties_[group], 1);
#pragma GCC unroll 6
        for (int plane = 0; plane < count; ++plane) {
          if (HWY_UNLIKELY(!(groups[plane] >> group & 1))) continue;
          add_plane(load<uint64_t>(std::exchange(next, next + sizeof(uint64_t))), 2u << plane);
        }
#pragma GCC unroll 8
        for (size_t i = 0; i < kParts; ++i)
          hn::Store(parts[i], kTag, &codes[group * kGroupCells + i * kLanes]);
      }
    });
  }

 private:
  [[noreturn]] static void cut_short() { throw CorruptData("a block of codes is cut short"); }

  uint8_t byte(size_t place) const {
    if (place >= bytes_.size()) cut_short();
    return uint8_t(bytes_[place]);
  }

  void load_ties() {
    for (unsigned words = byte(escapes_++); words != 0; words &= words - 1) {
      for (unsigned bytes = byte(escapes_++); bytes != 0; bytes &= bytes - 1) {
        ties_[std::countr_zero(words)] |= uint64_t{byte(escapes_++)} << 8 * std::countr_zero(bytes);
      }
    }
  }

  ByteView bytes_;
  size_t planes_, words_, escapes_;
  std::array<uint8_t, 8 * sizeof(Code)> present_;  // a bit for each group with a word in the plane
  TieWords ties_{};
};

constexpr size_t kCountedAtOnce = 8;
template <class Code>
using CodeCounts = hn::Vec<hn::CappedTag<Code, kGroupCells>>[kCountedAtOnce];

// Adds how many of the runs had each of the codes first, first + 2 and so on.
template <class Code>
HWY_INLINE void count_eight(std::span<const BlockCodes<Code>> runs, size_t cell, Code first,
                            CodeCounts<Code>& counts) {
  constexpr auto kTag = kCodes<Code>;
#if HWY_TARGET != HWY_SCALAR
  if constexpr (sizeof(Code) == 1) {
    // One look-up counts two codes, each in half of a byte, which can hold 15 runs.
    alignas(16) static constexpr uint8_t kTables[4][16] = {
        {1, 0, 16},
        {0, 0, 0, 0, 1, 0, 16},
        {0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 16},
        {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 16}};
    for (size_t run = 0; run < runs.size();) {
      const auto zero = hn::Zero(kTag);
      hn::Vec<hn::CappedTag<Code, kGroupCells>> pairs[4] = {zero, zero, zero, zero};
      for (const size_t end = std::min(run + 15, runs.size()); run < end; ++run) {
        const auto codes = hn::Sub(hn::Load(kTag, &runs[run][cell]), hn::Set(kTag, first));
        const auto index = hn::Min(codes, hn::Set(kTag, 15));
#pragma GCC unroll 4
        for (size_t i = 0; i < 4; ++i)
          pairs[i] =
              hn::Add(pairs[i], hn::TableLookupBytes(hn::LoadDup128(kTag, kTables[i]), index));
      }
#pragma GCC unroll 4
      for (size_t i = 0; i < 4; ++i) {
        counts[2 * i] = hn::Add(counts[2 * i], hn::And(pairs[i], hn::Set(kTag, 15)));
        counts[2 * i + 1] = hn::Add(counts[2 * i + 1], hn::ShiftRight<4>(pairs[i]));
      }
    }
    return;
  }
#endif
  for (const BlockCodes<Code>& run : runs) {
    const auto codes = hn::Sub(hn::Load(kTag, &run[cell]), hn::Set(kTag, first));
#pragma GCC unroll 8
    for (size_t i = 0; i < kCountedAtOnce; ++i) {
      const auto hit = hn::Eq(codes, hn::Set(kTag, Code(2 * i)));
      counts[i] = hn::Sub(counts[i], hn::VecFromMask(kTag, hit));
    }
  }
}

// Calls visit(code, counts) for the codes first, first + 2 and so on, below `end`. It gets how many
// of the runs had that code, in one vector of cells.
template <class Code>
HWY_INLINE void count_codes(std::span<const BlockCodes<Code>> runs, size_t cell, size_t first,
                            size_t end, const auto& visit) {
  for (; first < end; first += 2 * kCountedAtOnce) {
    CodeCounts<Code> counts;
#pragma GCC unroll 8
    for (auto& count : counts) count = hn::Zero(kCodes<Code>);
    count_eight<Code>(runs, cell, first, counts);
#pragma GCC unroll 8
    for (size_t i = 0; i < kCountedAtOnce; ++i) {
      if (first + 2 * i < end) visit(first + 2 * i, counts[i]);
    }
  }
}

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
