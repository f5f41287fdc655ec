#include "estimator/slab_state.h"

#include <gtest/gtest.h>

#include <string>

namespace quorra::estimator {
namespace {

SlabState after(SlabState state, std::string_view runs) {
  for (const char& run : runs) state = state.with(Buffer::copy_of(bytes_of({&run, 1})));
  return state;
}

std::string backlog_of(const SlabState& state) {
  std::string runs;
  for (const ByteView coded : state.backlog()) runs += text_of(coded);
  return runs;
}

TEST(SlabState, TwoProposalsThatFollowOneStateSeeNothingOfEachOther) {
  const std::string runs = "abcdefghijklmnopqrstuvwxyz";
  for (const SlabState& start : {SlabState(), SlabState(Settled{.runs = 40})}) {
    for (size_t count = 0; count <= runs.size(); ++count) {
      const std::string shared = runs.substr(0, count);
      const SlabState state = after(start, shared);
      const SlabState failed = after(state, "123"), second = after(state, runs);
      EXPECT_EQ(backlog_of(state), shared);
      EXPECT_EQ(backlog_of(after(failed, "4")), shared + "1234");
      EXPECT_EQ(backlog_of(second), shared + runs);
      EXPECT_EQ(second.settled().runs, start.runs());
    }
  }
}

}  // namespace
}  // namespace quorra::estimator
