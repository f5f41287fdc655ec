#include "estimator/nibble_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "platform/base/errors.h"

namespace quorra::estimator {
namespace {

// Each block of words starts with its form. Two words of a block choose it, so noise, which no
// form would shrink, costs next to no time.
constexpr size_t kBlockWords = 64;
enum class Form : uint8_t { kPlain, kZeros, kFramed };

// A framed word is a tag, with the smallest code in its low half and the width in its high half,
// and then each code's excess over the smallest in 0, 1, 2 or 4 bits.
constexpr std::array<size_t, 4> kBytesOfWidth = {0, 2, 4, 8};
constexpr uint64_t kEachNibble = 0x1111'1111'1111'1111;

struct Frame {
  uint64_t smallest;
  uint64_t excess;
  size_t width;
};

Frame frame_of(uint64_t word) {
  using Octets [[gnu::vector_size(8)]] = uint8_t;
  const auto smaller = [](uint64_t a, uint64_t b) {
    const auto first = std::bit_cast<Octets>(a), second = std::bit_cast<Octets>(b);
    return std::bit_cast<uint64_t>(first < second ? first : second);
  };
  constexpr uint64_t kLowNibbles = 0x0f0f'0f0f'0f0f'0f0f;
  uint64_t smallest = smaller(word & kLowNibbles, word >> 4 & kLowNibbles);
  smallest = smaller(smallest, smallest >> 32);
  smallest = smaller(smallest, smallest >> 16);
  smallest = smaller(smallest, smallest >> 8) & 15;
  const uint64_t excess = word - smallest * kEachNibble;
  return {smallest, excess,
          size_t{excess != 0} + ((excess & 14 * kEachNibble) != 0) +
              ((excess & 12 * kEachNibble) != 0)};
}

// May write 8 bytes beyond the end that it returns.
std::byte* put_framed(uint64_t word, std::byte* out) {
  const auto [smallest, excess, width] = frame_of(word);
  const auto pairs = static_cast<uint32_t>(excess | excess >> 31);
  const std::array<uint64_t, 4> packed = {0, pairs | pairs >> 14, excess | excess >> 30, excess};
  *out = std::byte(smallest | width << 4);
  std::memcpy(out + 1, &packed[width], sizeof word);
  return out + 1 + kBytesOfWidth[width];
}

ByteView take(ByteView& bytes, size_t size) {
  if (bytes.size() < size) throw CorruptData("the codes are cut short");
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

uint64_t take_framed(ByteView& bytes) {
  const auto tag = size_t(take(bytes, 1)[0]);
  const size_t width = tag >> 4;
  if (width >= kBytesOfWidth.size()) throw CorruptData("a frame of codes has an unknown width");
  uint64_t packed = 0;
  if (bytes.size() >= sizeof packed) {
    std::memcpy(&packed, bytes.data(), sizeof packed);
  } else {
    std::ranges::copy(bytes, reinterpret_cast<std::byte*>(&packed));
  }
  take(bytes, kBytesOfWidth[width]);
  const uint64_t low = packed & 0xffff'ffff;
  const uint64_t pairs = (low & 0x3333) | (low & 0xcccc) << 14;
  const std::array<uint64_t, 4> excess = {0, (pairs | pairs << 31) & kEachNibble,
                                          (low | low << 30) & 3 * kEachNibble, packed};
  return excess[width] + (tag & 15) * kEachNibble;
}

Form form_of(std::span<const uint64_t> block) {
  if (std::ranges::all_of(block, [](uint64_t word) { return word == 0; })) return Form::kZeros;
  const auto narrow = [](uint64_t word) { return frame_of(word).width < 3; };
  return narrow(block[block.size() / 4]) || narrow(block[3 * block.size() / 4]) ? Form::kFramed
                                                                                : Form::kPlain;
}

}  // namespace

void pack_nibbles(std::span<const uint64_t> words, Bytes& out) {
  std::array<std::byte, (kBlockWords + 1) * (1 + sizeof(uint64_t))> framed;
  for (size_t first = 0; first < words.size(); first += kBlockWords) {
    const auto block = words.subspan(first, std::min(kBlockWords, words.size() - first));
    const Form form = form_of(block);
    out.push_back(std::byte(form));
    if (form == Form::kPlain) {
      const ByteView plain = std::as_bytes(block);
      out.insert(out.end(), plain.begin(), plain.end());
    } else if (form == Form::kFramed) {
      std::byte* end = framed.data();
      for (const uint64_t word : block) end = put_framed(word, end);
      out.insert(out.end(), framed.data(), end);
    }
  }
}

ByteView unpack_nibbles(ByteView bytes, std::span<uint64_t> words) {
  for (size_t first = 0; first < words.size(); first += kBlockWords) {
    const auto block = words.subspan(first, std::min(kBlockWords, words.size() - first));
    const auto form = Form(take(bytes, 1)[0]);
    if (form == Form::kPlain) {
      std::memcpy(block.data(), take(bytes, block.size_bytes()).data(), block.size_bytes());
    } else if (form == Form::kZeros) {
      std::ranges::fill(block, 0);
    } else if (form == Form::kFramed) {
      for (uint64_t& word : block) word = take_framed(bytes);
    } else {
      throw CorruptData("a block of codes has an unknown form");
    }
  }
  return bytes;
}

}  // namespace quorra::estimator
