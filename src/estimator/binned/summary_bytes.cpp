#include "estimator/binned/summary_bytes.h"

#include "platform/base/leb128.h"

namespace quorra::estimator::binned {
namespace {

constexpr uint64_t kWindowsAndStrays = 1;  // the only encoding

constexpr char kSummary[] = "a summary";
using SummaryCursor = BasicLeb128Cursor<64, kSummary>;

}  // namespace

ByteView BlockPieces::of(uint32_t block) {
  SummaryCursor cursor{rest_};
  ByteView piece;
  for (; next_ <= block; ++next_) piece = cursor.ended() ? ByteView() : cursor.sized();
  rest_ = cursor.rest();
  return piece;
}

SummaryPieces SummaryPieces::of(ByteView summary) {
  if (summary.empty()) return {};
  SummaryCursor cursor{summary};
  if (cursor.number() != kWindowsAndStrays) throw CorruptData("a summary's encoding is unknown");
  return {cursor.sized(), cursor.sized(), cursor.rest()};
}

void SummaryPieces::write(Bytes& summary) const {
  constexpr size_t kMostForNumbers = 21;
  summary.clear();
  summary.reserve(kMostForNumbers + kept.size() + histograms.size() + products.size());
  put_number(kWindowsAndStrays, summary);
  put_sized(kept, summary);
  put_sized(histograms, summary);
  summary.insert(summary.end(), products.begin(), products.end());
}

void put_strays(std::span<const Stray> strays, Bytes& out) {
  while (!strays.empty()) {
    const uint32_t lane = strays.front().lane;
    const size_t own = std::ranges::upper_bound(strays, lane, {}, &Stray::lane) - strays.begin();
    put_number(lane, out);
    put_number(own, out);
    for (uint64_t last = 0; const Stray& stray : strays.first(own)) {
      put_number(stray.code - last, out);
      put_number(stray.count, out);
      last = stray.code;
    }
    strays = strays.subspan(own);
  }
}

void get_strays(ByteView bytes, std::vector<Stray>& strays) {
  strays.clear();
  for (SummaryCursor cursor{bytes}; !cursor.ended();) {
    const uint64_t lane = cursor.number();
    for (uint64_t left = cursor.number(), code = 0; left > 0; --left) {
      code += cursor.number();
      const uint64_t count = cursor.number();
      const Stray stray{static_cast<uint32_t>(lane), static_cast<uint32_t>(count),
                        static_cast<Code>(code)};
      if (lane >= kBlockCells || count > UINT32_MAX || !(strays.empty() || strays.back() < stray))
        throw CorruptData("a summary has a bin that is out of place");
      strays.push_back(stray);
    }
  }
}

}  // namespace quorra::estimator::binned
