// A frame is the sizes of its head and its payload, each in 32 little-endian bits, then the two.
#pragma once

#include <sys/uio.h>

#include <list>
#include <optional>
#include <vector>

#include "platform/base/bytes.h"

namespace quorra::inline platform {

struct Frame {
  Bytes head;
  Buffer payload;
};

// Cuts a stream of bytes into frames. It holds no memory between frames.
class FrameReader {
 public:
  // Takes bytes from the front of `input` until a frame is whole or they run out. Throws
  // CorruptData if a frame is too large.
  std::optional<Frame> next(ByteView& input);

  // Where the stream's next bytes belong, if they are payload, so that they need not be copied.
  MutableBytes payload_gap() const;
  // Notes that the gap's first `count` bytes have been filled. Call next() afterwards.
  void filled(size_t count) { payload_filled_ += count; }

 private:
  void begin_frame();

  uint32_t sizes_[2] = {};
  size_t sizes_filled_ = 0;
  size_t payload_filled_ = 0;
  Frame frame_;
};

// Frames that wait to be written. It never copies their payload.
class FrameQueue {
 public:
  void push(Bytes head, std::vector<Buffer> payload);
  size_t bytes() const { return bytes_; }
  // Points as much of `room` as it can at the next bytes, and returns that part.
  std::span<iovec> peek(std::span<iovec> room) const;
  void drop(size_t count);

 private:
  std::list<Buffer> pieces_;
  size_t bytes_ = 0;
};

}  // namespace quorra::inline platform
