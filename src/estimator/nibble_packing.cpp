// Highway compiles this file once for each instruction set, and picks the best at run time.
#include "estimator/nibble_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <utility>

#include "platform/base/errors.h"

// As in vector_sketch.cpp.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/nibble_packing.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Each block of words starts with its form. Two words of a block choose it, so noise, which no
// form would shrink, costs next to no time.
constexpr size_t kBlockWords = 64;
enum class Form : uint8_t { kPlain, kZeros, kFramed };

// A framed block is a tag for each word, and then the words' planes. A tag has the word's smallest
// code in its low half, and in its high half how many planes follow. Each plane is one bit of the
// sixteen codes' excess over the smallest. The tags come first so that no word waits for the last.
constexpr size_t kPlaneBytes = 2;

// A block's words, and zeros up to a whole vector.
using Padded = std::array<uint64_t, kBlockWords + 8>;
constexpr hn::CappedTag<uint64_t, 8> kTag;
constexpr size_t kLanes = hn::MaxLanes(kTag);
using Words = hn::Vec<decltype(kTag)>;

HWY_INLINE Words all(uint64_t word) { return hn::Set(kTag, word); }

template <int kDistance>
HWY_INLINE Words swapped(Words words, uint64_t bits) {
  const Words change = (words ^ hn::ShiftRight<kDistance>(words)) & all(bits);
  return words ^ (change | hn::ShiftLeft<kDistance>(change));
}

