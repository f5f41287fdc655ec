// A part is refused, or else expands within its bounds. Any values come back from their own part.
#include <algorithm>

#include "harness.h"
#include "platform/base/errors.h"
#include "protocol/wire/sparse.h"

namespace quorra {

void fuzz(ByteView input) {
  Bytes scratch, expanded;
  const size_t width = input.size() % 2 == 0 ? 4 : 8;
  const Bytes bytes(input.begin(), input.end() - input.size() % width);
  const ByteView part = protocol::make_sparse(bytes, width, scratch);
  const std::byte* values = part.data();
  if (part.size() < bytes.size()) {
    protocol::check_sparse(part, bytes.size() / width, width);
    values = protocol::expand_sparse(part, bytes.size() / width, width, expanded);
  }
  QUORRA_CHECK(std::equal(bytes.begin(), bytes.end(), values));

  protocol::check_sparse(bytes, 200, width);
  protocol::expand_sparse(bytes, 200, width, expanded);
}

std::vector<Bytes> fuzz_seeds() {
  Bytes values(800), scratch;
  values[300] = std::byte{1};
  const ByteView part = protocol::make_sparse(values, 4, scratch);
  return {values, Bytes(part.begin(), part.end())};
}

}  // namespace quorra
