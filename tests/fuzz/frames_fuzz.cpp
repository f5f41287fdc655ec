// However a stream is cut into reads, its frames are exactly the bytes that were sent.
#include <algorithm>

#include "harness.h"
#include "platform/os/frames.h"

namespace quorra {
namespace {

Bytes drain(FrameQueue& queue, size_t step) {
  Bytes stream;
  for (iovec room[2]; queue.bytes() > 0;) {
    const iovec next = queue.peek(room).front();
    const ByteView written(static_cast<std::byte*>(next.iov_base), std::min(next.iov_len, step));
    stream.insert(stream.end(), written.begin(), written.end());
    queue.drop(written.size());
  }
  return stream;
}

}  // namespace

void fuzz(ByteView input) {
  Decoder decoder(input);
  const size_t step = decoder.next<uint8_t>() + 1;
  FrameReader reader;
  FrameQueue queue;
  for (ByteView rest = decoder.rest(); !rest.empty();) {
    ByteView read = rest.first(std::min(step, rest.size()));
    rest = rest.subspan(read.size());
    const size_t in_place = std::min(read.size(), reader.payload_gap().size());
    std::copy_n(read.data(), in_place, reader.payload_gap().data());
    reader.filled(in_place);
    read = read.subspan(in_place);
    while (auto frame = reader.next(read)) queue.push(frame->head, {frame->payload});
    QUORRA_CHECK(read.empty());
  }
  QUORRA_CHECK(text_of(decoder.rest()).starts_with(text_of(drain(queue, step))));
}

std::vector<Bytes> fuzz_seeds() {
  FrameQueue queue;
  queue.push({}, {});
  queue.push(encode(1.5), {Buffer::copy_of(bytes_of("a payload"))});
  queue.push({}, {Buffer::copy_of(bytes_of("more"))});
  return {joined({encode(uint8_t{2}), drain(queue, 99)})};
}

}  // namespace quorra
