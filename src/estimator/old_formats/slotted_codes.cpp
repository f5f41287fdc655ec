#include "estimator/old_formats/slotted_codes.h"

#include <algorithm>
#include <bit>

#include "platform/base/codec.h"

namespace quorra::estimator::stated {
namespace {

constexpr size_t kGroups = 8, kGroupCells = 64;
// A block's first byte is its number of planes, whether the lowest four are stored as nibbles, and
// the form of its ties.
constexpr uint8_t kPlaneCount = 31, kNibbles = 32, kTieForm = 192;
constexpr uint8_t kLowestTies = 64, kPlainTies = 128, kMostlyTies = 192;
constexpr int kNibblePlanes = 4;
constexpr size_t kNibbleBytes = kBlockCells / 2;

// One bit of each code.
using Plane = std::array<uint64_t, kGroups>;
using WordBytes = std::array<uint8_t, 8>;

Plane plane_of(const BlockCodes& codes, int bit) {
  Plane plane{};
  for (size_t i = 0; i < kBlockCells; ++i)
    plane[i / kGroupCells] |= uint64_t{codes[i] >> bit & 1} << i % kGroupCells;
  return plane;
}

void add_plane(const Plane& plane, int bit, BlockCodes& codes) {
  for (size_t i = 0; i < kBlockCells; ++i)
    codes[i] |= (plane[i / kGroupCells] >> i % kGroupCells & 1) << bit;
}

// Turns ties into the exceptions to what a form expects, or back. It looks at no tie in `codes`.
Plane exceptions(Plane ties, uint8_t form, const BlockCodes& codes, size_t cells) {
  for (size_t i = 0; i < cells; ++i)
    ties[i / kGroupCells] ^= uint64_t{form == kMostlyTies || codes[i] < 2} << i % kGroupCells;
  return ties;
}

// A byte with a bit for each item that is not 0, and then those items.
template <class T>
void put_some(const std::array<T, 8>& items, Bytes& out, const auto& put) {
  uint8_t some = 0;
  for (size_t i = 0; i < items.size(); ++i) some |= (items[i] != 0) << i;
  Encoder(out).put(some);
  for (const T item : items) {
    if (item != 0) put(item);
  }
}

auto take_some(packed::Cursor& in, const auto& take) {
  std::array<decltype(take()), 8> items{};
  for (unsigned some = in.take<uint8_t>(); some != 0; some &= some - 1)
    items[std::countr_zero(some)] = take();
  return items;
}

// Returns their form.
uint8_t write_ties(const BlockCodes& codes, size_t cells, Bytes& out) {
  const Plane ties = plane_of(codes, 0);
  if (ties == Plane{}) return 0;
  const Plane few = exceptions(ties, kLowestTies, codes, cells);
  const Plane most = exceptions(ties, kMostlyTies, codes, cells);
  int balance = 0;
  for (size_t i = 0; i < kGroups; ++i) balance += std::popcount(few[i]) - std::popcount(most[i]);
  const size_t start = out.size();
  const auto put = [&out](auto item) { Encoder(out).put(item); };
  put_some(balance > 0 ? most : few, out,
           [&](uint64_t word) { put_some(std::bit_cast<WordBytes>(word), out, put); });
  if (out.size() < start + sizeof ties) return balance > 0 ? kMostlyTies : kLowestTies;
  out.resize(start);
  std::ranges::for_each(ties, put);
  return kPlainTies;
}

}  // namespace

void write_codes(const BlockCodes& codes, size_t cells, Bytes& out) {
  const int planes = std::bit_width(std::ranges::max(codes) >> 1);
  bool nibbles = true;
  for (int bit = 1; bit <= kNibblePlanes; ++bit)
    nibbles &= std::ranges::count(plane_of(codes, bit), 0) == 0;
  const size_t header = out.size();
  out.emplace_back();
  for (size_t i = 0; nibbles && i < kNibbleBytes; ++i)
    out.push_back(std::byte((codes[i] >> 1 & 0x0f) | (codes[i + kNibbleBytes] << 3 & 0xf0)));
  for (int bit = nibbles ? kNibblePlanes + 1 : 1; bit <= planes; ++bit)
    put_some(plane_of(codes, bit), out, [&out](uint64_t word) { Encoder(out).put(word); });
  const uint8_t form = write_ties(codes, cells, out);
  out[header] = std::byte(planes | (nibbles ? kNibbles : 0) | form);
}

BlockCodes read_codes(packed::Cursor& in, size_t cells) {
  BlockCodes codes{};
  const auto header = in.take<uint8_t>();
  const bool nibbles = header & kNibbles;
  for (size_t i = 0; nibbles && i < kNibbleBytes; ++i) {
    const auto both = in.take<uint8_t>();
    codes[i] = both << 1 & 0x1e, codes[i + kNibbleBytes] = both >> 3 & 0x1e;
  }
  for (int bit = nibbles ? kNibblePlanes + 1 : 1; bit <= (header & kPlaneCount); ++bit)
    add_plane(take_some(in, [&in] { return in.take<uint64_t>(); }), bit, codes);
  if (const uint8_t form = header & kTieForm; form == kPlainTies) {
    add_plane(in.take<Plane>(), 0, codes);
  } else if (form != 0) {
    const Plane listed = take_some(in, [&in] {
      return std::bit_cast<uint64_t>(take_some(in, [&in] { return in.take<uint8_t>(); }));
    });
    add_plane(exceptions(listed, form, codes, cells), 0, codes);
  }
  return codes;
}

ByteView block_of(ByteView run, size_t block, size_t blocks) {
  const size_t table = blocks * sizeof(uint32_t);
  if (run.size() < table) throw CorruptData("a run's table of blocks is cut short");
  const size_t first = block == 0 ? table : packed::load<uint32_t>(run.data(), block - 1);
  const size_t end = packed::load<uint32_t>(run.data(), block);
  if (end > run.size() || first >= end || (block + 1 == blocks && end < run.size()))
    throw CorruptData("a block of codes is out of place");
  return run.subspan(first, end - first);
}

}  // namespace quorra::estimator::stated
