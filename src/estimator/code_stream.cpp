#include "estimator/code_stream.h"

#include <algorithm>

#include "estimator/nibble_packing.h"

namespace quorra::estimator {
namespace {

using BlockSize = uint16_t;

}  // namespace

CodeWriter::CodeWriter(size_t tiles, size_t nibbles, Bytes& out)
    : tiles_left_(tiles),
      nibbles_(nibbles),
      out_(&out),
      next_size_(out.size()),
      block_start_(next_size_ + blocks_of(tiles) * sizeof(BlockSize)) {
  out.resize(block_start_);
}

template <class Real>
void CodeWriter::add_escapes(EscapeHeader header, const std::byte* values) {
  std::array<std::byte, sizeof header + kTileCells * sizeof(Real)> row;
  std::memcpy(row.data(), &header, sizeof header);
  std::byte* end = row.data() + sizeof header;
  if (header.lanes == UINT16_MAX) {
    end = std::copy_n(values, kTileCells * sizeof(Real), end);
  } else {
    for (uint32_t lanes = header.lanes; lanes != 0; lanes &= lanes - 1) {
      end = std::copy_n(values + std::countr_zero(lanes) * sizeof(Real), sizeof(Real), end);
    }
  }
  out_->insert(out_->end(), row.data(), end);
}

template void CodeWriter::add_escapes<float>(EscapeHeader, const std::byte*);
template void CodeWriter::add_escapes<double>(EscapeHeader, const std::byte*);

void CodeWriter::end_block(const BlockWords& words) {
  const size_t tiles = std::min(tiles_left_, kBlockTiles);
  out_->push_back(std::byte{EscapeHeader::kNoMore});
  for (size_t nibble = 0; nibble < nibbles_; ++nibble) {
    pack_nibbles(std::span(words[nibble]).first(tiles), *out_);
  }
  const auto size = static_cast<BlockSize>(out_->size() - block_start_);
  QUORRA_CHECK(tiles > 0 && block_start_ + size == out_->size());
  std::memcpy(&(*out_)[next_size_], &size, sizeof size);
  tiles_left_ -= tiles, next_size_ += sizeof size, block_start_ += size;
}

CodeReader::CodeReader(size_t tiles, size_t nibbles, ByteView coded)
    : tiles_(tiles),
      nibbles_(nibbles),
      coded_(coded),
      offset_(blocks_of(tiles) * sizeof(BlockSize)) {
  __builtin_prefetch(coded.data());
}

size_t CodeReader::size_of(size_t block) const {
  ByteView size = coded_.subspan(std::min(coded_.size(), block * sizeof(BlockSize)));
  return take<BlockSize>(size);
}

ByteView CodeReader::seek(size_t block) {
  for (; block_ < block; ++block_) offset_ += size_of(block_);
  while (block_ > block) offset_ -= size_of(--block_);
  const size_t size = size_of(block), end = offset_ + size;
  if (block + 1 == blocks_of(tiles_) ? end != coded_.size() : end > coded_.size()) {
    throw CorruptData("the blocks of codes do not add up to their run");
  }
  // A backlog has more runs than the processor can follow by itself.
  constexpr int kIntoSecondCache = 2;
  for (size_t next = end; next < std::min(end + size + kCacheLine, coded_.size());
       next += kCacheLine) {
    __builtin_prefetch(&coded_[next], 0, kIntoSecondCache);
  }
  return coded_.subspan(offset_, size);
}

void CodeReader::unpack(ByteView packed, size_t tiles, BlockWords& words) const {
  for (size_t nibble = 0; nibble < nibbles_; ++nibble) {
    packed = unpack_nibbles(packed, std::span(words[nibble]).first(tiles));
  }
  if (!packed.empty()) throw CorruptData("a block of codes is too long");
}

}  // namespace quorra::estimator
