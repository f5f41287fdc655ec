#include "protocol/wire/sparse.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "platform/base/errors.h"

namespace quorra::protocol {
namespace {

// Cells are taken in groups of this many. The few that are left over at the end stay dense.
constexpr size_t kGroup = 64;
using Mask = uint64_t;

// A sparse part is a byte for each group, padded to a whole mask; a mask for each mixed group; and
// then each group's words.
enum class Kind : uint8_t {
  kDense,     // every value
  kConstant,  // one value
  kMixed,     // the commonest value, and then those of the cells in the mask, which differ from it
};

// Expanding a mixed group is slower than copying one, so it must save at least half.
constexpr int kMostInMask = kGroup / 2;
constexpr size_t kSampleStride = 1021;  // a prime, so as not to follow one column of a grid
// A part that is expanded has long left the cache.
constexpr size_t kFetchedAhead = 2 << 10, kGroupsCopiedAtOnce = 4;

size_t kind_bytes(size_t cells) {
  return (cells / kGroup + sizeof(Mask) - 1) / sizeof(Mask) * sizeof(Mask);
}

Mask mask_at(const std::byte* masks) {
  Mask mask;
  std::memcpy(&mask, masks, sizeof mask);
  return mask;
}

// Values are compared by their bits. Any buffer may be read as these.
template <size_t kWidth>
struct [[gnu::may_alias]] Word {
  std::conditional_t<kWidth == 4, uint32_t, uint64_t> bits;
};

template <size_t kCount, class W>
uint32_t repeats_among(const W* words) {
  uint32_t repeats = 0;
  for (size_t i = 0; i < kCount; ++i) repeats += words[i].bits == words[i + 1].bits;
  return repeats;
}

template <class W>
bool sample_repeats(const W* words, size_t cells) {
  constexpr size_t kPairs = 8;
  size_t pairs = 0, repeats = 0;
  for (size_t first = 0; first + kPairs < cells; first += kSampleStride, pairs += kPairs) {
    repeats += repeats_among<kPairs>(words + first);
  }
  return repeats > pairs / 16;
}

// Appends the group's words at `out`, where there must be room for one more than a group.
template <class W>
Kind write_group(const W* group, W*& out, Mask& mask) {
  // In two loops whose lengths the compiler will vectorise.
  const uint32_t repeats =
      repeats_among<48>(group) + repeats_among<16>(group + 47) - (group[47].bits == group[48].bits);
  if (repeats == kGroup - 1) {
    *out++ = group[0];
    return Kind::kConstant;
  }
  if (repeats >= kGroup / 4) {
    const W common =
        *std::adjacent_find(group, group + kGroup, [](W a, W b) { return a.bits == b.bits; });
    W* next = out;
    *next++ = common;
    mask = 0;
    for (size_t i = 0; i < kGroup; ++i) {
      const bool differs = group[i].bits != common.bits;
      *next = group[i];
      next += differs;
      mask |= Mask{differs} << i;
    }
    if (std::popcount(mask) <= kMostInMask) {
      out = next;
      return Kind::kMixed;
    }
  }
  out = std::copy_n(group, kGroup, out);
  return Kind::kDense;
}

// The words are written after the room for the most masks, and the heading is put before them.
template <class W>
ByteView write_part(const W* values, size_t cells, Bytes& scratch) {
  const size_t groups = cells / kGroup;
  const size_t longest_heading = kind_bytes(cells) + groups * sizeof(Mask);
  scratch.resize(std::max(scratch.size(), longest_heading + (cells + 1) * sizeof(W)));
  std::byte* const words = scratch.data() + longest_heading;
  std::fill_n(scratch.data(), kind_bytes(cells), std::byte{});
  std::byte* masks = scratch.data() + kind_bytes(cells);
  W* out = reinterpret_cast<W*>(words);
  for (size_t group = 0; group < groups; ++group) {
    Mask mask = 0;
    const Kind kind = write_group(values + group * kGroup, out, mask);
    scratch[group] = static_cast<std::byte>(kind);
    if (kind != Kind::kMixed) continue;
    std::memcpy(masks, &mask, sizeof mask);
    masks += sizeof mask;
  }
  out = std::copy(values + groups * kGroup, values + cells, out);
  const size_t heading = masks - scratch.data();
  std::memmove(words - heading, scratch.data(), heading);
  return {words - heading, reinterpret_cast<const std::byte*>(out)};
}

size_t count_of(Kind kind, ByteView part, size_t cells) {
  return std::ranges::count(part.first(cells / kGroup), static_cast<std::byte>(kind));
}

template <class W>
void expand(ByteView part, size_t cells, W* out) {
  const std::byte* masks = part.data() + kind_bytes(cells);
  const auto* in =
      reinterpret_cast<const W*>(masks + count_of(Kind::kMixed, part, cells) * sizeof(Mask));
  // Stretches of dense groups, and of dry ones, go to the C library, which has the widest vectors.
  const size_t groups = cells / kGroup;
  const auto is = [&](size_t group, Kind kind) {
    return group < groups && Kind(part[group]) == kind;
  };
  const std::byte* fetched = part.data();
  for (size_t group = 0, count; group < groups; group += count, out += count * kGroup) {
    const auto* const next = reinterpret_cast<const std::byte*>(in);
    for (fetched = std::max(fetched, next); fetched < next + kFetchedAhead; fetched += kCacheLine)
      __builtin_prefetch(fetched);
    count = 1;
    if (is(group, Kind::kDense)) {
      while (count < kGroupsCopiedAtOnce && is(group + count, Kind::kDense)) ++count;
      std::memmove(out, in, count * kGroup * sizeof(W));
      in += count * kGroup;
    } else if (is(group, Kind::kConstant) && in->bits == 0) {
      while (is(group + count, Kind::kConstant) && in[count].bits == 0) ++count;
      std::memset(out, 0, count * kGroup * sizeof(W));
      in += count;
    } else {
      const W common = *in++;
#pragma GCC unroll 16
      for (size_t i = 0; i < kGroup; ++i) out[i].bits = common.bits;
      if (is(group, Kind::kConstant)) continue;
      for (Mask mask = mask_at(masks); mask != 0; mask &= mask - 1) {
        out[std::countr_zero(mask)] = *in++;
      }
      masks += sizeof(Mask);
    }
  }
  std::copy_n(in, cells % kGroup, out);
}

auto with_words(ByteView bytes, size_t width, auto action) {
  return width == 4 ? action(reinterpret_cast<const Word<4>*>(bytes.data()), bytes.size() / 4)
                    : action(reinterpret_cast<const Word<8>*>(bytes.data()), bytes.size() / 8);
}

}  // namespace

bool seems_sparse(ByteView values, size_t width) {
  return with_words(values, width,
                    [](const auto* words, size_t cells) { return sample_repeats(words, cells); });
}

ByteView make_sparse(ByteView values, size_t width, Bytes& scratch) {
  const ByteView part = with_words(values, width, [&](const auto* words, size_t cells) {
    return write_part(words, cells, scratch);
  });
  // A dense part is folded from where it lies, which is worth more than a few bytes.
  return part.size() < values.size() - values.size() / 8 ? part : values;
}

void check_sparse(ByteView part, size_t cells, size_t width) {
  if (part.size() < cells * width && part.size() >= kind_bytes(cells)) {
    const size_t dense = count_of(Kind::kDense, part, cells);
    const size_t constant = count_of(Kind::kConstant, part, cells);
    const size_t mixed = count_of(Kind::kMixed, part, cells);
    const size_t heading = kind_bytes(cells) + mixed * sizeof(Mask);
    size_t words = dense * kGroup + constant + mixed + cells % kGroup;
    for (size_t at = kind_bytes(cells); at < heading && heading <= part.size();
         at += sizeof(Mask)) {
      words += std::popcount(mask_at(&part[at]));
    }
    if (dense + constant + mixed == cells / kGroup && part.size() == heading + words * width)
      return;
  }
  throw CorruptData("values that do not fit their shard");
}

const std::byte* expand_sparse(ByteView part, size_t cells, size_t width, Bytes& scratch) {
  scratch.resize(std::max(scratch.size(), cells * width));
  width == 4 ? expand(part, cells, reinterpret_cast<Word<4>*>(scratch.data()))
             : expand(part, cells, reinterpret_cast<Word<8>*>(scratch.data()));
  return scratch.data();
}

}  // namespace quorra::protocol
