#include "platform/os/frames.h"

#include <algorithm>
#include <cstring>

#include "platform/base/errors.h"
#include "platform/env/network.h"

namespace quorra::inline platform {
namespace {

// A fold reads the same place in a hundred frames at once. Large buffers start on a page, where
// they would all compete for a few sets of the cache, so each frame starts a line further in.
// Whole blocks stay aligned, since those can go to the disk without a copy.
Buffer room_for_payload(size_t size) {
  constexpr size_t kStaggeredFrom = 64 << 10;
  constexpr size_t kStaggeredOver =
      37 * kCacheLine;  // a prime, which few runs' frames are a multiple of
  if (size < kStaggeredFrom || size % kDiskBlock == 0) return Buffer::allocate(size);
  thread_local size_t offset = 0;
  offset = (offset + kCacheLine) % kStaggeredOver;
  return Buffer::allocate(kStaggeredOver + size).slice(offset, size);
}

ByteView take(ByteView& input, size_t most) {
  const ByteView taken = input.first(std::min(most, input.size()));
  input = input.subspan(taken.size());
  return taken;
}

size_t fill(MutableBytes gap, ByteView& input) {
  const ByteView taken = take(input, gap.size());
  if (!taken.empty()) std::memcpy(gap.data(), taken.data(), taken.size());
  return taken.size();
}

}  // namespace

std::optional<Frame> FrameReader::next(ByteView& input) {
  if (sizes_filled_ < sizeof sizes_) {
    sizes_filled_ += fill(std::as_writable_bytes(std::span(sizes_)).subspan(sizes_filled_), input);
    if (sizes_filled_ < sizeof sizes_) return std::nullopt;
    begin_frame();
  }
  const ByteView head = take(input, sizes_[0] - frame_.head.size());
  frame_.head.insert(frame_.head.end(), head.begin(), head.end());
  filled(fill(payload_gap(), input));
  if (frame_.head.size() < sizes_[0] || payload_filled_ < sizes_[1]) return std::nullopt;
  sizes_filled_ = payload_filled_ = 0;
  return std::exchange(frame_, {});
}

MutableBytes FrameReader::payload_gap() const {
  if (frame_.head.size() != sizes_[0]) return {};
  return frame_.payload.writable().subspan(payload_filled_);
}

void FrameReader::begin_frame() {
  if (std::max(sizes_[0], sizes_[1]) > kMaxFramePartBytes) {
    throw CorruptData("the peer sent an oversized frame");
  }
  try {
    frame_.payload = room_for_payload(sizes_[1]);
  } catch (const std::bad_alloc&) {
    throw CorruptData("the peer sent a frame for which there is no memory");
  }
}

void FrameQueue::push(Bytes head, std::vector<Buffer> payload) {
  size_t payload_size = 0;
  for (const Buffer& piece : payload) payload_size += piece.size();
  QUORRA_CHECK(std::max(head.size(), payload_size) <= kMaxFramePartBytes);
  const uint32_t sizes[] = {static_cast<uint32_t>(head.size()),
                            static_cast<uint32_t>(payload_size)};
  const Buffer front = Buffer::allocate(sizeof sizes + head.size());
  std::memcpy(front.data(), sizes, sizeof sizes);
  std::copy_n(head.data(), head.size(), front.data() + sizeof sizes);
  pieces_.push_back(front);
  bytes_ += front.size() + payload_size;
  for (Buffer& piece : payload) {
    if (!piece.empty()) pieces_.push_back(std::move(piece));
  }
}

std::span<iovec> FrameQueue::peek(std::span<iovec> room) const {
  size_t used = 0;
  for (auto piece = pieces_.begin(); piece != pieces_.end() && used < room.size(); ++piece) {
    room[used++] = {piece->data(), piece->size()};
  }
  return room.first(used);
}

void FrameQueue::drop(size_t count) {
  bytes_ -= count;
  for (; count > 0 && count >= pieces_.front().size(); pieces_.pop_front()) {
    count -= pieces_.front().size();
  }
  if (count > 0) pieces_.front() = pieces_.front().slice(count, pieces_.front().size() - count);
}

}  // namespace quorra::inline platform
