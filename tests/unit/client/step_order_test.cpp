#include "client/step_order.h"

#include <gtest/gtest.h>

namespace quorra::client {
namespace {

TEST(StepOrder, ASaveOfTheLastSendsAloneIsResumed) {
  study::Layout layout;
  layout.sources = {{.name = "depth", .steps = 9, .rule = {.after_end = 0}}};
  StepOrder order(layout), next(layout);
  order.expect_end("depth", 3);
  order.restore(encode(std::vector<std::optional<When>>{When{2}}));
  EXPECT_THROW(order.check_next("depth", {0}), UserError);
  EXPECT_THROW(order.check_is_at_its_end(TimesOfSources(1)), UserError);
  order.note_sent(order.check_next("depth", {3}));
  next.restore(order.save());
  EXPECT_NO_THROW(next.check_is_at_its_end(TimesOfSources(1)));
}

}  // namespace
}  // namespace quorra::client
