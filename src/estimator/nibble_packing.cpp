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

// A framed block is a tag for each word, and then the words' planes. A tag has the word's smallest
// code in its low half, and in its high half how many planes follow. Each plane is one bit of the
// sixteen codes' excess over the smallest. The tags come first so that no word waits for the last.
constexpr size_t kPlaneBytes = 2;
constexpr uint64_t kEachNibble = 0x1111'1111'1111'1111;

// Two words at a time, which every 64-bit processor can do.
using Pair [[gnu::vector_size(16)]] = uint64_t;

// Between nibbles and planes, either way.
template <class Words>
Words transposed(Words words) {
  const auto swap = [&words](int distance, uint64_t bits) {
    const Words change = (words ^ words >> distance) & bits;
    words ^= change | change << distance;
  };
  swap(30, 0x0000'0000'cccc'cccc), swap(15, 0x0000'aaaa'0000'aaaa);
  return words;
}

struct Frames {
  Pair smallest;
  Pair planes;
};

Frames frames_of(Pair words) {
  using Octets [[gnu::vector_size(16)]] = uint8_t;
  const auto smaller = [](Pair a, Pair b) {
    const auto first = std::bit_cast<Octets>(a), second = std::bit_cast<Octets>(b);
    return std::bit_cast<Pair>(first < second ? first : second);
  };
  Pair smallest = smaller(words & 0x0f0f'0f0f'0f0f'0f0f, words >> 4 & 0x0f0f'0f0f'0f0f'0f0f);
  smallest = smaller(smallest, smallest >> 32);
  smallest = smaller(smallest, smallest >> 16);
  smallest = smaller(smallest, smallest >> 8);
  Pair each = smallest | smallest << 4;
  each |= each << 8, each |= each << 16, each |= each << 32;
  return {smallest, transposed(words - each)};
}

// May write 8 bytes beyond the end that it returns.
std::byte* put_framed(std::span<const uint64_t> block, std::byte* out) {
  std::byte* next = out + block.size();
  const auto put = [&](size_t i, uint64_t smallest, uint64_t planes) {
    const size_t count = (std::bit_width(planes | 1) + 15) / 16 - (planes == 0);
    out[i] = std::byte(smallest | count << 4);
    std::memcpy(next, &planes, sizeof planes);
    next += count * kPlaneBytes;
  };
  for (size_t i = 0; i < block.size(); i += 2) {
    const auto [smallest, planes] =
        frames_of(Pair{block[i], block[std::min(i + 1, block.size() - 1)]});
    put(i, smallest[0], planes[0]);
    if (i + 1 < block.size()) put(i + 1, smallest[1], planes[1]);
  }
  return next;
}

ByteView take(ByteView& bytes, size_t size) {
  if (bytes.size() < size) throw CorruptData("the codes are cut short");
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

void take_framed(ByteView& bytes, std::span<uint64_t> block) {
  static constexpr std::array<uint64_t, 16> kPresent = {0, 0xffff, 0xffff'ffff, 0xffff'ffff'ffff,
                                                        UINT64_MAX};
  const ByteView tags = take(bytes, block.size());
  // With room to read a whole word anywhere, whatever the tags say.
  std::array<std::byte, kBlockWords * 16 * kPlaneBytes> payload;
  std::copy_n(bytes.data(), std::min(bytes.size(), block.size_bytes()), payload.data());
  size_t next = 0, most = 0;
  for (size_t i = 0; i < block.size(); ++i) {
    const size_t count = size_t(tags[i]) >> 4;
    uint64_t planes;
    std::memcpy(&planes, &payload[next], sizeof planes);
    block[i] = transposed(planes & kPresent[count]) + (size_t(tags[i]) & 15) * kEachNibble;
    next += count * kPlaneBytes, most = std::max(most, count);
  }
  if (most > 4) throw CorruptData("a frame of codes has too many planes");
  take(bytes, next);
}

Form form_of(std::span<const uint64_t> block) {
  if (std::ranges::all_of(block, [](uint64_t word) { return word == 0; })) return Form::kZeros;
  const Pair planes = frames_of(Pair{block[block.size() / 4], block[3 * block.size() / 4]}).planes;
  return std::min(planes[0], planes[1]) >> 32 == 0 ? Form::kFramed : Form::kPlain;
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
      out.insert(out.end(), framed.data(), put_framed(block, framed.data()));
    }
  }
}

ByteView unpack_nibbles(ByteView bytes, std::span<uint64_t> words) {
  for (size_t first = 0; first < words.size(); first += kBlockWords) {
    const auto block = words.subspan(first, std::min(kBlockWords, words.size() - first));
    const auto form = Form(take(bytes, 1)[0]);
    if (form == Form::kPlain) {
      // Not memcpy(), which GCC would turn into a string instruction that is slow to start.
      std::memmove(block.data(), take(bytes, block.size_bytes()).data(), block.size_bytes());
    } else if (form == Form::kZeros) {
      std::ranges::fill(block, 0);
    } else if (form == Form::kFramed) {
      take_framed(bytes, block);
    } else {
      throw CorruptData("a block of codes has an unknown form");
    }
  }
  return bytes;
}

}  // namespace quorra::estimator
