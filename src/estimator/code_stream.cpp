#include "estimator/code_stream.h"

#include <algorithm>
#include <utility>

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

void CodeWriter::flush() {
  out_->insert(out_->end(), gathered_.data(), gathered_.data() + std::exchange(gathered_bytes_, 0));
}

void CodeWriter::end_block(const BlockWords& words) {
  const size_t tiles = std::min(tiles_left_, kBlockTiles);
  gathered_[gathered_bytes_++] = std::byte{EscapeHeader::kNoMore};
  flush();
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

void CodeReader::cut_short() { throw CorruptData("the codes are cut short"); }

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
  for (size_t next = end; next < std::min(end + size + kCacheLine, coded_.size());
       next += kCacheLine) {
    __builtin_prefetch(&coded_[next]);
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
