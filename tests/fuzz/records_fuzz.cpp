// Whatever follows some true records, and however it is cut into reads, only their text is heard.
#include <algorithm>

#include "harness.h"
#include "platform/os/records.h"

namespace quorra {
namespace {

struct Wire final : Stream {
  size_t read(std::span<const iovec> parts) override {
    const iovec& part = parts[parts.front().iov_len == 0];
    const size_t count = std::min({part.iov_len, step, bytes.size() - taken});
    std::copy_n(bytes.data() + taken, count, static_cast<std::byte*>(part.iov_base));
    taken += count;
    return count;
  }
  size_t write(std::span<const iovec> parts) override {
    const auto* data = static_cast<const std::byte*>(parts.front().iov_base);
    bytes.insert(bytes.end(), data, data + parts.front().iov_len);
    return parts.front().iov_len;
  }

  Bytes bytes;
  size_t taken = 0, step = 1;
};

}  // namespace

void fuzz(ByteView input) {
  Decoder decoder(input);
  const auto kind = static_cast<CipherKind>(input.size() % 4);
  Wire wire;
  wire.step = decoder.next<uint8_t>() + 1;
  Bytes place(decoder.next<uint8_t>());
  std::string said = decoder.next<std::string>(), heard;
  const iovec part{said.data(), said.size()};
  RecordWriter(wire, RecordKeys::from(kind, {}, true)).write({&part, 1});
  wire.write_from(decoder.rest());
  RecordReader reader(wire, RecordKeys::from(kind, {}, false));
  try {
    while (reader.read().bytes > 0) {
      while (const auto text = reader.next(place)) heard += text_of(*text);
    }
  } catch (const NetworkError&) {
    QUORRA_CHECK(!decoder.rest().empty());
  }
  QUORRA_CHECK(heard == said);
}

std::vector<Bytes> fuzz_seeds() {
  return {joined({encode(uint16_t{0x0903}), encode(std::string("some text")), encode(uint32_t{1}),
                  Bytes(17)})};
}

}  // namespace quorra