// Between nibbles and planes, either way.
HWY_INLINE Words transposed(Words words) {
  return swapped<15>(swapped<30>(words, 0x0000'0000'cccc'cccc), 0x0000'aaaa'0000'aaaa);
}

HWY_INLINE Words in_each_nibble(Words code) {
  code = code | hn::ShiftLeft<4>(code);
  code = code | hn::ShiftLeft<8>(code);
  code = code | hn::ShiftLeft<16>(code);
  return code | hn::ShiftLeft<32>(code);
}

// Byte by byte, of bytes under 16.
HWY_INLINE Words smaller(Words a, Words b) {
#if HWY_TARGET == HWY_SCALAR
  const Words larger = ((a | all(0x1010'1010'1010'1010)) - b) & all(0x1010'1010'1010'1010);
  return a ^ ((a ^ b) & (larger - hn::ShiftRight<4>(larger)));
#else
  const hn::Repartition<uint8_t, decltype(kTag)> bytes;
  return hn::BitCast(kTag, hn::Min(hn::BitCast(bytes, a), hn::BitCast(bytes, b)));
#endif
}

// Zeros follow the block's last word.
HWY_INLINE Words load(std::span<const uint64_t> block, size_t first) {
  if (first + kLanes <= block.size()) return hn::LoadU(kTag, &block[first]);
  uint64_t last[kLanes] = {};
  for (size_t i = first; i < block.size(); ++i) last[i % kLanes] = block[i];
  return hn::LoadU(kTag, last);
}

// Each word's tag, and its planes.
HWY_INLINE void frame(std::span<const uint64_t> block, Padded& tags, Padded& planes) {
  for (size_t i = 0; i < block.size(); i += kLanes) {
    const Words words = load(block, i), low = all(0x0f0f'0f0f'0f0f'0f0f);
    Words code = smaller(words & low, hn::ShiftRight<4>(words) & low);
    code = smaller(code, hn::ShiftRight<32>(code));
    code = smaller(code, hn::ShiftRight<16>(code));
    code = smaller(code, hn::ShiftRight<8>(code));
    const Words own = transposed(words - in_each_nibble(code));
#pragma GCC unroll 4
    for (int plane = 0; plane < 4; ++plane) {
      code = code + hn::IfThenZeroElse((own & all(UINT64_MAX << 16 * plane)) == all(0), all(16));
    }
    hn::StoreU(code, kTag, &tags[i]), hn::StoreU(own, kTag, &planes[i]);
  }
}

// May write 8 bytes beyond the end that it returns.
std::byte* put_framed(std::span<const uint64_t> block, std::byte* out) {
  Padded tags, planes;
  frame(block, tags, planes);
  std::byte* next = out + block.size();
#pragma GCC unroll 4
  for (size_t i = 0; i < block.size(); ++i) {
    out[i] = std::byte(tags[i]);
    std::memcpy(next, &planes[i], sizeof planes[i]);
    next += (tags[i] >> 4) * kPlaneBytes;
  }
  return next;
}

ByteView take(ByteView& bytes, size_t size) {
  if (bytes.size() < size) throw CorruptData("the codes are cut short");
  return std::exchange(bytes, bytes.subspan(size)).first(size);
}

void take_framed(ByteView& bytes, std::span<uint64_t> block) {
  const ByteView tags = take(bytes, block.size());
  // With room to read a whole word anywhere, whatever the tags say.
  std::array<std::byte, kBlockWords * 16 * kPlaneBytes> payload;
  std::copy_n(bytes.data(), std::min(bytes.size(), block.size_bytes()), payload.data());
  Padded words, wide_tags;
  hn::StoreU(all(0), kTag, &words[block.size()]),
      hn::StoreU(all(0), kTag, &wide_tags[block.size()]);
  size_t next = 0;
#pragma GCC unroll 4
  for (size_t i = 0; i < block.size(); ++i) {
    const auto tag = size_t(tags[i]);
    std::memcpy(&words[i], &payload[next * kPlaneBytes], sizeof words[i]);
    wide_tags[i] = tag, next += tag >> 4;
  }
  take(bytes, next * kPlaneBytes);
  for (size_t i = 0; i < block.size(); i += kLanes) {
    const Words tag = hn::LoadU(kTag, &wide_tags[i]);
    if (!hn::AllTrue(kTag, hn::ShiftRight<8>(tag + all(0x100 - 0x50)) == all(0))) {
      throw CorruptData("a frame of codes has more than four planes");
    }
    const Words half = hn::ShiftRight<1>(tag & all(0xf0));  // of the planes' bits, which may be 64
    const Words planes = hn::AndNot(all(UINT64_MAX) << half << half, hn::LoadU(kTag, &words[i]));
    hn::StoreU(transposed(planes) + in_each_nibble(tag & all(15)), kTag, &words[i]);
  }
  std::memmove(block.data(), words.data(), block.size_bytes());
}

Form form_of(std::span<const uint64_t> block) {
  Words any = all(0);
  for (size_t i = 0; i < block.size(); i += kLanes) any = any | load(block, i);
  if (hn::AllTrue(kTag, any == all(0))) return Form::kZeros;
  // Whether no code is 4 or more above another. In noise, the first few already show that one is.
  const auto is_narrow = [](uint64_t word) HWY_ATTR {
    uint32_t codes = 0;
#pragma GCC unroll 16
    for (int i = 1; i <= 16; ++i, word >>= 4) {
      codes |= 1 << (word & 15);
      if (i % 8 == 0 && codes >> std::countr_zero(codes) >= 16) return false;
    }
    return true;
  };
  return is_narrow(block[block.size() / 4]) || is_narrow(block[3 * block.size() / 4])
             ? Form::kFramed
             : Form::kPlain;
}

[[maybe_unused]] void pack(std::span<const uint64_t> words, Bytes& out) {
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

[[maybe_unused]] ByteView unpack(ByteView bytes, std::span<uint64_t> words) {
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

}  // namespace
}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator {

HWY_EXPORT(pack);
HWY_EXPORT(unpack);

void pack_nibbles(std::span<const uint64_t> words, Bytes& out) {
  HWY_DYNAMIC_DISPATCH(pack)(words, out);
}

ByteView unpack_nibbles(ByteView bytes, std::span<uint64_t> words) {
  return HWY_DYNAMIC_DISPATCH(unpack)(bytes, words);
}

}  // namespace quorra::estimator
#endif
