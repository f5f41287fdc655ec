// A log record or checkpoint is refused or lies within its bytes, even if its checksums match.
#include <algorithm>

#include "harness.h"
#include "rank/store/segment.h"

namespace quorra {
namespace {

constexpr uint64_t kStudy = 7;

// Mends the header's two checksums, which no fuzzer would guess.
Bytes resealed(ByteView input) {
  auto header = Decoder(input).next<rank::SegmentHeader>();
  const ByteView rest = input.subspan(std::min(input.size(), rank::SegmentHeader::kBytes));
  header.table_checksum = checksum(rest.first(std::min<size_t>(rest.size(), header.table_bytes)));
  return joined({encode(header), encode(checksum(encode(header), kStudy)), rest});
}

}  // namespace

void fuzz(ByteView input) {
  const Bytes segment = resealed(input);
  QUORRA_CHECK(rank::verify_segment(kStudy, segment).total_bytes() <= segment.size());
  rank::verify_segment(kStudy, input);
}

std::vector<Bytes> fuzz_seeds() {
  const ByteView contents = bytes_of("contents");
  const Buffer preface =
      rank::segment_preface(kStudy, {}, {rank::Section::of(contents), rank::Section::of({})});
  return {joined({preface.view(), contents})};
}

}  // namespace quorra
