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

// For lists of runs, whose codes for one cell would otherwise compete for a few sets of the cache.
template <class Code>
struct RunCodes : BlockCodes<Code> {
  std::array<std::byte, kCacheLine> spacing;
};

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
  // Most groups have none, but which do cannot be predicted. In the warm-up, most have no others.
  std::array<uint64_t, kGroups> zeros;
  unsigned groups = 0;
  uint64_t everywhere = ~uint64_t{0};
#pragma GCC unroll 8
  for (size_t group = 0; group < kGroups; ++group) {
    zeros[group] = zeros_of(&codes[group * kGroupCells]);
    groups |= (zeros[group] != 0) << group, everywhere &= zeros[group];
  }
  if (everywhere == ~uint64_t{0}) {
    for (size_t cell = 0; cell < cells; ++cell) visit(cell);
    return;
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

// A block's first byte is its number of planes, whether the lowest four are stored as nibbles, and
// the form of its ties.
constexpr uint8_t kPlaneCount = 31, kNibbles = 32, kTieForm = 192;
// The first form expects ties only with the minimum, as in cells that are often dry.
constexpr uint8_t kLowestTies = 64, kPlainTies = 128, kMostlyTies = 192;
constexpr size_t kNibblePlanes = 4, kNibbleBytes = kBlockCells / 2;

using TieWords = std::array<uint64_t, kGroups>;

// Turns ties into the exceptions to what a form expects, or back. It looks at no tie in `codes`.
template <class Code>
HWY_INLINE TieWords exceptions(TieWords ties, uint8_t form, const BlockCodes<Code>& codes,
                               size_t cells) {
  for (size_t first = 0; first < cells; first += kGroupCells) {
    const auto is_lowest = [](auto tag, auto code)
                               HWY_ATTR { return hn::Lt(code, hn::Set(tag, 2)); };
    const uint64_t expected =
        form == kMostlyTies ? ~uint64_t{0} : bits_of(&codes[first], is_lowest);
    ties[first / kGroupCells] ^=
        expected & ~uint64_t{0} >> (kGroupCells - std::min(kGroupCells, cells - first));
  }
  return ties;
}

// Appends one run's blocks to `out`, after a table of where each ends.
template <class Real, class Code>
class CodeWriter {
 public:
  CodeWriter(Bytes& out, size_t cells) : out_(out), start_(out.size()) {
    out.resize(start_ + blocks_in(cells) * sizeof(uint32_t));
  }

  // Each bit of the codes is a plane, with a word for each group that needs it. Ties are mostly
  // as one of two forms expects, so only the exceptions are stored. A dry block then costs next to
  // nothing. The codes beyond `cells` are 0. It asks value_of(cell) for each escape in turn.
  void add(const BlockCodes<Code>& codes, size_t cells, const auto& value_of) {
    Code used = 0;
    for (const Code code : codes) used |= code;
    const size_t planes = std::bit_width(Code(used >> 1));
    std::array<std::byte, 2 * kBlockCells*(sizeof(Code) + sizeof(Real))> block;
    std::byte* next = &block[1];
    uint8_t header = planes;
    size_t plane = 0;
    if (needs_low_planes_everywhere(codes)) {
      header |= kNibbles, plane = kNibblePlanes;
      for (size_t i = 0; i < kNibbleBytes; ++i)
        next[i] = std::byte((codes[i] >> 1 & 0x0f) | (codes[i + kNibbleBytes] << 3 & 0xf0));
      next += kNibbleBytes;
    }
    for (; plane < planes; ++plane) {
      std::byte* const groups_place = next++;
      unsigned groups = 0;
#pragma GCC unroll 8
      for (size_t group = 0; group < kGroups; ++group) {
        const uint64_t word = word_of(codes, group, 2u << plane);
        store(word, next);
        next += sizeof word * (word != 0), groups |= (word != 0) << group;
      }
      *groups_place = std::byte(groups);
    }
    if (used & 1) header |= store_ties(codes, cells, next);
    block[0] = std::byte{header};
    for_each_escape(codes, cells, [&](size_t cell) { next = store<Real>(value_of(cell), next); });
    copy({block.data(), next});
  }

  void copy(ByteView block) {
    out_.insert(out_.end(), block.begin(), block.end());
    store<uint32_t>(out_.size() - start_, &out_[start_ + blocks_++ * sizeof(uint32_t)]);
  }

 private:
  static HWY_INLINE uint64_t word_of(const BlockCodes<Code>& codes, size_t group, Code bit) {
    return bits_of(&codes[group * kGroupCells], [bit](auto tag, auto code) HWY_ATTR {
      return hn::TestBit(code, hn::Set(tag, bit));
    });
  }

  // If so, nibbles take no more room than those planes would, and less time.
  static HWY_INLINE bool needs_low_planes_everywhere(const BlockCodes<Code>& codes) {
    constexpr auto kTag = kCodes<Code>;
    for (size_t first = 0; first < kBlockCells; first += kGroupCells) {
      auto used = hn::Zero(kTag);
#pragma GCC unroll 8
      for (size_t i = 0; i < kGroupCells; i += hn::MaxLanes(kTag))
        used = hn::Or(used, hn::Load(kTag, &codes[first + i]));
#pragma GCC unroll 4
      for (size_t plane = 0; plane < kNibblePlanes; ++plane) {
        if (hn::AllFalse(kTag, hn::TestBit(used, hn::Set(kTag, 2u << plane)))) return false;
      }
    }
    return true;
  }

  // Returns their form.
  static HWY_NOINLINE uint8_t store_ties(const BlockCodes<Code>& codes, size_t cells,
                                         std::byte*& next) {
    TieWords ties;
    for (size_t group = 0; group < kGroups; ++group) ties[group] = word_of(codes, group, 1);
    const TieWords few = exceptions(ties, kLowestTies, codes, cells);
    const TieWords most = exceptions(ties, kMostlyTies, codes, cells);
    int balance = 0;
    for (size_t group = 0; group < kGroups; ++group)
      balance += std::popcount(few[group]) - std::popcount(most[group]);
    std::byte* const end = store_bytes_of(balance > 0 ? most : few, next);
    if (end >= next + sizeof ties) return next = store(ties, next), kPlainTies;
    return next = end, balance > 0 ? kMostlyTies : kLowestTies;
  }

  // A bit for each word that is not 0; for each of those, one for each byte that is not; the bytes.
  static std::byte* store_bytes_of(const TieWords& ties, std::byte* next) {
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

// Asks for as much memory as a block usually takes.
HWY_INLINE void prefetch_block(const std::byte* first) {
#pragma GCC unroll 6
  for (size_t line = 0; line < 6; ++line) hwy::Prefetch(first + line * kCacheLine);
}

// One block of what a CodeWriter wrote. Throws CorruptData if it does not fit its bytes.
template <class Real, class Code>
class CodedBlock {
 public:
  HWY_INLINE CodedBlock(ByteView run, size_t block, size_t cells)
      : cells_(cells_in_block(block, cells)) {
    const size_t blocks = blocks_in(cells), table = blocks * sizeof(uint32_t);
    if (run.size() < table) throw CorruptData("a run's table of blocks is cut short");
    const size_t first = block == 0 ? table : load<uint32_t>(run.data(), block - 1);
    const size_t end = load<uint32_t>(run.data(), block);
    if (end > run.size() || first >= end || (block + 1 == blocks && end < run.size())) {
      throw CorruptData("a block of codes is out of place");
    }
    bytes_ = run.subspan(first, end - first);
  }

  ByteView bytes() const { return bytes_; }

  // Returns the values whose code is 0, in the order of their cells.
  HWY_NOINLINE ByteView decode(BlockCodes<Code>& codes) const {
    ByteView rest = bytes_;
    const auto header = uint8_t(*take(rest, 1));
    const size_t planes = header & kPlaneCount;
    if (planes >= 8 * sizeof(Code)) throw CorruptData("a block of codes has too many planes");
    size_t plane = 0;
    if (header & kNibbles) {
      spread_nibbles(reinterpret_cast<const uint8_t*>(take(rest, kNibbleBytes)), codes.data());
      plane = kNibblePlanes;
    } else {
#pragma GCC unroll 16
      for (size_t i = 0; i < kBlockCells; i += hn::Lanes(kCodes<Code>))
        hn::Store(hn::Zero(kCodes<Code>), kCodes<Code>, &codes[i]);
    }
    for (; plane < planes; ++plane) {
      auto groups = unsigned(*take(rest, 1));
      const std::byte* words = take(rest, std::popcount(groups) * sizeof(uint64_t));
      if (groups == UINT8_MAX) {
        add_plane(words, 2u << plane, codes);
        continue;
      }
      for (; groups != 0; groups &= groups - 1, words += sizeof(uint64_t))
        add_word(words, 2u << plane, &codes[std::countr_zero(groups) * kGroupCells]);
    }
    if (const uint8_t form = header & kTieForm; form == kPlainTies) {
      add_plane(take(rest, sizeof(TieWords)), 1, codes);
    } else if (form != 0) {
      const TieWords ties = exceptions(take_bytes_of_ties(rest), form, codes, cells_);
      add_plane(reinterpret_cast<const std::byte*>(&ties), 1, codes);
    }
    return rest;
  }

 private:
  static HWY_INLINE const std::byte* take(ByteView& rest, size_t size) {
    if (HWY_UNLIKELY(rest.size() < size)) throw CorruptData("a block of codes is cut short");
    return std::exchange(rest, rest.subspan(size)).data();
  }

  static HWY_INLINE void spread_nibbles(const uint8_t* __restrict nibbles, Code* __restrict codes) {
    for (size_t i = 0; i < kNibbleBytes; ++i) {
      codes[i] = uint8_t(nibbles[i] + nibbles[i]) & 0x1e;
      codes[i + kNibbleBytes] = nibbles[i] >> 3 & 0x1e;
    }
  }

  static HWY_INLINE void add_word(const std::byte* word, Code bit, Code* group) {
    constexpr auto kTag = kCodes<Code>;
    constexpr size_t kLanes = hn::MaxLanes(kTag);
#pragma GCC unroll 8
    for (size_t i = 0; i < kGroupCells; i += kLanes) {
      const uint64_t bits = load<uint64_t>(word) >> i & ~uint64_t{0} >> (64 - kLanes);
      const auto set = hn::LoadMaskBits(kTag, reinterpret_cast<const uint8_t*>(&bits));
      hn::Store(hn::Or(hn::Load(kTag, group + i), hn::IfThenElseZero(set, hn::Set(kTag, bit))),
                kTag, group + i);
    }
  }

  static HWY_INLINE void add_plane(const std::byte* words, Code bit, BlockCodes<Code>& codes) {
#pragma GCC unroll 8
    for (size_t group = 0; group < kGroups; ++group)
      add_word(words + group * sizeof(uint64_t), bit, &codes[group * kGroupCells]);
  }

  static HWY_INLINE TieWords take_bytes_of_ties(ByteView& rest) {
    TieWords ties{};
    for (auto words = unsigned(*take(rest, 1)); words != 0; words &= words - 1) {
      auto bytes = unsigned(*take(rest, 1));
      uint64_t word = 0;
      for (const std::byte* next = take(rest, std::popcount(bytes)); bytes != 0; bytes &= bytes - 1)
        word |= uint64_t(*next++) << 8 * std::countr_zero(bytes);
      ties[std::countr_zero(words)] = word;
    }
    return ties;
  }

  ByteView bytes_;
  size_t cells_;
};

constexpr size_t kCountedAtOnce = 8;
template <class Code>
using CodeCounts = hn::Vec<hn::CappedTag<Code, kGroupCells>>[kCountedAtOnce];

// Adds how many of the runs had each of the codes first, first + 2 and so on.
template <class Code>
HWY_INLINE void count_eight(std::span<const RunCodes<Code>> runs, size_t cell, Code first,
                            CodeCounts<Code>& counts, [[maybe_unused]] const auto& meanwhile) {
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
        meanwhile();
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
  for (const RunCodes<Code>& run : runs) {
    const auto codes = hn::Sub(hn::Load(kTag, &run[cell]), hn::Set(kTag, first));
#pragma GCC unroll 8
    for (size_t i = 0; i < kCountedAtOnce; ++i) {
      const auto hit = hn::Eq(codes, hn::Set(kTag, Code(2 * i)));
      counts[i] = hn::Sub(counts[i], hn::VecFromMask(kTag, hit));
    }
  }
}

// Calls visit(code, counts) for the codes first, first + 2 and so on, below `end`. It gets how many
// of the runs had that code, in one vector of cells. Counting waits for no memory, so meanwhile(),
// which is called for each run and each eight codes, may fetch some.
template <class Code>
HWY_INLINE void count_codes(std::span<const RunCodes<Code>> runs, size_t cell, size_t first,
                            size_t end, const auto& visit, const auto& meanwhile) {
  for (; first < end; first += 2 * kCountedAtOnce) {
    CodeCounts<Code> counts;
#pragma GCC unroll 8
    for (auto& count : counts) count = hn::Zero(kCodes<Code>);
    count_eight<Code>(runs, cell, first, counts, meanwhile);
#pragma GCC unroll 8
    for (size_t i = 0; i < kCountedAtOnce; ++i) {
      if (first + 2 * i < end) visit(first + 2 * i, counts[i]);
    }
  }
}

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
