// A message is refused, or else survives being encoded and decoded again.
#include "harness.h"
#include "protocol/wire/messages.h"

namespace quorra {

void fuzz(ByteView input) {
  const Bytes canonical = encode(Decoder(input).next<wire::Message>());
  QUORRA_CHECK(canonical.size() <= input.size());
  QUORRA_CHECK(encode(decode<wire::Message>(canonical)) == canonical);
}

std::vector<Bytes> fuzz_seeds() {
  std::vector<Bytes> seeds;
  for (uint8_t tag = 0; tag < std::variant_size_v<wire::Message>; ++tag) {
    seeds.push_back(joined({encode(tag), Bytes(256)}));
  }
  return seeds;
}

}  // namespace quorra
